package quillstone.engine.format;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import quillstone.engine.io.BitPacker;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.Positions;

/** Writes {@link MappedPositions}, one term after another. */
final class PositionsWriter {
  private final SectionOutput out;
  private final BitPacker packer;
  private final LongArrayList blockOffsets = new LongArrayList();

  private final int[] repeats = new int[MappedPositions.BLOCK_POSTINGS];
  private int[] positions = new int[0];
  private int postingCount;
  private int positionCount;
  private int maxPosition;

  PositionsWriter(SectionOutput out) {
    this.out = out;
    packer = new BitPacker(out);
  }

  /** Copies the posting that the source has turned to. */
  void add(Positions source, int frequency) throws IOException {
    if (positions.length < positionCount + frequency) {
      positions = ArrayUtil.grow(positions, positionCount + frequency);
    }
    for (int i = 0; i < frequency; i++) {
      positions[positionCount++] = source.at(i);
    }
    maxPosition = Math.max(maxPosition, positions[positionCount - 1]);
    repeats[postingCount] = positionCount - postingCount - 1;
    if (++postingCount == repeats.length) {
      writeBlock();
    }
  }

  void finishTerm() throws IOException {
    if (postingCount > 0) {
      writeBlock();
    }
    long table = out.position();
    for (int i = 0; i < blockOffsets.size(); i++) {
      out.writeInt(Math.toIntExact(table - blockOffsets.get(i)));
    }
    blockOffsets.clear();
  }

  private void writeBlock() throws IOException {
    int repeatWidth = BitPacker.widthOf(repeats[postingCount - 1]);
    int width = BitPacker.widthOf(maxPosition);
    blockOffsets.add(out.position());
    out.writeByte((byte) repeatWidth);
    out.writeByte((byte) width);
    for (int i = 0; i < postingCount; i++) {
      packer.add(repeats[i], repeatWidth);
    }
    for (int i = 0; i < positionCount; i++) {
      packer.add(positions[i], width);
    }
    packer.finish();
    postingCount = 0;
    positionCount = 0;
    maxPosition = 0;
  }
}
