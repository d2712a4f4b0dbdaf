package quillstone.index.disk;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * An immutable set of hidden rows. Hiding one more copies a page and the page table, about 2.5 KB
 * for two million rows, so every write can publish a snapshot that never changes.
 */
public final class Mask {
  public static final Mask NONE = new Mask(new long[0][], 0);
  public static final Codec<Mask> CODEC = Codec.of(Mask::write, Mask::read);

  private static final int PAGE_SHIFT = 12;
  private static final int PAGE_WORDS = (1 << PAGE_SHIFT) / Long.SIZE;
  private static final long[] EMPTY_PAGE = new long[PAGE_WORDS];

  private final long[][] pages;
  private final int count;

  private Mask(long[][] pages, int count) {
    this.pages = pages;
    this.count = count;
  }

  public int count() {
    return count;
  }

  public boolean hides(int row) {
    int page = row >>> PAGE_SHIFT;
    return page < pages.length && (pages[page][wordOf(row)] & (1L << row)) != 0;
  }

  /** The first hidden row at or after {@code from}, or {@code NO_MORE_DOCS}. */
  public int next(int from) {
    long wanted = -1L << from;
    for (int word = from / Long.SIZE; word / PAGE_WORDS < pages.length; word++) {
      long bits = pages[word / PAGE_WORDS][word % PAGE_WORDS] & wanted;
      if (bits != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
      wanted = -1L;
    }
    return NO_MORE_DOCS;
  }

  public IntStream stream() {
    return IntStream.iterate(next(0), row -> row != NO_MORE_DOCS, row -> next(row + 1));
  }

  /** This mask, with these rows hidden too. */
  @SuppressWarnings("ReferenceEquality") // A page that is still shared must be copied.
  public Mask with(int... rows) {
    int pageCount = pages.length;
    for (int row : rows) {
      pageCount = Math.max(pageCount, (row >>> PAGE_SHIFT) + 1);
    }
    long[][] copy = Arrays.copyOf(pages, pageCount);
    Arrays.fill(copy, pages.length, pageCount, EMPTY_PAGE);
    int hidden = count;
    for (int row : rows) {
      int page = row >>> PAGE_SHIFT;
      if (copy[page] == (page < pages.length ? pages[page] : EMPTY_PAGE)) {
        copy[page] = copy[page].clone();
      }
      hidden += (copy[page][wordOf(row)] & (1L << row)) == 0 ? 1 : 0;
      copy[page][wordOf(row)] |= 1L << row;
    }
    return new Mask(copy, hidden);
  }

  /** The rows that this mask hides and an earlier state of it did not, in order. */
  @SuppressWarnings("ReferenceEquality") // A page that is still shared has not changed.
  public IntStream since(Mask earlier) {
    var rows = IntStream.builder();
    for (int page = 0; page < pages.length; page++) {
      long[] before = page < earlier.pages.length ? earlier.pages[page] : EMPTY_PAGE;
      for (int word = 0; word < PAGE_WORDS && pages[page] != before; word++) {
        for (long bits = pages[page][word] & ~before[word]; bits != 0; bits &= bits - 1) {
          rows.add((page << PAGE_SHIFT) + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
        }
      }
    }
    return rows.build();
  }

  /** Lucene's view of the first rows: set for each that is not hidden. */
  public Bits visible(int length) {
    return new Bits() {
      @Override
      public boolean get(int row) {
        return !hides(row);
      }

      @Override
      public int length() {
        return length;
      }

      @Override
      public void applyMask(FixedBitSet window, int offset) {
        long[] words = window.getBits();
        for (int i = 0; i < words.length; i++) {
          if (words[i] != 0) {
            words[i] &= ~wordAt(offset + i * Long.SIZE);
          }
        }
      }
    };
  }

  /** The 64 bits that start at any row. */
  private long wordAt(int row) {
    long low = alignedWord(row) >>> row;
    return row % Long.SIZE == 0 ? low : low | alignedWord(row + Long.SIZE) << -row;
  }

  private long alignedWord(int row) {
    int page = row >>> PAGE_SHIFT;
    return page < pages.length ? pages[page][wordOf(row)] : 0;
  }

  private static int wordOf(int row) {
    return (row >>> 6) & (PAGE_WORDS - 1);
  }

  private static void write(WireWriter out, Mask mask) {
    out.number(mask.count);
    int previous = 0;
    for (int row = mask.next(0); row != NO_MORE_DOCS; row = mask.next(row + 1)) {
      out.number(row - previous);
      previous = row;
    }
  }

  private static Mask read(WireReader in) {
    int[] rows = new int[in.count()];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = (i == 0 ? 0 : rows[i - 1]) + in.intNumber();
    }
    return NONE.with(rows);
  }
}
