package quillstone.scatter.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.ScoreFloor;
import quillstone.model.wire.Added;

/**
 * All that one asker has for one node at one tick. One with items is a <i>call</i>.
 *
 * @param id rises with each request, and is never used twice, not even across restarts
 * @param shards the shards of every item that names none
 * @param batches the items, which are numbered from 0 through all the batches
 * @param awaited the earlier calls that the asker still waits for. All others are cancelled.
 * @param probe whether to reply at once, naming the awaited calls that the node does not have
 * @param trial with a probe of a leaf: shards to search for nothing, to show that it can search. If
 *     it can, it replies a second time.
 * @param coming to a leaf: the evidence of the asker's newest queries, if they have no marks
 */
public record ShardRequest(
    Level from,
    long id,
    ShardSet shards,
    List<Batch> batches,
    long[] awaited,
    boolean probe,
    @Added(1) @Nullable ShardSet trial,
    @Added(2) Evidence.@Nullable ByPeer coming) {
  /** Items whose queries all arrived before the evidence was gathered. */
  public record Batch(Evidence evidence, List<Item> items) {}

  /**
   * One task on some shards.
   *
   * @param floor one above the task's own, if the asker has hits enough to raise it
   * @param remainingMicros a duration, because clocks differ
   * @param urgent whether its query would otherwise stand in a queue twice
   */
  public record Item(
      EncodedTask task,
      @Nullable ShardSet shards,
      @Nullable ScoreFloor floor,
      long remainingMicros,
      boolean urgent) {}
}
