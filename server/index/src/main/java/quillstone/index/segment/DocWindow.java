package quillstone.index.segment;

import static quillstone.index.segment.Vectors.LONGS;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * A set of documents within a stretch of a segment, one bit each. The stretch starts and ends at
 * multiples of 64. Owned by one thread, and reused.
 */
public final class DocWindow {
  /** The longest stretch that a search takes at once. Several such windows fit the first cache. */
  public static final int MAX_DOCS = 65_536;

  private static final long[] ZEROS = new long[MAX_DOCS / Long.SIZE];

  private final long[] bits;
  private int firstWord;
  private int words;
  private @Nullable DocWindow spare;
  private @Nullable Stretches stretches;

  /** An empty window over the stretch that holds these documents. It can never be longer. */
  public DocWindow(int from, int to) {
    bits = new long[Math.ceilDiv(to, Long.SIZE) - from / Long.SIZE];
    cover(from, to);
  }

  /** About the heap of a window of so many documents. */
  public static long bytesOf(int documents) {
    return (long) documents / Byte.SIZE + Long.BYTES;
  }

  /** Those of a segment's documents that pass a test. */
  public static DocWindow of(int documents, IntPredicate test) {
    var set = new DocWindow(0, documents);
    IntStream.range(0, documents).filter(test).forEach(set::add);
    return set;
  }

  /**
   * Appends the documents of one word of a segment's bitmap to so many others, and returns how many
   * there are then.
   */
  public static int appendDocs(long bits, int word, int[] docs, int count) {
    int end = count;
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      docs[end++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
    }
    return end;
  }

  /** Moves to the stretch that holds these documents. Its bits are then undefined. */
  public void cover(int from, int to) {
    firstWord = from / Long.SIZE;
    words = Math.ceilDiv(to, Long.SIZE) - firstWord;
  }

  /**
   * An empty window over the same stretch, for a partial result. Spares form a stack: the next call
   * on this window takes the same one again, so whoever holds one passes on only it or its spares.
   */
  public DocWindow emptySpare() {
    DocWindow empty = spare();
    empty.clear();
    return empty;
  }

  /** Like {@link #emptySpare}, with the documents of a window whose stretch holds this one's. */
  public DocWindow spareCopyOf(DocWindow original) {
    DocWindow copy = spare();
    System.arraycopy(original.bits, firstWord - original.firstWord, copy.bits, 0, words);
    return copy;
  }

  /** Like {@link #emptySpare}, over so many words of this window, and with their documents. */
  public DocWindow spareSlice(int skippedWords, int wordCount) {
    DocWindow slice = spare();
    slice.firstWord += skippedWords;
    slice.words = wordCount;
    System.arraycopy(bits, skippedWords, slice.bits, 0, wordCount);
    return slice;
  }

  /** Bit i stands for the document {@code from() + i}. Only the first {@link #words} count. */
  public long[] bits() {
    return bits;
  }

  public int words() {
    return words;
  }

  /** The place of its first word in a bitmap of the whole segment. */
  public int firstWord() {
    return firstWord;
  }

  public int from() {
    return firstWord * Long.SIZE;
  }

  public int to() {
    return (firstWord + words) * Long.SIZE;
  }

  public void clear() {
    Arrays.fill(bits, 0, words, 0);
  }

  public void add(int doc) {
    bits[(doc >> 6) - firstWord] |= 1L << doc;
  }

  /** Adds the documents from {@code from} up to {@code to}, which must be higher. */
  public void addRange(int from, int to) {
    int first = (from >> 6) - firstWord;
    int last = ((to - 1) >> 6) - firstWord;
    if (first == last) {
      bits[first] |= (-1L << from) & (-1L >>> -to);
    } else {
      bits[first] |= -1L << from;
      Arrays.fill(bits, first + 1, last, -1L);
      bits[last] |= -1L >>> -to;
    }
  }

  /** Removes the documents from {@code from} up to {@code to}, which must be higher. */
  public void removeRange(int from, int to) {
    int first = (from >> 6) - firstWord;
    int last = ((to - 1) >> 6) - firstWord;
    if (first == last) {
      bits[first] &= ~((-1L << from) & (-1L >>> -to));
    } else {
      bits[first] &= ~(-1L << from);
      Arrays.fill(bits, first + 1, last, 0);
      bits[last] &= ~(-1L >>> -to);
    }
  }

  public boolean contains(int doc) {
    return (bits[(doc >> 6) - firstWord] >>> doc & 1) != 0;
  }

  /** Keeps the documents that a window over the same stretch has too. */
  public void retainAll(DocWindow other) {
    long[] mine = bits;
    long[] theirs = other.bits;
    for (int i = 0; i < words; i++) {
      mine[i] &= theirs[i];
    }
  }

  /** Adds the documents of a window over the same stretch. */
  public void addAll(DocWindow other) {
    long[] mine = bits;
    long[] theirs = other.bits;
    for (int i = 0; i < words; i++) {
      mine[i] |= theirs[i];
    }
  }

  /** Removes the documents of a window over the same stretch. */
  public void removeAll(DocWindow other) {
    long[] mine = bits;
    long[] theirs = other.bits;
    for (int i = 0; i < words; i++) {
      mine[i] &= ~theirs[i];
    }
  }

  public boolean isEmpty() {
    return next(from()) < 0;
  }

  public int count() {
    int count = 0;
    for (int i = 0; i < words; i++) {
      count += Long.bitCount(bits[i]);
    }
    return count;
  }

  /** The first document at or after this one, which is not before the stretch, or -1. */
  public int next(int doc) {
    int word = (doc >> 6) - firstWord;
    if (word >= words) {
      return -1;
    }
    long rest = bits[word] >>> doc;
    if (rest != 0) {
      return doc + Long.numberOfTrailingZeros(rest);
    }
    word = nextOccupiedWord(word + 1);
    return word == words ? -1 : ((firstWord + word) << 6) + Long.numberOfTrailingZeros(bits[word]);
  }

  /** The first word at or after this one that has a document, or {@link #words}. */
  public int nextOccupiedWord(int word) {
    int at = word;
    while (at < words && bits[at] == 0) {
      int count = Math.min(words - at, ZEROS.length);
      int found = Arrays.mismatch(bits, at, at + count, ZEROS, 0, count);
      at += found < 0 ? count : found;
    }
    return at;
  }

  /** A bit for each of the 64 words from this one on, which is set if it has a document. */
  public long occupiedWords(int first) {
    int count = Math.min(Long.SIZE, words - first);
    long occupied = 0;
    int i = 0;
    for (; i + LONGS.length() <= count; i += LONGS.length()) {
      occupied |=
          LongVector.fromArray(LONGS, bits, first + i).compare(VectorOperators.NE, 0).toLong() << i;
    }
    for (; i < count; i++) {
      occupied |= (bits[first + i] | -bits[first + i]) >>> 63 << i;
    }
    return occupied;
  }

  /** Where its documents are. They are good until the next call. */
  public Stretches stretches() {
    if (stretches == null) {
      stretches = new Stretches();
    }
    stretches.find(this);
    return stretches;
  }

  public void forEach(IntConsumer action) {
    for (int i = nextOccupiedWord(0); i < words; i = nextOccupiedWord(i + 1)) {
      for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
        action.accept(((firstWord + i) << 6) + Long.numberOfTrailingZeros(rest));
      }
    }
  }

  public void forEachBackward(IntConsumer action) {
    for (int i = words - 1; i >= 0; i--) {
      for (long rest = bits[i]; rest != 0; rest ^= Long.highestOneBit(rest)) {
        action.accept(((firstWord + i) << 6) + 63 - Long.numberOfLeadingZeros(rest));
      }
    }
  }

  /** Asks about its documents in ascending order. */
  public void retainIf(IntPredicate keep) {
    for (int i = 0; i < words; i++) {
      for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
        if (!keep.test(((firstWord + i) << 6) + Long.numberOfTrailingZeros(rest))) {
          bits[i] ^= Long.lowestOneBit(rest);
        }
      }
    }
  }

  private DocWindow spare() {
    if (spare == null) {
      spare = new DocWindow(0, bits.length * Long.SIZE);
    }
    spare.firstWord = firstWord;
    spare.words = words;
    return spare;
  }
}
