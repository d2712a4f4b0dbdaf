package quillstone.index.disk;

import static com.carrotsearch.hppc.BitMixer.mix64;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/**
 * What is kept of one version apart from its id, its body and its terms. It is never compressed.
 *
 * @param live whether it is a document, rather than a deletion record
 * @param lengths a document's number of terms in each field of the mapping
 * @param summary see {@link Summary}
 */
public record Row(Version version, boolean live, int[] lengths, byte[] summary) {
  /** Where the summary starts in a {@link #caption}. */
  public static final int CAPTION_SUMMARY = 2 * Long.BYTES;

  private static final int LIVE = 1;
  private static final int TAKEN_DOWN = 2;

  public static Row deletion(Version version) {
    return new Row(version, false, new int[0], new byte[0]);
  }

  /**
   * Tells this version from every other, of any id or cluster, as surely as the 64 random bits of
   * its stamp do.
   */
  public long fingerprint() {
    Stamp stamp = version.stamp();
    return mix64(mix64(mix64(version.external()) + stamp.view()) + stamp.clock()) + stamp.unique();
  }

  /**
   * All that most hits need of a document: its version's number and fingerprint, and its summary.
   */
  public byte[] caption() {
    return ByteBuffer.allocate(CAPTION_SUMMARY + summary.length)
        .putLong(version.number())
        .putLong(fingerprint())
        .put(summary)
        .array();
  }

  public static long versionNumberIn(byte[] caption) {
    return ByteBuffer.wrap(caption).getLong();
  }

  static long fingerprintIn(byte[] caption) {
    return ByteBuffer.wrap(caption).getLong(Long.BYTES);
  }

  void write(DataOutput out) throws IOException {
    out.writeVInt((live ? LIVE : 0) | (version.takenDown() ? TAKEN_DOWN : 0));
    out.writeZLong(version.external());
    out.writeZLong(version.stamp().view());
    out.writeZLong(version.stamp().clock());
    out.writeZLong(version.stamp().unique());
    out.writeVInt(lengths.length);
    for (int length : lengths) {
      out.writeVInt(length);
    }
    out.writeVInt(summary.length);
    out.writeBytes(summary, summary.length);
  }

  static Row read(DataInput in) throws IOException {
    int flags = in.readVInt();
    var version =
        new Version(
            (flags & TAKEN_DOWN) != 0,
            in.readZLong(),
            new Stamp(in.readZLong(), in.readZLong(), in.readZLong()));
    int[] lengths = new int[in.readVInt()];
    for (int field = 0; field < lengths.length; field++) {
      lengths[field] = in.readVInt();
    }
    return new Row(version, (flags & LIVE) != 0, lengths, readBytes(in));
  }

  /** Reads a length, and that many bytes. */
  static byte[] readBytes(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readVInt()];
    in.readBytes(bytes, 0, bytes.length);
    return bytes;
  }
}
