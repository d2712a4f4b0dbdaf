package quillstone.model.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/** An immutable set of shard numbers. Its cost grows with its runs, and not with its numbers. */
public final class ShardSet implements Iterable<Integer> {
  /** The most that one collection may have. */
  public static final int MAX_SHARDS = 16_384;

  /** Every number is below it. A new collection of one shard each second gets there in 68 years. */
  public static final int END = Integer.MAX_VALUE - 1;

  public static final ShardSet EMPTY = new ShardSet(new int[0]);
  public static final ShardSet ALL = range(0, END);

  /** Runs of neighbours, so that a copyset's shards take a few bytes. */
  public static final Codec<ShardSet> CODEC = Codec.of(ShardSet::write, ShardSet::read);

  /** Eight runs. */
  private static final int LEAP = 16;

  /** Where each run starts, and the number after its last. They rise strictly. */
  private final int[] edges;

  private final int size;

  /** Made at the first {@link #contains}. Threads may race on it, which a final field survives. */
  private @Nullable Bits bits;

  /** Nothing is ever ticked off. */
  private record Bits(ShardTally tally) {}

  /** Takes runs in order, and joins those that touch. */
  private static final class Builder {
    private int[] edges;
    private int count;

    Builder() {
      this(4);
    }

    /** It grows if more edges come. */
    Builder(int expectedEdges) {
      edges = new int[expectedEdges];
    }

    void add(int from, int to) {
      if (count > 0 && edges[count - 1] >= from) {
        edges[count - 1] = to;
      } else {
        edges = count < edges.length ? edges : Arrays.copyOf(edges, 2 * count);
        edges[count++] = from;
        edges[count++] = to;
      }
    }

    ShardSet build() {
      if (count == 0) {
        return EMPTY;
      }
      return new ShardSet(count == edges.length ? edges : Arrays.copyOf(edges, count));
    }
  }

  private ShardSet(int[] edges) {
    if (edges.length > 0 && (edges[0] < 0 || edges[edges.length - 1] - 1 >= END)) {
      throw new IndexOutOfBoundsException("a shard's number must be from 0 to " + (END - 1));
    }
    int count = 0;
    for (int i = 0; i < edges.length; i += 2) {
      count += edges[i + 1] - edges[i];
    }
    this.edges = edges;
    this.size = count;
  }

  public static ShardSet of(int... shards) {
    int[] sorted = shards.clone();
    Arrays.sort(sorted);
    var runs = new Builder();
    for (int shard : sorted) {
      runs.add(shard, shard + 1);
    }
    return runs.build();
  }

  /** The shard of each item. */
  public static <T> ShardSet of(Collection<T> items, ToIntFunction<T> shard) {
    int[] shards = new int[items.size()];
    int count = 0;
    for (T item : items) {
      shards[count++] = shard.applyAsInt(item);
    }
    return of(shards);
  }

  public static ShardSet copyOf(BitSet shards) {
    var runs = new Builder();
    for (int from = shards.nextSetBit(0), to; from >= 0; from = shards.nextSetBit(to)) {
      to = shards.nextClearBit(from);
      runs.add(from, to);
    }
    return runs.build();
  }

  /** The shards from {@code from} up to, but not including, {@code to}. */
  public static ShardSet range(int from, int to) {
    Objects.checkFromToIndex(from, to, END);
    return from == to ? EMPTY : new ShardSet(new int[] {from, to});
  }

  public static <T> ShardSet unionOf(Iterable<T> items, Function<T, ShardSet> shards) {
    ShardSet all = EMPTY;
    for (T item : items) {
      all = all.union(shards.apply(item));
    }
    return all;
  }

  public boolean contains(int shard) {
    if (edges.length == 2) {
      return Integer.compareUnsigned(shard - edges[0], size) < 0;
    }
    Bits known = bits;
    return known != null ? known.tally.isLeft(shard) : containsAtFirst(shard);
  }

  /** A search asks for each candidate, and a binary search was a fifth of one with slow shards. */
  private boolean containsAtFirst(int shard) {
    if (ShardTally.fits(this)) {
      bits = new Bits(new ShardTally(this));
    }
    return (edgesUpTo(shard) & 1) == 1;
  }

  @SuppressWarnings("ReferenceEquality") // Most items of a message share one set.
  public boolean containsAll(ShardSet other) {
    if (other == this || other.size > size) {
      return other == this;
    }
    int[] theirs = other.edges;
    int ours = 0;
    for (int i = 0; i < theirs.length; i += 2) {
      ours = runEndingAfter(edges, ours, theirs[i]);
      if (ours == edges.length || edges[ours] > theirs[i] || edges[ours + 1] < theirs[i + 1]) {
        return false;
      }
      if (edges[ours + 1] >= theirs[theirs.length - 1]) {
        break;
      }
    }
    return true;
  }

  public boolean intersects(ShardSet other) {
    int[] few = edges.length < other.edges.length ? edges : other.edges;
    int[] many = edges.length < other.edges.length ? other.edges : edges;
    for (int i = 0, run = 0; i < few.length && run < many.length; i += 2) {
      run = runEndingAfter(many, run, few[i]);
      if (run < many.length && many[run] < few[i + 1]) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  /** The first shard at or after {@code from}, or -1. */
  public int next(int from) {
    int passed = edgesUpTo(from);
    if ((passed & 1) == 1) {
      return from;
    }
    return passed < edges.length ? edges[passed] : -1;
  }

  /** The first number at or after {@code from} that is not in the set. */
  public int nextAbsent(int from) {
    int passed = edgesUpTo(from);
    return (passed & 1) == 1 ? edges[passed] : from;
  }

  public ShardSet union(ShardSet other) {
    if (containsAll(other)) {
      return this;
    }
    return isEmpty() ? other : combine(other, 0b1110);
  }

  public ShardSet intersect(ShardSet other) {
    if (other.containsAll(this)) {
      return this;
    }
    return containsAll(other) ? other : combine(other, 0b1000);
  }

  public ShardSet minus(ShardSet other) {
    if (other.containsAll(this)) {
      return EMPTY;
    }
    return intersects(other) ? combine(other, 0b0010) : this;
  }

  /** The set with this added to each number. */
  public ShardSet shifted(int by) {
    if (by == 0 || isEmpty()) {
      return this;
    }
    int[] moved = new int[edges.length];
    for (int i = 0; i < moved.length; i++) {
      moved[i] = Math.addExact(edges[i], by);
    }
    return new ShardSet(moved);
  }

  /** Cuts it into this many runs of about equal size, or fewer if it has fewer shards. */
  public List<ShardSet> cut(int pieces) {
    int[] shards = stream().toArray();
    int count = Math.min(pieces, shards.length);
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                of(
                    Arrays.copyOfRange(
                        shards, shards.length * i / count, shards.length * (i + 1) / count)))
        .toList();
  }

  public ShardSet filter(IntPredicate keep) {
    var kept = new Builder();
    for (int i = 0; i < edges.length; i += 2) {
      for (int shard = edges[i]; shard < edges[i + 1]; shard++) {
        if (keep.test(shard)) {
          kept.add(shard, shard + 1);
        }
      }
    }
    return kept.build();
  }

  public IntStream stream() {
    return edges.length == 2
        ? IntStream.range(edges[0], edges[1])
        : IntStream.iterate(next(0), shard -> shard >= 0, shard -> next(shard + 1));
  }

  @Override
  public Iterator<Integer> iterator() {
    return stream().iterator();
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof ShardSet set && size == set.size && Arrays.equals(edges, set.edges));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(edges);
  }

  /** The form that coverage uses, such as {@code 0-411,413}. Empty for the empty set. */
  @Override
  public String toString() {
    var text = new StringJoiner(",");
    for (int i = 0; i < edges.length; i += 2) {
      int last = edges[i + 1] - 1;
      text.add(last == edges[i] ? Integer.toString(last) : edges[i] + "-" + last);
    }
    return text.toString();
  }

  /** Not to be changed. */
  int[] edges() {
    return edges;
  }

  /**
   * The place of the first run from {@code run} on that ends after the number. Walks over scattered
   * sets mostly find it in a step or two, where a binary search took three times as long.
   */
  private static int runEndingAfter(int[] edges, int run, int number) {
    while (run + LEAP < edges.length && edges[run + LEAP - 1] <= number) {
      run += LEAP;
    }
    while (run < edges.length && edges[run + 1] <= number) {
      run += 2;
    }
    return run;
  }

  /** How many edges are at or below the number. That is odd inside a run. */
  private int edgesUpTo(int number) {
    int found = Arrays.binarySearch(edges, number);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /**
   * @param kept a bit for each kind of number, from the lowest: in neither set, only in this one,
   *     only in the other, and in both
   */
  private ShardSet combine(ShardSet other, int kept) {
    var runs = new Builder(Math.min(edges.length + other.edges.length, 4 * LEAP));
    int ours = 0;
    int theirs = 0;
    for (int from = 0; ours < edges.length || theirs < other.edges.length; ) {
      int ourEdge = ours < edges.length ? edges[ours] : Integer.MAX_VALUE;
      int theirEdge = theirs < other.edges.length ? other.edges[theirs] : Integer.MAX_VALUE;
      int to = Math.min(ourEdge, theirEdge);
      int kind = (ours & 1) | (theirs & 1) << 1;
      if ((kept >> kind & 1) == 1) {
        runs.add(from, to);
      }
      ours += ourEdge == to ? 1 : 0;
      theirs += theirEdge == to ? 1 : 0;
      from = to;
    }
    return runs.build();
  }

  private static void write(WireWriter out, ShardSet set) {
    for (int i = 0; i < set.edges.length; i += 2) {
      out.number(set.edges[i + 1] - set.edges[i]);
      out.number(set.edges[i] - (i == 0 ? 0 : set.edges[i - 1]));
    }
    out.number(0);
  }

  private static ShardSet read(WireReader in) {
    var runs = new Builder();
    int end = 0;
    int length;
    while ((length = in.below(END - end + 1)) > 0) {
      end += length + in.below(END - end - length + 1);
      runs.add(end - length, end);
    }
    return runs.build();
  }
}
