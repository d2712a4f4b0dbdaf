package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.TermDictionary;

/** A term to look up, hashed once for all segments. */
public record Word(int field, BytesRef text, int hash) {
  public static Word of(int field, String text) {
    var bytes = new BytesRef(text);
    return new Word(field, bytes, TermDictionary.hash(field, bytes));
  }
}
