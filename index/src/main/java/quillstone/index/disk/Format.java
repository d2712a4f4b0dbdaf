package quillstone.index.disk;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/** The frame of every file: a name and a version in front, and a CRC-32 of it all behind. */
enum Format {
  SEGMENT("QuillstoneSegment", 1),
  ROWS("QuillstoneRows", 2),
  MANIFEST("QuillstoneManifest", 1);

  private final String magic;
  private final int version;

  Format(String magic, int version) {
    this.magic = magic;
    this.version = version;
  }

  void writeHeader(IndexOutput out) throws IOException {
    CodecUtil.writeHeader(out, magic, version);
  }

  /**
   * Reads the header of a file whose checksum has been verified. Only then does an unknown version
   * mean another release's file, which must be left alone, and not damage.
   */
  void readHeader(IndexInput in) throws IOException {
    if (CodecUtil.readBEInt(in) != CodecUtil.CODEC_MAGIC || !in.readString().equals(magic)) {
      throw new CorruptIndexException("this is not a " + magic, in);
    }
    int found = CodecUtil.readBEInt(in);
    if (found != version) {
      throw new IOException(
          "%s has format version %d, and this release reads only version %d"
              .formatted(in, found, version));
    }
  }
}
