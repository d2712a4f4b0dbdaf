package quillstone.model.freshness;

import java.util.concurrent.CompletableFuture;

/** A coordinator's source of evidence. Any thread may call it. */
public interface EvidenceSource {
  /**
   * Gathers evidence that holds for every query that arrived before this call, and for all their
   * hedges. It always completes, within a few tens of milliseconds at worst.
   */
  CompletableFuture<Evidence> gather();

  /**
   * The same for a replica that has declined without the marks. It waits a second or two for slow
   * or distant controllers, so the caller should go on meanwhile.
   */
  default CompletableFuture<Evidence> gatherPatiently() {
    return gather();
  }

  /** The evidence of queries that cannot wait for that. */
  default Evidence withoutMarks() {
    return new Evidence.ByPeer();
  }
}
