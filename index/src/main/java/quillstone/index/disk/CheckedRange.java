package quillstone.index.disk;

import java.io.EOFException;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexInput;

/**
 * A part of a mapped file whose every read is checked against what it held when it was opened. A
 * page may leave memory and come back from the disk changed, long before the scrubber gets to it.
 * Thread-safe.
 */
final class CheckedRange {
  /** A read copies and sums one such block. The sums take a 64th of the range's size in heap. */
  private static final int BLOCK_BYTES = 256;

  private final IndexInput file;
  private final long start;
  private final long end;
  private final int[] sums;

  /** The file must just have been written or verified. */
  CheckedRange(IndexInput file, long start, long end) throws IOException {
    this.file = file;
    this.start = start;
    this.end = end;
    sums = new int[Math.toIntExact(Math.ceilDiv(end - start, BLOCK_BYTES))];
    var reader = new Reader(start);
    for (int block = 0; block < sums.length; block++) {
      sums[block] = reader.load(block);
    }
  }

  /** Positions are those in the file. */
  Reader at(long position) {
    return new Reader(position);
  }

  /** Throws {@link CorruptIndexException} before it gives a changed byte. Owned by one thread. */
  final class Reader extends DataInput {
    private final IndexInput in = file.clone();
    private final byte[] bytes = new byte[BLOCK_BYTES];
    private long position;
    private long loadedFrom;
    private long loadedTo;

    private Reader(long position) {
      this.position = position;
    }

    void seek(long position) {
      this.position = position;
    }

    @Override
    public byte readByte() throws IOException {
      int at = advance(1);
      return bytes[at];
    }

    @Override
    public void readBytes(byte[] into, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int at = advance(length - done);
        int count = (int) (position - loadedFrom) - at;
        System.arraycopy(bytes, at, into, offset + done, count);
        done += count;
      }
    }

    @Override
    public void skipBytes(long count) {
      position += count;
    }

    /** Moves on by so many bytes, or to the end of their block, and returns where they start. */
    private int advance(int count) throws IOException {
      if (position < loadedFrom || position >= loadedTo) {
        loadChecked();
      }
      int at = (int) (position - loadedFrom);
      position = Math.min(position + count, loadedTo);
      return at;
    }

    private void loadChecked() throws IOException {
      if (position < start || position >= end) {
        throw new EOFException("byte " + position + " is outside the checked part of " + file);
      }
      int block = (int) ((position - start) / BLOCK_BYTES);
      if (load(block) != sums[block]) {
        loadedTo = loadedFrom;
        throw new CorruptIndexException("it has changed near byte " + position, file);
      }
    }

    /** Returns the block's sum. */
    private int load(int block) throws IOException {
      long from = start + (long) block * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, end - from);
      in.seek(from);
      in.readBytes(bytes, 0, length);
      loadedFrom = from;
      loadedTo = from + length;
      var sum = new CRC32C();
      sum.update(bytes, 0, length);
      return (int) sum.getValue();
    }
  }
}
