package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/** Documents numbered from 0, as rows with a dictionary: all that a segment is packed from. */
public interface Rows {
  int size();

  int shard(int document);

  Label label(int document);

  /** Opens the cursor on the document's row, and returns it. */
  Row read(int document, Row row);

  int termCount();

  /** Adds one of these rows' terms to another dictionary, and returns its number there. */
  int copyTerm(int term, TermDictionary into, BytesRef scratch);
}
