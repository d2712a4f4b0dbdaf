package quillstone.index.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux's memory that has no file behind it. A kernel that lacks some advice only runs slower. */
public final class AnonymousPages implements Pages {
  private static final int READ_WRITE = 3;
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;

  private static final int DONT_NEED = 4;
  private static final int HUGE = 14;
  private static final int NOT_HUGE = 15;
  private static final int COLD = 20;
  private static final int POPULATE_WRITE = 23;
  private static final int COLLAPSE = 25;

  private static final MethodHandle MMAP =
      Libc.find("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = Libc.find("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      Libc.find("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle PAGE_SIZE = Libc.find("getpagesize", JAVA_INT);
  private static final long PAGE_BYTES = Libc.call(() -> (int) PAGE_SIZE.invokeExact());

  @Override
  @SuppressWarnings("restricted")
  public MemorySegment reserve(long bytes, Arena arena) {
    long all = bytes + HUGE_BYTES;
    long start =
        Libc.call(
            () ->
                (long) MMAP.invokeExact(0L, all, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L));
    if (start == -1) {
      throw new IllegalStateException(
          "the system has no room for " + bytes + " bytes of addresses");
    }
    // A system that gives huge pages unasked would take 2 MB for each block.
    advise(start, all, NOT_HUGE);
    return MemorySegment.ofAddress(Math.ceilDiv(start, HUGE_BYTES) * HUGE_BYTES)
        .reinterpret(bytes, arena, _ -> Libc.call(() -> (int) MUNMAP.invokeExact(start, all)));
  }

  /** One call costs less than a fault for each page, and a wait in it holds up no collection. */
  @Override
  public void take(MemorySegment range) {
    adviseWithin(range, POPULATE_WRITE);
  }

  @Override
  public void release(MemorySegment range) {
    adviseWithin(range, DONT_NEED);
  }

  @Override
  public void preferHuge(MemorySegment range, boolean huge) {
    adviseWithin(range, huge ? HUGE : NOT_HUGE);
  }

  @Override
  public void join(MemorySegment stretch) {
    adviseWithin(stretch, COLLAPSE);
  }

  /** To treat one part of a huge page as cold, the kernel has to split it. */
  @Override
  public void split(MemorySegment range) {
    advise(range.address(), PAGE_BYTES, COLD);
  }

  /** A page may be larger than a block, and the kernel would round outwards. */
  private static void adviseWithin(MemorySegment range, int advice) {
    long from = Math.ceilDiv(range.address(), PAGE_BYTES) * PAGE_BYTES;
    long to = (range.address() + range.byteSize()) & -PAGE_BYTES;
    if (from < to) {
      advise(from, to - from, advice);
    }
  }

  private static void advise(long address, long bytes, int advice) {
    var _ = Libc.call(() -> (int) MADVISE.invokeExact(address, bytes, advice));
  }
}
