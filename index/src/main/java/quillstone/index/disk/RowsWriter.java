package quillstone.index.disk;

import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Archive;
import quillstone.postings.LiveRows;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.PostingsWriter;

/**
 * Writes one {@link RowsFile}. Documents and terms keep their numbers, but a dead document, and a
 * term that only dead ones hold, are blank.
 */
record RowsWriter(LiveRows rows, IndexOutput out) {
  private static final int BLOCK_BYTES = 64 << 10;

  void write(Archive archive, boolean withPostings) throws IOException {
    var postings = new PostingsWriter(rows.segment(), rows.dead());
    Format.ROWS.writeHeader(out);
    writeBytes(RowsFile.ARCHIVE.encode(archive));
    out.writeVInt(rows.segment().size());
    out.writeVLong(rows.segment().rowBytes());
    out.writeByte((byte) (withPostings ? 1 : 0));
    writeTerms(rows.segment(), postings::isUsed);
    writeDocuments(rows.segment());
    if (withPostings) {
      postings.write(block -> writeBytes(Bodies.pack(block)));
    }
    CodecUtil.writeFooter(out);
  }

  private void writeTerms(PackedSegment segment, IntPredicate isUsed) throws IOException {
    out.writeVInt(segment.termCount());
    var block = ByteBuffersDataOutput.newResettableInstance();
    var text = new BytesRef();
    for (int term = 0; term < segment.termCount(); term++) {
      text.length = 0;
      block.writeVInt(isUsed.test(term) ? segment.readTerm(term, text) : 0);
      block.writeVInt(text.length);
      block.writeBytes(text.bytes, text.offset, text.length);
      if (block.size() >= BLOCK_BYTES || term == segment.termCount() - 1) {
        flush(block);
      }
    }
  }

  private void writeDocuments(PackedSegment segment) throws IOException {
    var names = ByteBuffersDataOutput.newResettableInstance();
    var high = ByteBuffersDataOutput.newResettableInstance();
    var low = ByteBuffersDataOutput.newResettableInstance();
    var cursor = new quillstone.postings.row.Row();
    for (int document = 0; document < segment.size(); document++) {
      if (rows.dead().get(document)) {
        names.writeZInt(RowsFile.BLANK);
      } else {
        Label label = segment.label(document);
        names.writeZInt(segment.read(document, cursor).size());
        names.writeVInt(label.shard());
        names.writeString(label.id());
        names.writeLong(Row.fingerprintIn(label.payload()));
        high.writeBytes(cursor.bytes(Byte.SIZE));
        low.writeBytes(cursor.bytes(0));
      }
      if (low.size() >= BLOCK_BYTES || document == segment.size() - 1) {
        flush(names);
        flush(high);
        flush(low);
      }
    }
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
