package quillstone.index.disk;

import java.io.IOException;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import quillstone.model.wire.Codec;

/**
 * The table of contents at the end of a segment's file.
 *
 * @param rowTable where the {@link RowTable}'s directory starts
 * @param luceneFiles the files of a Lucene index with one segment, or none if no row is a document
 */
record Contents(int rows, long rowTable, Map<String, Extent> luceneFiles) {
  private static final Codec<Contents> CODEC = Codec.of(Contents.class);

  record Extent(long offset, long length) {}

  void write(IndexOutput out) throws IOException {
    byte[] bytes = CODEC.encode(this);
    out.writeBytes(bytes, bytes.length);
    out.writeInt(bytes.length);
  }

  static Contents read(IndexInput in) throws IOException {
    long end = in.length() - CodecUtil.footerLength() - Integer.BYTES;
    in.seek(end);
    byte[] bytes = new byte[in.readInt()];
    in.seek(end - bytes.length);
    in.readBytes(bytes, 0, bytes.length);
    return CODEC.decode(bytes);
  }
}
