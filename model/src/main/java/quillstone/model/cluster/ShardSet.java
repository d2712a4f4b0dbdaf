package quillstone.model.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/** An immutable set of shard numbers. */
public final class ShardSet implements Iterable<Integer> {
  public static final int MAX_SHARDS = 16_384;
  public static final ShardSet EMPTY = new ShardSet(new BitSet());

  /** Runs of neighbours, so that a copyset's shards take a few bytes. */
  public static final Codec<ShardSet> CODEC = Codec.of(ShardSet::write, ShardSet::read);

  private final BitSet bits;

  // The query path asks for these for each query and copyset.
  private final int first;
  private final int size;

  private ShardSet(BitSet bits) {
    this.bits = bits;
    first = bits.nextSetBit(0);
    size = first < 0 ? 0 : bits.cardinality();
  }

  public static ShardSet of(int... shards) {
    var bits = new BitSet();
    for (int shard : shards) {
      bits.set(shard);
    }
    return new ShardSet(bits);
  }

  /** The shard of each item. */
  public static <T> ShardSet of(Iterable<T> items, ToIntFunction<T> shard) {
    return EMPTY.edited(bits -> items.forEach(item -> bits.set(shard.applyAsInt(item))));
  }

  public static ShardSet copyOf(BitSet shards) {
    return new ShardSet((BitSet) shards.clone());
  }

  /** The shards from {@code from} up to, but not including, {@code to}. */
  public static ShardSet range(int from, int to) {
    return EMPTY.edited(bits -> bits.set(from, to));
  }

  public static <T> ShardSet unionOf(Iterable<T> items, Function<T, ShardSet> shards) {
    var all = new BitSet();
    ShardSet last = EMPTY;
    for (T item : items) {
      ShardSet next = shards.apply(item);
      if (!next.equals(last)) {
        all.or(next.bits);
        last = next;
      }
    }
    return new ShardSet(all);
  }

  public boolean contains(int shard) {
    return bits.get(shard);
  }

  public boolean containsAll(ShardSet other) {
    if (other.size >= size) {
      return equals(other);
    }
    for (int start = other.first; start >= 0; ) {
      int end = nextAbsent(start);
      if (end == start) {
        return false;
      }
      start = other.next(end);
    }
    return true;
  }

  public boolean intersects(ShardSet other) {
    return !isEmpty() && !other.isEmpty() && (contains(other.first) || bits.intersects(other.bits));
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  /** The first shard at or after {@code from}, or -1. */
  public int next(int from) {
    return from == 0 ? first : bits.nextSetBit(from);
  }

  /** The first number at or after {@code from} that is not in the set. */
  public int nextAbsent(int from) {
    return bits.nextClearBit(from);
  }

  public ShardSet union(ShardSet other) {
    return isEmpty() ? other : edited(copy -> copy.or(other.bits));
  }

  public ShardSet intersect(ShardSet other) {
    return other.containsAll(this) ? this : edited(copy -> copy.and(other.bits));
  }

  public ShardSet minus(ShardSet other) {
    if (!intersects(other)) {
      return this;
    }
    return equals(other) ? EMPTY : edited(copy -> copy.andNot(other.bits));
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
    var kept = new BitSet();
    for (int shard = next(0); shard >= 0; shard = next(shard + 1)) {
      if (keep.test(shard)) {
        kept.set(shard);
      }
    }
    return new ShardSet(kept);
  }

  public IntStream stream() {
    return bits.stream();
  }

  @Override
  public Iterator<Integer> iterator() {
    return stream().iterator();
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof ShardSet set && size == set.size && bits.equals(set.bits));
  }

  @Override
  public int hashCode() {
    return bits.hashCode();
  }

  /** The form that coverage uses, such as {@code 0-411,413}. Empty for the empty set. */
  @Override
  public String toString() {
    var text = new StringJoiner(",");
    for (int start = next(0); start >= 0; start = next(nextAbsent(start))) {
      int last = nextAbsent(start) - 1;
      text.add(last == start ? Integer.toString(start) : start + "-" + last);
    }
    return text.toString();
  }

  private ShardSet edited(Consumer<BitSet> edit) {
    var copy = (BitSet) bits.clone();
    edit.accept(copy);
    return new ShardSet(copy);
  }

  private static void write(WireWriter out, ShardSet set) {
    int end = 0;
    for (int start = set.next(0); start >= 0; start = set.next(end)) {
      int gap = start - end;
      end = set.nextAbsent(start);
      out.number(end - start);
      out.number(gap);
    }
    out.number(0);
  }

  private static ShardSet read(WireReader in) {
    var bits = new BitSet();
    int end = 0;
    int length;
    while ((length = in.below(MAX_SHARDS - end + 1)) > 0) {
      end += length + in.below(MAX_SHARDS - end - length + 1);
      bits.set(end - length, end);
    }
    return new ShardSet(bits);
  }
}
