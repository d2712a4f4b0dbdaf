package quillstone.index.io;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;

/**
 * Writes a {@link Section}: the data, some padding, a CRC-32C of each block of those, the length of
 * the data and padding, the root, and a CRC-32C of what follows the padding.
 */
public final class SectionOutput extends DataOutput {
  private static final int BUFFER_BYTES = 8 * Section.BLOCK_BYTES;

  private final OutputStream out;
  private final IntArrayList checksums = new IntArrayList();

  /** It has room for one number past its end. */
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];

  private int buffered;
  private long flushed;

  public SectionOutput(OutputStream out) {
    this.out = out;
  }

  /** The offset in the section of the next byte. */
  public long position() {
    return flushed + buffered;
  }

  @Override
  public void writeByte(byte value) throws IOException {
    buffer[buffered] = value;
    advance(1);
  }

  @Override
  public void writeInt(int value) throws IOException {
    BitUtil.VH_LE_INT.set(buffer, buffered, value);
    advance(Integer.BYTES);
  }

  @Override
  public void writeLong(long value) throws IOException {
    BitUtil.VH_LE_LONG.set(buffer, buffered, value);
    advance(Long.BYTES);
  }

  @Override
  public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int piece = Math.min(length - done, BUFFER_BYTES - buffered);
      System.arraycopy(bytes, offset + done, buffer, buffered, piece);
      advance(piece);
      done += piece;
    }
  }

  /**
   * Ends the section, and leaves the stream open.
   *
   * @param root a number for the reader to start from, such as the offset of a directory
   */
  public void finish(long root) throws IOException {
    writeBytes(new byte[Section.PADDING_BYTES], Section.PADDING_BYTES);
    flush(buffered);
    var footer = ByteBuffer.allocate(checksums.size() * Integer.BYTES + SectionFile.TAIL_BYTES);
    footer.order(ByteOrder.LITTLE_ENDIAN);
    for (int checksum : checksums.toArray()) {
      footer.putInt(checksum);
    }
    footer.putLong(flushed).putLong(root);
    out.write(footer.putInt(checksum(footer.array(), 0, footer.position())).array());
  }

  private void advance(int bytes) throws IOException {
    buffered += bytes;
    if (buffered >= BUFFER_BYTES) {
      flush(BUFFER_BYTES);
    }
  }

  private void flush(int bytes) throws IOException {
    for (int at = 0; at < bytes; at += Section.BLOCK_BYTES) {
      checksums.add(checksum(buffer, at, Math.min(Section.BLOCK_BYTES, bytes - at)));
    }
    out.write(buffer, 0, bytes);
    buffered -= bytes;
    flushed += bytes;
    System.arraycopy(buffer, bytes, buffer, 0, buffered);
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
