package quillstone.model.search;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/**
 * Words of one <i>slice</i>, and how common each is. A word's first two bytes decide its slice, so
 * that a sorted dictionary gives one slice's words without reading the others.
 *
 * @param holders for each word, the live documents that hold it, added up over the fields
 */
public record Vocabulary(WordList words, long[] holders) {
  public static final Vocabulary EMPTY = new Vocabulary(WordList.EMPTY, new long[0]);

  public static final int SLICES = 64;

  /** A leaf's list, or a merged one, keeps only so many of its commonest words. */
  public static final int MAX_WORDS = 65_536;

  public static int sliceOf(BytesRef word) {
    return sliceOf(prefixOf(word));
  }

  /** A word's first two bytes, as a number. A word of one byte has 0 for a second. */
  public static int prefixOf(BytesRef word) {
    int first = word.length > 0 ? Byte.toUnsignedInt(word.bytes[word.offset]) : 0;
    int second = word.length > 1 ? Byte.toUnsignedInt(word.bytes[word.offset + 1]) : 0;
    return first << Byte.SIZE | second;
  }

  public static IntStream prefixesOf(int slice) {
    return IntStream.range(0, 1 << Short.SIZE)
        .filter(prefix -> sliceOf(prefix) == slice && startsUtf8(prefix));
  }

  private static boolean startsUtf8(int prefix) {
    int first = prefix >> Byte.SIZE;
    boolean continued = (prefix & 0xC0) == 0x80;
    return continued ? first >= 0xC2 && first <= 0xF4 : first < 0x80;
  }

  /** Any two letters of one alphabet are about equally likely to fall into each slice. */
  private static int sliceOf(int prefix) {
    return (27 * (prefix >> Byte.SIZE) + (prefix & 0xFF)) % SLICES;
  }

  /** At most so many of the commonest words, each with at least so many holders. */
  public Vocabulary commonest(int most, long leastHolders) {
    long least = leastHolders;
    if (holders.length > most) {
      long[] sorted = holders.clone();
      Arrays.sort(sorted);
      least = Math.max(least, sorted[sorted.length - most - 1] + 1);
    }
    long bar = least;
    int[] kept = IntStream.range(0, holders.length).filter(i -> holders[i] >= bar).toArray();
    return new Vocabulary(
        words.select(kept), Arrays.stream(kept).mapToLong(i -> holders[i]).toArray());
  }

  /** The words of two disjoint sets of shards together. */
  Vocabulary plus(Vocabulary other) {
    var all = new WordList.Builder();
    long[] sums = new long[holders.length + other.holders.length];
    for (int i = 0, j = 0; i < holders.length || j < other.holders.length; ) {
      int order =
          i == holders.length
              ? 1
              : j == other.holders.length ? -1 : words.get(i).compareTo(other.words.get(j));
      all.add(order <= 0 ? words.get(i) : other.words.get(j));
      sums[all.size() - 1] =
          (order <= 0 ? holders[i++] : 0) + (order >= 0 ? other.holders[j++] : 0);
    }
    var joined = new Vocabulary(all.build(), Arrays.copyOf(sums, all.size()));
    return all.size() > MAX_WORDS ? joined.commonest(MAX_WORDS, 1) : joined;
  }
}
