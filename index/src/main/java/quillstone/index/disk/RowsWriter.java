package quillstone.index.disk;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Archive;
import quillstone.postings.LiveRows;
import quillstone.postings.row.RowWriter;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.PackedSegment;

/** Writes one {@link RowsFile}. It has nothing of a dead document, not even a term. */
public final class RowsWriter {
  private static final int BLOCK_BYTES = 64 << 10;

  private final LiveRows rows;
  private final PackedSegment segment;
  private final IndexOutput out;
  private final quillstone.postings.row.Row cursor = new quillstone.postings.row.Row();

  /** For each term, how many live documents' tokens it is, and later its number in the file. */
  private final int[] numbers;

  private RowsWriter(LiveRows rows, IndexOutput out) {
    this.rows = rows;
    this.out = out;
    segment = rows.segment();
    numbers = new int[segment.termCount()];
  }

  public static void write(Archive archive, LiveRows rows, IndexOutput out) throws IOException {
    Format.ROWS.writeHeader(out);
    var writer = new RowsWriter(rows, out);
    writer.writeBytes(RowsFile.ARCHIVE.encode(archive));
    out.writeVInt(rows.count());
    writer.writeTerms();
    writer.writeDocuments();
    CodecUtil.writeFooter(out);
  }

  private void writeTerms() throws IOException {
    for (int document = 0; document < segment.size(); document++) {
      if (rows.isLive(document)) {
        segment.read(document, cursor).countTerms(numbers);
      }
    }
    int count = 0;
    for (int uses : numbers) {
      count += Integer.signum(uses);
    }
    out.writeVInt(count);
    var block = ByteBuffersDataOutput.newResettableInstance();
    var text = new BytesRef();
    for (int term = 0, next = 0; next < count; term++) {
      if (numbers[term] > 0) {
        numbers[term] = next++;
        block.writeVInt(segment.readTerm(term, text));
        block.writeVInt(text.length);
        block.writeBytes(text.bytes, text.offset, text.length);
        if (block.size() >= BLOCK_BYTES || next == count) {
          flush(block);
        }
      }
    }
  }

  private void writeDocuments() throws IOException {
    var names = ByteBuffersDataOutput.newResettableInstance();
    var high = ByteBuffersDataOutput.newResettableInstance();
    var low = ByteBuffersDataOutput.newResettableInstance();
    var writer = new RowWriter();
    for (int document = 0, left = rows.count(); left > 0; document++) {
      if (rows.isLive(document)) {
        writer.renumber(segment.read(document, cursor), term -> numbers[term]);
        short[] row = writer.finish();
        Label label = segment.label(document);
        names.writeVInt(row.length);
        names.writeVInt(label.shard());
        names.writeString(label.id());
        names.writeLong(Row.fingerprintIn(label.payload()));
        high.writeBytes(bytesOf(row, Byte.SIZE));
        low.writeBytes(bytesOf(row, 0));
        if (--left == 0 || low.size() >= BLOCK_BYTES) {
          flush(names);
          flush(high);
          flush(low);
        }
      }
    }
  }

  private static byte[] bytesOf(short[] row, int shift) {
    byte[] bytes = new byte[row.length];
    for (int i = 0; i < row.length; i++) {
      bytes[i] = (byte) (row[i] >> shift);
    }
    return bytes;
  }

  private void flush(ByteBuffersDataOutput block) throws IOException {
    writeBytes(Bodies.pack(block.toArrayCopy()));
    block.reset();
  }

  private void writeBytes(byte[] bytes) throws IOException {
    out.writeVInt(bytes.length);
    out.writeBytes(bytes, bytes.length);
  }
}
