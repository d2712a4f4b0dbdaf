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

  /** Blocks are read together until they have so many positions, since short loops cost more. */
  private static final int BATCH_POSITIONS = 1 << 10;

  /**
   * Gives one term's positions, posting after posting, as <em>gaps</em>: how far each is from the
   * one before, or from -1 if it is its document's first. Those are the same in any block.
   */
  interface Source {
    /**
     * Copies so many postings, which have so many gaps. It may spoil {@link EliasFano#SLACK} more.
     */
    void readGaps(int postings, int count, int[] into);
  }

  private final SectionOutput out;
  private final BitPacker packer = new BitPacker();
  private final LongArrayList blockStarts = new LongArrayList();

  /** For each extent, its start among the positions and its offset in the section. */
  private final LongArrayList extents = new LongArrayList();

  private long drainedBytes;
  private long drainedUpTo = -1;

  private final EliasFanoWriter numbers = new EliasFanoWriter();
  private int[] gaps = new int[0];

  /** Where the gaps of each posting at hand start, and where the last one's end. */
  private final int[] starts = new int[BATCH_POSITIONS + (1 << WrittenPositions.MAX_SHIFT) + 1];

  PositionsWriter(SectionOutput out) {
    this.out = out;
  }

  /** Writes a term with so many postings, and returns its {@link TermEntry#positions}. */
  long write(int[] frequencies, int postings, Source source) throws IOException {
    int shift = shiftFor(frequencies, postings);
    for (int from = 0, batch; from < postings; from += batch) {
      batch = readBatch(frequencies, from, postings - from, 1 << shift, source);
      for (int first = 0; first < batch; first += 1 << shift) {
        writeBlock(first, Math.min(1 << shift, batch - first));
      }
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
    if (postings == 1 && frequencies[0] <= BLOCK_POSITIONS >> WrittenPositions.MAX_SHIFT) {
      return WrittenPositions.MAX_SHIFT;
    }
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

  /** Reads whole blocks of so many postings that are left, and returns how many those have. */
  private int readBatch(int[] frequencies, int from, int left, int blockPostings, Source source) {
    int postings = 0;
    int count = 0;
    while (postings < left && count < BATCH_POSITIONS) {
      for (int end = Math.min(left, postings + blockPostings); postings < end; postings++) {
        count += frequencies[from + postings];
        starts[postings + 1] = count;
      }
    }
    gaps = ArrayUtil.growNoCopy(gaps, count + EliasFano.SLACK);
    source.readGaps(postings, count, gaps);
    return postings;
  }

  private void writeBlock(int first, int postings) throws IOException {
    int from = starts[first];
    int count = starts[first + postings] - from;
    int width = EliasFanoWriter.widthFor(gaps, from, count);
    blockStarts.add(size());
    packer.add(width, WrittenPositions.WIDTH_BITS);
    writeRepeats(first, postings, count - postings);
    numbers.write(gaps, from, count, width, packer);
    packer.finish();
    if (packer.size() >= EXTENT_BYTES) {
      drain();
    }
  }

  private void writeRepeats(int first, int postings, int repeats) {
    int width = 0;
    while (postings + (repeats >> width) > WrittenPositions.MAX_REPEAT_HIGHS) {
      width++;
    }
    int before = starts[first] + 1;
    long highs = 0;
    for (int i = 0; i < postings; i++) {
      highs |= 1L << (((starts[first + i + 1] - before - i) >> width) + i);
    }
    packer.add(width, WrittenPositions.WIDTH_BITS);
    packer.add(highs, BitPacker.widthOf(highs));
    for (int i = 0; i < postings && width > 0; i++) {
      packer.add((starts[first + i + 1] - before - i) & ((1 << width) - 1), width);
    }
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
