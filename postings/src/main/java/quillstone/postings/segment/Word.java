package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.TermDictionary;

/** A term to look up, hashed once for all segments. */
public record Word(int field, BytesRef text, int hash) {
  public static Word of(int field, String text) {
    return of(field, new BytesRef(text));
  }

  public static Word of(int field, BytesRef bytes) {
    return new Word(field, bytes, TermDictionary.hash(field, bytes));
  }
}
