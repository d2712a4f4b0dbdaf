package quillstone.model.search;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;

/**
 * A part of a collection, which is walked side by side with the others. A document stays in its
 * slice however it is edited, and a page asks only the shards that can hold one.
 *
 * @param id which of the runs of those shards it has
 * @param count how many such runs there are
 * @param ids the only ones that it has, or null for all
 */
public record Slice(int id, int count, @Added(1) Query.@Nullable HashedIds ids) {
  public static final Slice WHOLE = new Slice(0, 1);

  public Slice {
    if (id < 0 || id >= count) {
      throw new IllegalArgumentException("there is no slice " + id + " of " + count);
    }
  }

  /** A run of the collection's shards, as copysets hold them. It is empty if they are too few. */
  public Slice(int id, int count) {
    this(id, count, null);
  }

  /** One that has the same ids in any collection, whatever its number of shards. */
  public static Slice ofIds(int id, int count) {
    return ofRuns(id, count, count);
  }

  /** The same, with the ids that a run has in a collection of so many shards. */
  public static Slice ofRuns(int id, int count, int shards) {
    var run = new Slice(id, count);
    int first = run.start(id, shards);
    return new Slice(0, 1, new Query.HashedIds(first, run.start(id + 1, shards) - first, shards));
  }

  /** One of so many runs of its shards. */
  public Slice part(int part, int parts) {
    return new Slice(id * parts + part, count * parts, ids);
  }

  /** The shards that can hold its documents. */
  public ShardSet of(ShardSet collection) {
    int first = collection.next(0);
    int shards = collection.size();
    if (ids == null) {
      return ShardSet.range(first + start(id, shards), first + start(id + 1, shards));
    }
    // An id's shard is a remainder of the same hash, so the two agree modulo a common divisor.
    int common = BigInteger.valueOf(shards).gcd(BigInteger.valueOf(ids.divisor())).intValue();
    int[] holders =
        collection.stream()
            .filter(it -> Math.floorMod(it - first - ids.first(), common) < ids.remainders())
            .toArray();
    return ShardSet.of(
        Arrays.copyOfRange(holders, start(id, holders.length), start(id + 1, holders.length)));
  }

  /** The query for its shards, which leaves out any ids that they hold for other slices. */
  Query narrow(Query query, int shardCount) {
    return ids == null || shardCount % ids.divisor() == 0
        ? query
        : new Query.Bool(List.of(query), List.of(), List.of(ids), List.of(), 0);
  }

  private int start(int run, int shards) {
    return (int) ((long) shards * run / count);
  }
}
