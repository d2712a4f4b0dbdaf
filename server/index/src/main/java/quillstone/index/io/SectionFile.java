package quillstone.index.io;

import static quillstone.index.io.ByteSource.MAX_READ_BYTES;
import static quillstone.index.io.Section.BLOCK_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.ByteSource.Route;
import quillstone.model.runtime.Disk;

/**
 * What a {@link SectionOutput} wrote, as it lies in a file. It keeps the blocks' checksums, and
 * gives out no block that fails its own. Thread-safe.
 */
public final class SectionFile {
  static final int TAIL_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final int MAX_READ_BLOCKS = MAX_READ_BYTES / BLOCK_BYTES;

  private final ByteSource file;
  private final long start;
  private final long dataBytes;
  private final long root;

  /** Null if it is {@link #unchecked}. */
  private final int @Nullable [] sums;

  private SectionFile(
      ByteSource file, long start, long dataBytes, long root, int @Nullable [] sums) {
    this.file = file;
    this.start = start;
    this.dataBytes = dataBytes;
    this.root = root;
    this.sums = sums;
  }

  /** Takes exactly the range that was written, and reads its end. */
  public static SectionFile read(ByteSource file, long start, long end, Route route)
      throws IOException {
    long bytes = end - start;
    long data =
        bytes < TAIL_BYTES ? -1 : bytesAt(file, end - TAIL_BYTES, end, route).get(Section.LONG, 0);
    if (isLengthOfData(data, bytes)) {
      MemorySegment footer = bytesAt(file, start + data, end, route);
      long summed = footer.byteSize() - Integer.BYTES;
      if (checksum(footer.asSlice(0, summed)) == footer.get(Section.INT, summed)) {
        int[] sums = footer.asSlice(0, footer.byteSize() - TAIL_BYTES).toArray(Section.INT);
        long root = footer.get(Section.LONG, summed - Long.BYTES);
        return new SectionFile(file, start, data, root, sums);
      }
    }
    throw new CorruptSectionException("the end of the section is damaged or missing");
  }

  /**
   * The rest of a damaged file, in which nothing is checked and a sector that cannot be read is
   * zeros. Only what has its own sum can be believed.
   */
  public static SectionFile unchecked(ByteSource file, long start) {
    return new SectionFile(file, start, file.size() - start, file.size() - start, null);
  }

  /** Where the section that begins a damaged file ends, or its size if that end is not found. */
  public static long firstEndIn(ByteSource file) {
    for (long from = 0; from + TAIL_BYTES <= file.size(); from += MAX_READ_BYTES - Long.BYTES) {
      MemorySegment part = readable(file, from, (int) Math.min(MAX_READ_BYTES, file.size() - from));
      for (long at = 0; at + Long.BYTES < part.byteSize(); at++) {
        long end = from + at + TAIL_BYTES;
        if (isLengthOfData(part.get(Section.LONG, at), end) && endsAt(file, end)) {
          return end;
        }
      }
    }
    return file.size();
  }

  /** Its blocks' bytes. */
  public long size() {
    return dataBytes;
  }

  /** What was given to {@link SectionOutput#finish}. */
  public long root() {
    return root;
  }

  public int blockCount() {
    return (int) Math.ceilDiv(dataBytes, BLOCK_BYTES);
  }

  /** Reads bytes that have a checksum of their own, through the system's cache. */
  public byte[] readUnverified(long offset, int length) throws IOException {
    ReadWatcher watcher = beginWait(/* likelyCached= */ true);
    try {
      return file.readBytes(start + offset, length, Route.CACHED);
    } finally {
      endWait(watcher);
    }
  }

  /** Checks up to {@link #MAX_READ_BLOCKS} in another opening of its file. */
  void verify(ByteSource reopened, int from, int to, Route route) throws IOException {
    read(reopened, from, to, route, _ -> {});
  }

  /** Lends the action up to {@link #MAX_READ_BLOCKS} sound blocks. */
  void readBlocks(int from, int to, Route route, Consumer<MemorySegment> action)
      throws IOException {
    ReadWatcher watcher = beginWait(/* likelyCached= */ false);
    try {
      read(file, from, to, route, action);
    } finally {
      endWait(watcher);
    }
  }

  /** A read of a range of blocks, which lends them to the action if all are sound. */
  ByteSource.Read toRead(int from, int to, Consumer<MemorySegment> action) {
    return new ByteSource.Read(
        file,
        start + (long) from * BLOCK_BYTES,
        bytesOf(from, to),
        bytes -> {
          if (firstUnsound(from, to, bytes) == to) {
            action.accept(bytes);
          }
        });
  }

  /** See {@link BatchReader#read}. */
  static void readTogether(List<ByteSource.Read> reads) {
    ReadWatcher watcher = beginWait(/* likelyCached= */ false);
    try {
      BatchReader.read(reads);
    } finally {
      endWait(watcher);
    }
  }

  /** Whether these are the bytes of a block. */
  boolean isSound(int block, MemorySegment bytes) {
    return sums == null || checksum(bytes) == sums[block];
  }

  /** How many bytes a range of blocks has. */
  int bytesOf(int from, int to) {
    return (int) (Math.min(dataBytes, (long) to * BLOCK_BYTES) - (long) from * BLOCK_BYTES);
  }

  static int checksum(MemorySegment bytes) {
    var crc = new CRC32C();
    crc.update(bytes.asByteBuffer());
    return (int) crc.getValue();
  }

  private void read(ByteSource from, int first, int end, Route route, Consumer<MemorySegment> then)
      throws IOException {
    long offset = start + (long) first * BLOCK_BYTES;
    if (sums == null) {
      then.accept(readable(from, offset, bytesOf(first, end)));
      return;
    }
    from.read(
        offset,
        bytesOf(first, end),
        route,
        bytes -> {
          long block = firstUnsound(first, end, bytes);
          if (block < end) {
            throw new CorruptSectionException(
                "the block at byte " + block * BLOCK_BYTES + " fails its checksum");
          }
          then.accept(bytes);
        });
  }

  /** The end of the range if there is none. */
  private int firstUnsound(int from, int to, MemorySegment bytes) {
    int block = from;
    while (block < to
        && isSound(block, bytes.asSlice(bytesOf(from, block), bytesOf(block, block + 1)))) {
      block++;
    }
    return block;
  }

  private static ReadWatcher beginWait(boolean likelyCached) {
    ReadWatcher watcher = ReadWatcher.current();
    watcher.begin(likelyCached);
    Lease.pauseAll();
    return watcher;
  }

  private static void endWait(ReadWatcher watcher) {
    watcher.end();
    Lease.resumeAll();
  }

  private static boolean isLengthOfData(long data, long bytes) {
    return data >= 0
        && data + Math.ceilDiv(data, BLOCK_BYTES) * Integer.BYTES + TAIL_BYTES == bytes;
  }

  private static boolean endsAt(ByteSource file, long end) {
    try {
      var _ = read(file, 0, end, Route.CACHED);
      return true;
    } catch (IOException | CorruptSectionException _) {
      return false;
    }
  }

  private static MemorySegment bytesAt(ByteSource file, long from, long to, Route route)
      throws IOException {
    return MemorySegment.ofArray(file.readBytes(from, Math.toIntExact(to - from), route));
  }

  /** The bytes of a range, with zeros for each sector that the disk does not deliver. */
  private static MemorySegment readable(ByteSource file, long offset, int length) {
    try {
      return bytesAt(file, offset, offset + length, Route.CACHED);
    } catch (IOException _) {
      MemorySegment bytes = MemorySegment.ofArray(new byte[length]);
      for (long at = offset, next; at < offset + length; at = next) {
        next = Math.min(offset + length, at - at % Disk.BLOCK_BYTES + Disk.BLOCK_BYTES);
        try {
          bytes.asSlice(at - offset).copyFrom(bytesAt(file, at, next, Route.CACHED));
        } catch (IOException _) {
          // Zeros fail every checksum.
        }
      }
      return bytes;
    }
  }
}
