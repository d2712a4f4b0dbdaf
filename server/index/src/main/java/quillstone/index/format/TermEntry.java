package quillstone.index.format;

import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.SectionInput;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Postings;

/**
 * What the dictionary knows of a term: the number of its postings, their highest impact, and where
 * its positions and postings are. A few postings follow in the dictionary itself, so that a prefix
 * with hundreds of rare spellings reads one stretch of memory. For many, the number of tiers
 * follows, and an int for each with its size above its lowest impact.
 *
 * <p>No impact is 0. That byte in its place begins an <em>extension</em>, which has a tag and a
 * length of one byte each. A reader skips those that it does not know.
 *
 * @param positions an offset among the field's {@link PositionExtents}, above the size of its
 *     blocks
 * @param minImpact above {@link ImpactScale#MIN} only if this stands for a tier
 * @param code a common word's, and otherwise 0
 * @param pairs the offset of a common word's {@link PairTable}
 */
public record TermEntry(
    int size,
    int maxImpact,
    long positions,
    long postingsOffset,
    int minImpact,
    int tiers,
    long tiersOffset,
    int code,
    long pairs) {
  static final int MAX_INLINE_POSTINGS = 16;

  /** A shorter list is read sooner than a tier is found. */
  static final int MIN_TIERED_POSTINGS = 512;

  /** No entry without extensions is longer. */
  static final int MAX_PLAIN_BYTES = 16 + MAX_INLINE_POSTINGS * Integer.BYTES;

  private static final int EXTENSION = 0;
  private static final int PAIRS_TAG = 1;

  /** Writes the extension of a common word. */
  static void writePairs(int code, long table, DataOutput out) throws IOException {
    out.writeByte((byte) EXTENSION);
    out.writeByte((byte) PAIRS_TAG);
    out.writeByte((byte) Long.BYTES);
    out.writeLong(table << Character.SIZE | code);
  }

  static TermEntry read(SectionInput in) {
    int size = in.readVInt();
    long pairs = 0;
    int maxImpact;
    while ((maxImpact = in.readByte()) == EXTENSION) {
      int tag = in.readByte();
      int length = in.readByte();
      pairs = tag == PAIRS_TAG ? in.peekLong() : pairs;
      in.skip(length);
    }
    long positions = in.readVLong();
    boolean inline = size <= MAX_INLINE_POSTINGS;
    long postings = inline ? in.position() : in.readVLong();
    int tiers = size < MIN_TIERED_POSTINGS ? 0 : in.readByte();
    long tiersOffset = in.position();
    in.skip((long) (inline ? size : tiers) * Integer.BYTES);
    return new TermEntry(
        size,
        maxImpact,
        positions,
        postings,
        ImpactScale.MIN,
        tiers,
        tiersOffset,
        (char) pairs,
        pairs >>> Character.SIZE);
  }

  /** Where an entry in a copy of the dictionary ends. The copy has eight bytes to spare. */
  static int skip(byte[] copy, int start) {
    int first = copy[start];
    boolean inline = first >= 0 && first <= MAX_INLINE_POSTINGS;
    int sizeEnd = endOfNumber(copy, start);
    int end = sizeEnd;
    while (copy[end] == EXTENSION) {
      end += 3 + Byte.toUnsignedInt(copy[end + 2]);
    }
    end = endOfNumber(copy, end + 1);
    if (inline) {
      return end + first * Integer.BYTES;
    }
    end = endOfNumber(copy, end);
    int size = new ByteArrayDataInput(copy, start, sizeEnd - start).readVInt();
    return size < MIN_TIERED_POSTINGS ? end : end + 1 + copy[end] * Integer.BYTES;
  }

  private static int endOfNumber(byte[] copy, int start) {
    long ends = ~(long) BitUtil.VH_LE_LONG.get(copy, start) & 0x8080_8080_8080_8080L;
    return start + (Long.numberOfTrailingZeros(ends) >> 3) + 1;
  }

  /** Asks for its postings and their tiers, which adjoin, to be read from the file. */
  void prefetch(FieldData field, Prefetcher prefetcher) {
    long end = postingsOffset + PostingsLayout.bytesOf(size, field.documents());
    for (long tier = 0; tier < tiers; tier++) {
      end +=
          (long) Integer.BYTES
              * ListPostings.docOf(field.section().getInt(tiersOffset + tier * Integer.BYTES));
    }
    prefetcher.addFromFile(field.section(), postingsOffset, end);
  }

  /** The next tier, which starts where these postings end. */
  @Nullable Postings openTier(FieldData field, long end) {
    if (tiers == 0) {
      return null;
    }
    int tier = field.section().getInt(tiersOffset);
    return new WrittenListPostings(
        field,
        new TermEntry(
            ListPostings.docOf(tier),
            maxImpact,
            0,
            end,
            ListPostings.impactOf(tier),
            tiers - 1,
            tiersOffset + Integer.BYTES,
            0,
            0));
  }
}
