package quillstone.postings.load;

import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.index.LeafReader;
import quillstone.postings.segment.Label;

/**
 * One Lucene segment of one shard. Several threads may use it at once.
 *
 * @param reader has positions for text, terms for keywords and sorted-numeric values for numbers
 * @param live which documents count. The reader's own deletions are ignored.
 */
public record StoredDocuments(LeafReader reader, IntPredicate live, Labels labels) {
  /** Gives a document's label. */
  public interface Labels {
    Label of(int document) throws IOException;
  }
}
