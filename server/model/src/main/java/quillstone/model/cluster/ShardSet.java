package quillstone.model.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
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
  public static final ShardSet EMPTY = new ShardSet(new long[0]);

  /** Runs of neighbours, so that a copyset's shards take a few bytes. */
  public static final Codec<ShardSet> CODEC = Codec.of(ShardSet::write, ShardSet::read);

  /** A bit for each shard. The last word is never zero. */
  private final long[] words;

  // The query path asks for these for each query and copyset.
  private final int first;
  private final int size;

  private ShardSet(long[] bits) {
    int length = bits.length;
    while (length > 0 && bits[length - 1] == 0) {
      length--;
    }
    words = length == bits.length ? bits : Arrays.copyOf(bits, length);
    first = search(0, 0);
    int count = 0;
    for (int i = firstWord(); i < length; i++) {
      count += Long.bitCount(bits[i]);
    }
    size = count;
  }

  public static ShardSet of(int... shards) {
    var bits = new BitSet();
    for (int shard : shards) {
      bits.set(shard);
    }
    return copyOf(bits);
  }

  /** The shard of each item. */
  public static <T> ShardSet of(Iterable<T> items, ToIntFunction<T> shard) {
    var bits = new BitSet();
    items.forEach(item -> bits.set(shard.applyAsInt(item)));
    return copyOf(bits);
  }

  public static ShardSet copyOf(BitSet shards) {
    return new ShardSet(shards.toLongArray());
  }

  /** The shards from {@code from} up to, but not including, {@code to}. */
  public static ShardSet range(int from, int to) {
    var bits = new BitSet(to);
    bits.set(from, to);
    return copyOf(bits);
  }

  public static <T> ShardSet unionOf(Iterable<T> items, Function<T, ShardSet> shards) {
    ShardSet all = EMPTY;
    for (T item : items) {
      all = all.union(shards.apply(item));
    }
    return all;
  }

  public boolean contains(int shard) {
    int word = shard >> 6;
    return word < words.length && (words[word] >>> shard & 1) != 0;
  }

  @SuppressWarnings("ReferenceEquality") // Most items of a message share one set.
  public boolean containsAll(ShardSet other) {
    if (other == this) {
      return true;
    }
    if (other.size > size || other.words.length > words.length) {
      return false;
    }
    for (int i = other.firstWord(); i < other.words.length; i++) {
      if ((other.words[i] & ~words[i]) != 0) {
        return false;
      }
    }
    return true;
  }

  public boolean intersects(ShardSet other) {
    int end = Math.min(words.length, other.words.length);
    for (int i = Math.max(firstWord(), other.firstWord()); i < end; i++) {
      if ((words[i] & other.words[i]) != 0) {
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
    return from == 0 ? first : search(from, 0);
  }

  /** The first number at or after {@code from} that is not in the set. */
  public int nextAbsent(int from) {
    int absent = search(from, -1);
    return absent >= 0 ? absent : Math.max(from, words.length * Long.SIZE);
  }

  public ShardSet union(ShardSet other) {
    if (containsAll(other)) {
      return this;
    }
    if (isEmpty()) {
      return other;
    }
    long[] both = Arrays.copyOf(words, Math.max(words.length, other.words.length));
    for (int i = other.firstWord(); i < other.words.length; i++) {
      both[i] |= other.words[i];
    }
    return new ShardSet(both);
  }

  public ShardSet intersect(ShardSet other) {
    if (other.containsAll(this)) {
      return this;
    }
    if (containsAll(other)) {
      return other;
    }
    long[] common = new long[Math.min(words.length, other.words.length)];
    for (int i = 0; i < common.length; i++) {
      common[i] = words[i] & other.words[i];
    }
    return new ShardSet(common);
  }

  public ShardSet minus(ShardSet other) {
    if (other.containsAll(this)) {
      return EMPTY;
    }
    if (!intersects(other)) {
      return this;
    }
    long[] rest = words.clone();
    for (int i = other.firstWord(); i < Math.min(rest.length, other.words.length); i++) {
      rest[i] &= ~other.words[i];
    }
    return new ShardSet(rest);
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
    long[] kept = new long[words.length];
    for (int i = firstWord(); i < words.length; i++) {
      for (long left = words[i]; left != 0; left &= left - 1) {
        if (keep.test(i * Long.SIZE + Long.numberOfTrailingZeros(left))) {
          kept[i] |= Long.lowestOneBit(left);
        }
      }
    }
    return new ShardSet(kept);
  }

  public IntStream stream() {
    return BitSet.valueOf(words).stream();
  }

  @Override
  public Iterator<Integer> iterator() {
    return stream().iterator();
  }

  @Override
  public boolean equals(Object other) {
    return this == other || (other instanceof ShardSet set && size == set.size && containsAll(set));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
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

  /** All words before it are zero. */
  private int firstWord() {
    return Math.max(0, first) >> 6;
  }

  /** The first bit from there on that differs from those of {@code skipped}, or -1. */
  private int search(int from, long skipped) {
    long wanted = -1L << from;
    for (int i = from >> 6; i < words.length; i++) {
      long found = (words[i] ^ skipped) & wanted;
      if (found != 0) {
        return i * Long.SIZE + Long.numberOfTrailingZeros(found);
      }
      wanted = -1;
    }
    return -1;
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
    return copyOf(bits);
  }
}
