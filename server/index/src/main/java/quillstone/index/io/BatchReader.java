package quillstone.index.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Disk;

/**
 * Gives a disk several direct reads at once, by Linux's asynchronous calls, and waits for them all.
 * That takes one wait and little more processor time than one read. Owned by one thread at a time.
 */
final class BatchReader {
  static final int MAX_READS = 32;

  private static final int SECTOR_BYTES = Disk.BLOCK_BYTES;
  private static final int SLOT_BYTES = Section.BLOCK_BYTES + SECTOR_BYTES;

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

  /** There are never more than the threads that have read at once. */
  private static final Queue<BatchReader> IDLE = new ConcurrentLinkedQueue<>();

  private final Kernel kernel;
  private final long context;
  private final MemorySegment slots;
  private final MemorySegment requests;
  private final MemorySegment pointers;
  private final MemorySegment events;

  private BatchReader(Kernel kernel, long context) {
    this.kernel = kernel;
    this.context = context;
    Arena arena = Arena.global();
    slots = arena.allocate(MAX_READS * SLOT_BYTES, SECTOR_BYTES);
    requests = arena.allocate(MAX_READS * REQUEST_BYTES, Long.BYTES);
    pointers = arena.allocate(JAVA_LONG, MAX_READS);
    events = arena.allocate(MAX_READS * EVENT_BYTES, Long.BYTES);
  }

  /** A descriptor for {@link #read}, or a negative number. */
  static int open(Path file) {
    return KERNEL == null ? -1 : Libc.open(file, KERNEL.direct);
  }

  /** See {@link ByteSource#readBlocks}. */
  static void read(int descriptor, long[] offsets, ByteSource.BlockConsumer action) {
    BatchReader reader = IDLE.poll();
    reader = reader == null ? create() : reader;
    if (reader != null) {
      try {
        reader.readAll(descriptor, offsets, action);
      } finally {
        reader.slots.asSlice(0, (long) offsets.length * SLOT_BYTES).fill((byte) 0);
        IDLE.add(reader);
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

  private void readAll(int descriptor, long[] offsets, ByteSource.BlockConsumer action) {
    for (int i = 0; i < offsets.length; i++) {
      long skipped = offsets[i] % SECTOR_BYTES;
      MemorySegment request = requests.asSlice((long) i * REQUEST_BYTES, REQUEST_BYTES);
      request.set(JAVA_LONG, 0, i);
      request.set(JAVA_INT, DESCRIPTOR_AT, descriptor);
      request.set(JAVA_LONG, BUFFER_AT, slots.address() + (long) i * SLOT_BYTES);
      request.set(JAVA_LONG, LENGTH_AT, skipped == 0 ? Section.BLOCK_BYTES : SLOT_BYTES);
      request.set(JAVA_LONG, OFFSET_AT, offsets[i] - skipped);
      pointers.setAtIndex(JAVA_LONG, i, request.address());
    }
    long begun = call(kernel.submit, context, offsets.length, pointers.address(), 0);
    // The disk writes to the slots until each read has ended, so a signal only repeats the wait.
    for (long ended = 0; ended < begun; ) {
      long left = begun - ended;
      long into = events.address() + ended * EVENT_BYTES;
      ended += Math.max(0, call(kernel.getEvents, context, left, left, into));
    }
    for (long event = 0; event < begun; event++) {
      int i = (int) events.get(JAVA_LONG, event * EVENT_BYTES);
      long skipped = offsets[i] % SECTOR_BYTES;
      long bytes = events.get(JAVA_LONG, event * EVENT_BYTES + RESULT_AT) - skipped;
      if (bytes >= Section.BLOCK_BYTES) {
        action.accept(i, slots.asSlice((long) i * SLOT_BYTES + skipped, Section.BLOCK_BYTES));
      }
    }
  }

  private static long call(long number, long a, long b, long c, long d) {
    return Libc.call(() -> (long) SYSCALL.invokeExact(number, a, b, c, d, 0L));
  }
}
