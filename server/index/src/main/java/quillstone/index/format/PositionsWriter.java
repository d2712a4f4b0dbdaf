package quillstone.index.format;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import quillstone.index.io.BitPacker;
import quillstone.index.io.SectionOutput;

/** Writes {@link WrittenPositions}, one term after another, in {@link PositionExtents}. */
final class PositionsWriter {
  private static final int EXTENT_BYTES = 4 << 20;

  /** With more in a block on average, one posting's take several cache misses to find. */
  private static final int BLOCK_POSITIONS = 256;

  /** A block is gathered on the heap. Only one of a single posting has more. */
  private static final int MAX_BLOCK_POSITIONS = 1 << 18;

  /** Gives one term's positions, posting after posting. */
  interface Source {
    /** Copies the next so many, which end with a posting. */
    void readPositions(int count, int[] into);
  }

  private final SectionOutput out;
  private final BitPacker packer = new BitPacker();
  private final LongArrayList blockStarts = new LongArrayList();

  /** For each extent, its start among the positions and its offset in the section. */
  private final LongArrayList extents = new LongArrayList();

  private long drainedBytes;
  private long drainedUpTo = -1;

  // The block at hand: where each posting's positions end, and those.
  private final int[] ends = new int[1 << WrittenPositions.MAX_SHIFT];
  private int[] positions = new int[BLOCK_POSITIONS];
  private int[] buckets = new int[BLOCK_POSITIONS];

  /** At the start of each of its postings, the span of the one before. All zero between blocks. */
  private int[] steps = new int[BLOCK_POSITIONS];

  private int postingCount;
  private int positionCount;

  /** The lengths of its documents, each up to the term's last position. */
  private long span;

  PositionsWriter(SectionOutput out) {
    this.out = out;
  }

  /** Writes a term with so many postings, and returns its {@link TermEntry#positions}. */
  long write(int[] frequencies, int postings, Source source) throws IOException {
    int shift = shiftFor(frequencies, postings);
    for (int from = 0; from < postings; from += postingCount) {
      postingCount = Math.min(1 << shift, postings - from);
      readBlock(frequencies, from, source);
      writeBlock();
    }
    long start = blockStarts.get(0);
    long table = blockStarts.size() == 1 ? start : size();
    for (int i = 0; i < blockStarts.size() && table > start; i++) {
      int distance = Math.toIntExact(table - blockStarts.get(i));
      packer.add(distance, Integer.SIZE);
    }
    blockStarts.elementsCount = 0;
    if (start < drainedBytes) {
      drain();
    }
    return table << WrittenPositions.SHIFT_BITS | shift;
  }

  void finish(DataOutput directory) throws IOException {
    drain();
    directory.writeVInt(extents.size() / 2);
    for (long number : extents.toArray()) {
      directory.writeVLong(number);
    }
  }

  private long size() {
    return drainedBytes + packer.size();
  }

  private static int shiftFor(int[] frequencies, int postings) {
    long occurrences = 0;
    int maxFrequency = 1;
    for (int i = 0; i < postings; i++) {
      occurrences += frequencies[i];
      maxFrequency = Math.max(maxFrequency, frequencies[i]);
    }
    long most =
        Math.min(
            (long) BLOCK_POSITIONS * postings / occurrences, MAX_BLOCK_POSITIONS / maxFrequency);
    return Math.clamp(BitPacker.widthOf(most) - 1, 0, WrittenPositions.MAX_SHIFT);
  }

  private void readBlock(int[] frequencies, int from, Source source) {
    int end = 0;
    for (int i = 0; i < postingCount; i++) {
      end += frequencies[from + i];
      ends[i] = end;
    }
    positionCount = end;
    positions = ArrayUtil.growNoCopy(positions, end);
    source.readPositions(end, positions);
    span = postingCount;
    for (int i = 0; i < postingCount; i++) {
      span += positions[ends[i] - 1];
    }
  }

  private void writeBlock() throws IOException {
    int width = EliasFano.lowWidth(positionCount, span - 1);
    blockStarts.add(size());
    packer.add(width, WrittenPositions.WIDTH_BITS);
    writeRepeats();
    writeNumbers(width);
    packer.finish();
    if (packer.size() >= EXTENT_BYTES) {
      drain();
    }
  }

  private void writeRepeats() {
    int repeats = positionCount - postingCount;
    int width = 0;
    while (postingCount + (repeats >> width) > WrittenPositions.MAX_REPEAT_HIGHS) {
      width++;
    }
    long highs = 0;
    for (int i = 0; i < postingCount; i++) {
      highs |= 1L << (((ends[i] - i - 1) >> width) + i);
    }
    packer.add(width, WrittenPositions.WIDTH_BITS);
    packer.add(highs, BitPacker.widthOf(highs));
    for (int i = 0; i < postingCount && width > 0; i++) {
      packer.add((ends[i] - i - 1) & ((1 << width) - 1), width);
    }
  }

  /** Each position gives way to its number, of which the low bits are enough. */
  private void writeNumbers(int width) {
    buckets = ArrayUtil.growNoCopy(buckets, positionCount);
    steps = ArrayUtil.grow(steps, positionCount);
    // No processor could predict where a posting ends.
    for (int posting = 0; posting < postingCount - 1; posting++) {
      steps[ends[posting]] = positions[ends[posting] - 1] + 1;
    }
    long base = 0;
    for (int i = 0; i < positionCount; i++) {
      base += steps[i];
      steps[i] = 0;
      long number = base + positions[i];
      positions[i] = (int) number;
      buckets[i] = (int) (number >> width);
    }
    packer.addLows(positions, positionCount, width);
    packer.addHighs(buckets, positionCount);
  }

  private void drain() throws IOException {
    if (out.position() != drainedUpTo) {
      extents.add(drainedBytes, out.position());
    }
    drainedBytes = size();
    packer.drainTo(out);
    drainedUpTo = out.position();
  }
}
