package quillstone.postings.analysis;

import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/**
 * One document as a row with a dictionary of its own. Nothing in it changes once it is made.
 *
 * @param frequencies how often the row holds each term of the dictionary
 */
public record AnalyzedDocument(
    FieldNumbers fields, TermDictionary terms, int[] frequencies, short[] row) {

  /** How many terms a text field has, or how many distinct values a keyword field has. */
  public int length(String field) {
    var cursor = new Row().wrap(row);
    return cursor.seek(fields.of(field)) ? cursor.length() : 0;
  }
}
