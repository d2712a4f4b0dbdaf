package quillstone.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory that is taken from the system and given back piece by piece, at addresses that stay. */
public interface Pages {
  long HUGE_BYTES = 2 << 20;

  /** Addresses from the start of a huge page on. They take no memory, and go with the arena. */
  MemorySegment reserve(long bytes, Arena arena);

  /** Takes the memory for a range that is about to be written. */
  default void take(MemorySegment range) {}

  /** Gives back the memory of a range, which may then read as anything. */
  void release(MemorySegment range);

  /** Says whether memory that is taken in a range from now on should come in huge pages. */
  default void preferHuge(MemorySegment range, boolean huge) {}

  /** Makes one huge page of an aligned stretch. */
  default void join(MemorySegment stretch) {}

  /** Lets the parts of the huge page at the start of a range be given back one by one. */
  default void split(MemorySegment range) {}
}
