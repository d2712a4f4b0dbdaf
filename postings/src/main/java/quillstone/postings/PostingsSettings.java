package quillstone.postings;

import java.time.Duration;
import quillstone.model.runtime.MemoryPlan;
import quillstone.postings.recent.RecentIndex;
import quillstone.postings.segment.Segment;

/**
 * The sizes of the derived index.
 *
 * @param tailDocuments how many documents a tail takes before it is packed
 * @param segmentDocuments the most that are packed together
 * @param idleTailBytes the heap that full tails may take while nobody searches. As much again holds
 *     those being packed, and then writes wait.
 * @param maxBytes past this the index gives up shards, which Lucene then searches
 * @param grace how long a segment stays readable after it has been replaced
 */
public record PostingsSettings(
    int tailDocuments, int segmentDocuments, long idleTailBytes, long maxBytes, Duration grace) {
  private static final int TAIL_DOCUMENTS = 2048;
  private static final int MIN_TAILS_PER_SEGMENT = 32;

  /**
   * Each of four loading threads takes about 2.5 KB a document, and the rest of the node needs
   * room.
   */
  private static final int HEAP_PER_SEGMENT_DOCUMENT = 20_000;

  /** A few segments more cost a search less than larger merges would cost the writes. */
  private static final int ENOUGH_SEGMENTS = 8;

  public PostingsSettings {
    if (tailDocuments < 1
        || tailDocuments > Math.min(segmentDocuments, RecentIndex.MAX_DOCUMENTS)
        || segmentDocuments > Segment.MAX_DOCUMENTS) {
      throw new IllegalArgumentException(
          "a tail of " + tailDocuments + " does not suit segments of " + segmentDocuments);
    }
  }

  /** Takes the memory that this process has for an index. */
  public static PostingsSettings standard() {
    return standard(MemoryPlan.ofThisProcess().indexBytes());
  }

  public static PostingsSettings standard(long maxBytes) {
    long heap = Runtime.getRuntime().maxMemory();
    int segmentDocuments =
        Math.clamp(
            Long.highestOneBit(heap / HEAP_PER_SEGMENT_DOCUMENT),
            MIN_TAILS_PER_SEGMENT * TAIL_DOCUMENTS,
            Segment.MAX_DOCUMENTS);
    return new PostingsSettings(
        TAIL_DOCUMENTS, segmentDocuments, heap / 16, maxBytes, Duration.ofSeconds(2));
  }

  /** The most documents to pack together on a node that holds so many. */
  int capacity(long documents) {
    long wanted = Long.highestOneBit(documents / ENOUGH_SEGMENTS);
    return (int)
        Math.min(segmentDocuments, Math.max((long) MIN_TAILS_PER_SEGMENT * tailDocuments, wanted));
  }

  /** Long documents fill a tail or segment by their tokens, to bound the heap that packing uses. */
  static long tokensFor(int documents) {
    return 400L * documents;
  }

  /**
   * The most different terms to pack together, at about 150 bytes of heap each. Prose stays below
   * it, and tables of numbers or checksums do not.
   */
  long segmentTerms() {
    return 12L * segmentDocuments;
  }
}
