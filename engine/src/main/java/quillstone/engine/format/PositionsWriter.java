package quillstone.engine.format;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import quillstone.engine.io.BitPacker;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.Positions;

/** Writes {@link MappedPositions}, one term after another, in {@link PositionExtents}. */
final class PositionsWriter {
  private static final int EXTENT_BYTES = 4 << 20;

  private final SectionOutput out;
  private final BitPacker packer = new BitPacker();
  private final LongArrayList blockStarts = new LongArrayList();

  /** For each extent, its start among the positions and its offset in the section. */
  private final LongArrayList extents = new LongArrayList();

  private long drainedBytes;
  private long drainedUpTo = -1;

  private final int[] repeats = new int[MappedPositions.BLOCK_POSTINGS];

  // Where each posting of the block is read from. Its positions may be too many to copy.
  private final Positions[] sources = new Positions[MappedPositions.BLOCK_POSTINGS];
  private final long[] marks = new long[MappedPositions.BLOCK_POSTINGS];

  private int postingCount;
  private int positionCount;
  private int maxPosition;

  PositionsWriter(SectionOutput out) {
    this.out = out;
  }

  /** Takes the posting that the source has turned to. It may move the source to another. */
  void add(Positions source, int frequency) throws IOException {
    sources[postingCount] = source;
    marks[postingCount] = source.mark();
    positionCount += frequency;
    maxPosition = Math.max(maxPosition, source.at(frequency - 1));
    repeats[postingCount] = positionCount - postingCount - 1;
    if (++postingCount == repeats.length) {
      writeBlock();
    }
  }

  /** Returns {@link TermEntry#positions}. Nothing else may be written during a term. */
  long finishTerm() throws IOException {
    if (postingCount > 0) {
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
    return table;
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

  private void writeBlock() throws IOException {
    int repeatWidth = BitPacker.widthOf(repeats[postingCount - 1]);
    int width = BitPacker.widthOf(maxPosition);
    blockStarts.add(size());
    packer.add(repeatWidth, Byte.SIZE);
    packer.add(width, Byte.SIZE);
    for (int i = 0; i < postingCount; i++) {
      packer.add(repeats[i], repeatWidth);
    }
    for (int i = 0; i < postingCount; i++) {
      sources[i].reset(marks[i]);
      copy(sources[i], repeats[i] - (i == 0 ? 0 : repeats[i - 1]) + 1, width);
    }
    packer.finish();
    postingCount = 0;
    positionCount = 0;
    maxPosition = 0;
  }

  private void copy(Positions source, int frequency, int width) throws IOException {
    for (int i = 0; i < frequency; i++) {
      packer.add(source.at(i), width);
      if (packer.size() >= EXTENT_BYTES) {
        drain();
      }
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
