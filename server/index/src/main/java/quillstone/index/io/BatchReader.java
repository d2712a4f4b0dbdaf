package quillstone.index.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.ByteSource.Read;
import quillstone.model.runtime.Disk;

/**
 * Gives a disk several direct reads at once, by Linux's asynchronous calls, and waits for them all.
 * That takes one wait and little more processor time than one read. Owned by one thread at a time.
 */
final class BatchReader {
  static final int MAX_READS = 32;

  /** In all its reads. */
  static final int MAX_BLOCKS = 48;

  private static final int SECTOR_BYTES = Disk.BLOCK_BYTES;
  private static final int BUFFER_BYTES =
      MAX_BLOCKS * Section.BLOCK_BYTES + MAX_READS * SECTOR_BYTES;

  /** The numbers of the calls, and the flag of a direct opening. */
  private record Kernel(long setUp, long submit, long getEvents, int direct) {}

  private static final @Nullable Kernel KERNEL =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> new Kernel(206, 209, 208, 0x4000);
        case "Linux aarch64" -> new Kernel(0, 2, 4, 0x10000);
        default -> null;
      };

  private static final MethodHandle SYSCALL =
      Libc.find(
          "syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

  // The layouts of the kernel's struct iocb and struct io_event.
  private static final int REQUEST_BYTES = 64;
  private static final int DESCRIPTOR_AT = 20;
  private static final int BUFFER_AT = 24;
  private static final int LENGTH_AT = 32;
  private static final int OFFSET_AT = 40;
  private static final int EVENT_BYTES = 32;
  private static final int RESULT_AT = 16;

  /** The latest is used first, so that most of the others' buffers never take memory. */
  private static final Deque<BatchReader> IDLE = new ConcurrentLinkedDeque<>();

  private final Kernel kernel;
  private final long context;
  private final MemorySegment buffer;
  private final MemorySegment requests;
  private final MemorySegment pointers;
  private final MemorySegment events;

  private BatchReader(Kernel kernel, long context) {
    this.kernel = kernel;
    this.context = context;
    Arena arena = Arena.global();
    buffer = new AnonymousPages().reserve(BUFFER_BYTES, arena);
    requests = arena.allocate(MAX_READS * REQUEST_BYTES, Long.BYTES);
    pointers = arena.allocate(JAVA_LONG, MAX_READS);
    events = arena.allocate(MAX_READS * EVENT_BYTES, Long.BYTES);
  }

  /** A descriptor for {@link #read}, or a negative number. */
  static int open(Path file) {
    return KERNEL == null ? -1 : Libc.open(file, KERNEL.direct);
  }

  /** It may leave out any, and reports no failure, so each must be made again if it is needed. */
  static void read(List<Read> reads) {
    BatchReader reader = IDLE.poll();
    reader = reader == null ? create() : reader;
    if (reader != null) {
      try {
        reader.deliver(reads, reader.submit(reads));
      } finally {
        // Erased text could stay in it for good.
        reader
            .buffer
            .asSlice(0, reads.stream().mapToLong(BatchReader::lengthOf).sum())
            .fill((byte) 0);
        IDLE.push(reader);
      }
    }
  }

  private static @Nullable BatchReader create() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment context = arena.allocate(JAVA_LONG);
      return KERNEL == null || call(KERNEL.setUp, MAX_READS, context.address(), 0, 0) != 0
          ? null
          : new BatchReader(KERNEL, context.get(JAVA_LONG, 0));
    }
  }

  /** Returns how many have begun. */
  private long submit(List<Read> reads) {
    int count = 0;
    long into = buffer.address();
    for (int i = 0; i < reads.size(); i++) {
      Read read = reads.get(i);
      int descriptor = read.source().beginDirectReads();
      if (descriptor >= 0) {
        MemorySegment request = requests.asSlice((long) i * REQUEST_BYTES, REQUEST_BYTES);
        request.set(JAVA_LONG, 0, i);
        request.set(JAVA_INT, DESCRIPTOR_AT, descriptor);
        request.set(JAVA_LONG, BUFFER_AT, into);
        request.set(JAVA_LONG, LENGTH_AT, lengthOf(read));
        request.set(JAVA_LONG, OFFSET_AT, read.offset() & -SECTOR_BYTES);
        pointers.setAtIndex(JAVA_LONG, count++, request.address());
        into += lengthOf(read);
      }
    }
    return call(kernel.submit, context, count, pointers.address(), 0);
  }

  private void deliver(List<Read> reads, long begun) {
    // The disk writes to the buffer until each read has ended, so a signal only repeats the wait.
    for (long ended = 0; ended < begun; ) {
      long left = begun - ended;
      long into = events.address() + ended * EVENT_BYTES;
      ended += Math.max(0, call(kernel.getEvents, context, left, left, into));
    }
    for (long event = 0; event < begun; event++) {
      long index = events.get(JAVA_LONG, event * EVENT_BYTES);
      Read read = reads.get((int) index);
      long skipped = read.offset() % SECTOR_BYTES;
      if (events.get(JAVA_LONG, event * EVENT_BYTES + RESULT_AT) >= skipped + read.bytes()) {
        long at = requests.get(JAVA_LONG, index * REQUEST_BYTES + BUFFER_AT) - buffer.address();
        read.action().accept(buffer.asSlice(at + skipped, read.bytes()));
      }
    }
  }

  /** In whole sectors. */
  private static long lengthOf(Read read) {
    return Math.ceilDiv(read.offset() % SECTOR_BYTES + read.bytes(), SECTOR_BYTES) * SECTOR_BYTES;
  }

  private static long call(long number, long a, long b, long c, long d) {
    return Libc.call(() -> (long) SYSCALL.invokeExact(number, a, b, c, d, 0L));
  }
}
