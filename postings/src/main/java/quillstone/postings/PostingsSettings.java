package quillstone.postings;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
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
  public PostingsSettings {
    if (tailDocuments < 1
        || tailDocuments > segmentDocuments
        || segmentDocuments > Segment.MAX_DOCUMENTS) {
      throw new IllegalArgumentException(
          "a tail of " + tailDocuments + " does not suit segments of " + segmentDocuments);
    }
  }

  /**
   * Takes up to three quarters of the memory that the heap leaves. Where nodes share a machine, the
   * system property {@code quillstone.nodesOnMachine} says how many do. Their heaps may then add up
   * to more than there is, but are seldom full, so each node is allowed a quarter of its share.
   */
  public static PostingsSettings standard() {
    long share =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            / Math.max(1, Integer.getInteger("quillstone.nodesOnMachine", 1));
    return standard(Math.max(share / 4, (share - Runtime.getRuntime().maxMemory()) / 4 * 3));
  }

  public static PostingsSettings standard(long maxBytes) {
    return new PostingsSettings(
        2048,
        Segment.MAX_DOCUMENTS,
        Runtime.getRuntime().maxMemory() / 16,
        maxBytes,
        Duration.ofSeconds(2));
  }

  /** Long documents fill a tail or segment by their tokens, to bound the heap that packing uses. */
  long tokensFor(int documents) {
    return 400L * documents;
  }
}
