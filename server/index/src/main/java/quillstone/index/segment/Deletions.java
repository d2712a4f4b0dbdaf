package quillstone.index.segment;

import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static quillstone.index.segment.Vectors.LONGS;

import java.util.Arrays;
import java.util.BitSet;
import jdk.incubator.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * The dead documents of one segment. Immutable: one more deletion copies a page of 1 KB and the
 * table of pages, and shares the rest.
 */
public final class Deletions {
  public static final Deletions NONE = new Deletions(new long[0][], 0);

  private static final int PAGE_WORDS = 128;
  private static final int PAGE_DOCS = PAGE_WORDS * Long.SIZE;

  private final long[] @Nullable [] pages;
  private final int count;

  private Deletions(long[] @Nullable [] pages, int count) {
    this.pages = pages;
    this.count = count;
  }

  public static Deletions of(BitSet dead) {
    long[] words = dead.toLongArray();
    long[][] pages = new long[Math.ceilDiv(words.length, PAGE_WORDS)][];
    Arrays.setAll(pages, i -> Arrays.copyOfRange(words, i * PAGE_WORDS, (i + 1) * PAGE_WORDS));
    return new Deletions(pages, dead.cardinality());
  }

  public BitSet toBitSet() {
    long[] words = new long[pages.length * PAGE_WORDS];
    for (int i = 0; i < pages.length; i++) {
      long[] page = page(i);
      if (page != null) {
        System.arraycopy(page, 0, words, i * PAGE_WORDS, PAGE_WORDS);
      }
    }
    return BitSet.valueOf(words);
  }

  public int count() {
    return count;
  }

  public boolean contains(int doc) {
    return bitOf(doc) != 0;
  }

  /** It is 1 if the document is dead, and otherwise 0. */
  public int bitOf(int doc) {
    long[] page = page(doc / PAGE_DOCS);
    return page == null ? 0 : (int) (page[(doc >> 6) & (PAGE_WORDS - 1)] >>> doc) & 1;
  }

  public Deletions with(int doc) {
    if (contains(doc)) {
      return this;
    }
    int index = doc / PAGE_DOCS;
    long[] old = page(index);
    long[] page = old == null ? new long[PAGE_WORDS] : old.clone();
    page[doc / Long.SIZE % PAGE_WORDS] |= 1L << doc;
    long[][] copy = Arrays.copyOf(pages, Math.max(pages.length, index + 1));
    copy[index] = page;
    return new Deletions(copy, count + 1);
  }

  public void removeFrom(DocWindow window) {
    if (count == 0) {
      return;
    }
    long[] bits = window.bits();
    for (int done = 0; done < window.words(); ) {
      int word = window.firstWord() + done;
      int words = Math.min(PAGE_WORDS - word % PAGE_WORDS, window.words() - done);
      long[] page = page(word / PAGE_WORDS);
      int i = 0;
      for (; page != null && i + LONGS.length() <= words; i += LONGS.length()) {
        LongVector.fromArray(LONGS, bits, done + i)
            .lanewise(AND_NOT, LongVector.fromArray(LONGS, page, word % PAGE_WORDS + i))
            .intoArray(bits, done + i);
      }
      for (; page != null && i < words; i++) {
        bits[done + i] &= ~page[word % PAGE_WORDS + i];
      }
      done += words;
    }
  }

  private long @Nullable [] page(int index) {
    return index < pages.length ? pages[index] : null;
  }
}
