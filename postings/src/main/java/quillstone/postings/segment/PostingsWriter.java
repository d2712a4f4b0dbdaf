package quillstone.postings.segment;

import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;

/**
 * Turns a segment's postings, less those of dead documents, into blocks that compress well.
 *
 * <p>An outline comes first: each field's totals and reference length, and each key's count and
 * kind. Then each key's greatest impact, a block for each dense term, and the lists. There an entry
 * has the distance from the last document in place of its own, and a run of whole lists is four
 * blocks, one for each byte of its entries.
 */
public final class PostingsWriter {
  private static final int RUN_ENTRIES = 1 << 16;

  private final PackedSegment segment;
  private final PackedTerms terms;
  private final FixedBitSet dead;

  /** For each key, how many live documents have it. */
  private final int[] counts;

  public PostingsWriter(PackedSegment segment, FixedBitSet dead) {
    this.segment = segment;
    this.dead = dead;
    terms = segment.terms();
    counts = new int[terms.keyCount()];
    for (int key = 0; key < counts.length; key++) {
      counts[key] = terms.postings(key).countExcept(dead);
    }
  }

  /** Whether any live document holds the term. */
  public boolean isUsed(int term) {
    return counts[term] > 0;
  }

  public void write(IOConsumer<byte[]> blocks) throws IOException {
    writeOutline(blocks);
    for (int key = 0; key < counts.length; key++) {
      if (isDense(key)) {
        byte[] impacts = terms.dense(key);
        for (int document = 0; document < impacts.length; document++) {
          impacts[document] = dead.get(document) ? 0 : impacts[document];
        }
        blocks.accept(impacts);
      }
    }
    writeLists(blocks);
  }

  private boolean isDense(int key) {
    return counts[key] > 0 && terms.isDense(key);
  }

  private void writeOutline(IOConsumer<byte[]> blocks) throws IOException {
    var outline = new ByteBuffersDataOutput();
    Totals totals = segment.totals();
    for (int field = 0; field < totals.tokens().length; field++) {
      outline.writeLong(totals.documents()[field]);
      outline.writeLong(totals.tokens()[field]);
      outline.writeInt(Float.floatToIntBits(segment.impacts(field).referenceLength()));
    }
    byte[] maxImpacts = new byte[counts.length];
    for (int key = 0; key < counts.length; key++) {
      outline.writeVInt(counts[key] << 1 | (isDense(key) ? 1 : 0));
      maxImpacts[key] = (byte) (counts[key] == 0 ? 0 : terms.postings(key).maxImpact());
    }
    blocks.accept(outline.toArrayCopy());
    blocks.accept(maxImpacts);
  }

  private void writeLists(IOConsumer<byte[]> blocks) throws IOException {
    int shift = Entries.documentShift(segment.size());
    int[] run = new int[RUN_ENTRIES + segment.size()];
    int size = 0;
    for (int key = 0; key < counts.length; key++) {
      if (counts[key] > 0 && !isDense(key)) {
        int end = terms.copyList(key, run, size);
        for (int i = size, last = 0; i < end; i++) {
          int entry = run[i];
          if (!dead.get(entry >>> shift)) {
            run[size++] = entry - last;
            last = entry & -1 << shift;
          }
        }
      }
      if (size >= RUN_ENTRIES || (size > 0 && key == counts.length - 1)) {
        writeRun(run, size, blocks);
        size = 0;
      }
    }
  }

  private static void writeRun(int[] run, int size, IOConsumer<byte[]> blocks) throws IOException {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      byte[] bytes = new byte[size];
      for (int i = 0; i < size; i++) {
        bytes[i] = (byte) (run[i] >> shift);
      }
      blocks.accept(bytes);
    }
  }
}
