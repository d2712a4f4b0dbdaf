package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.Row;

/** Documents numbered from 0, as rows with a dictionary: all that a segment is packed from. */
public interface Rows {
  int size();

  int shard(int document);

  Label label(int document);

  /** Opens the cursor on the document's row, and returns it. */
  Row read(int document, Row row);

  int termCount();

  /**
   * Sets {@code text} to a term's bytes, and returns its field. A caller gives each {@code text} to
   * only one source, which may write to its array.
   */
  int readTerm(int term, BytesRef text);
}
