package quillstone.scatter.message;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;

/**
 * All that one sender has for one node at the moment.
 *
 * @param cancels the ids of errands that are no longer wanted
 * @param probes the ids of errands that the sender still waits for
 * @param ping whether to reply at once, even with nothing to say
 */
public record Request(
    Level from, List<Batch> batches, long[] cancels, long[] probes, boolean ping) {
  /** Errands whose queries all arrived before the evidence was gathered. */
  public record Batch(Evidence evidence, List<Errand> errands) {}

  /**
   * One task on some shards.
   *
   * @param id never used twice by the sender, not even across restarts
   * @param shortList if above 0, the sender guesses that it needs only this many hits
   * @param floor the sender has no use for hits that score below this
   * @param remainingMicros a duration, because clocks differ
   */
  public record Errand(
      long id, Parcel parcel, ShardSet shards, int shortList, float floor, long remainingMicros) {}
}
