package quillstone.model.schema;

import java.util.function.Predicate;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.wire.Added;

/**
 * A collection's name, shards and fields.
 *
 * <p>Shards are numbered across the cluster, and a collection owns a run of those numbers for good.
 * So a shard's number names its collection, in every {@link Key}, {@link ShardSet} and message.
 */
public record CollectionSpec(
    String name, int shardCount, Mapping mapping, @Added(9) int firstShard) {
  // The controllers' log replays by these, so they can never change.
  private static final String REPLACED = "replaced-";
  private static final int KEPT_OF_NAME = 200;

  public CollectionSpec {
    if (firstShard < 0 || firstShard > ShardSet.END - ShardSet.MAX_SHARDS) {
      throw new IllegalArgumentException("a shard's number cannot be " + firstShard);
    }
    if (shardCount < 1 || shardCount > ShardSet.MAX_SHARDS) {
      throw new IllegalArgumentException(
          "the shard count must be from 1 to " + ShardSet.MAX_SHARDS + ", not " + shardCount);
    }
  }

  /** A cluster's first collection. */
  public CollectionSpec(String name, int shardCount, Mapping mapping) {
    this(name, shardCount, mapping, 0);
  }

  /** The same collection on other numbers. */
  public CollectionSpec startingAt(int first) {
    return new CollectionSpec(name, shardCount, mapping, first);
  }

  public CollectionSpec with(Mapping other) {
    return new CollectionSpec(name, shardCount, other, firstShard);
  }

  /** The same under a name of its own, as it is kept once a swap has replaced it. */
  public CollectionSpec replaced(Predicate<String> taken) {
    String kept =
        REPLACED + firstShard + "-" + name.substring(0, Math.min(name.length(), KEPT_OF_NAME));
    while (taken.test(kept)) {
      kept += "-";
    }
    return new CollectionSpec(kept, shardCount, mapping, firstShard);
  }

  /** Whether the name is of the form that {@link #replaced} gives. */
  public static boolean isNameOfReplaced(String name) {
    return name.matches(REPLACED + "\\d+-.+");
  }

  /** Whether it has the same shards, and the same name unless either has been replaced. */
  public boolean isSameCollectionAs(CollectionSpec other) {
    return shards().equals(other.shards())
        && (name.equals(other.name)
            || name.startsWith(REPLACED)
            || other.name.startsWith(REPLACED));
  }

  public ShardSet shards() {
    return ShardSet.range(firstShard, firstShard + shardCount);
  }

  public Key keyOf(String id) {
    return new Key(firstShard + Key.of(id, shardCount).shard(), id);
  }
}
