package quillstone.index.format;

import java.util.Arrays;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;

/**
 * Where a field's positions are. Only phrases read them, so they lie in long extents of their own
 * and share no pages with postings. No term's positions span two extents.
 */
final class PositionExtents {
  /** For each extent, how many bytes of positions come before it. */
  private final long[] starts;

  private final long[] offsets;

  PositionExtents(SectionInput directory) {
    starts = new long[directory.readVInt()];
    offsets = new long[starts.length];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = directory.readVLong();
      offsets[i] = directory.readVLong();
    }
  }

  /** Takes what {@link PositionsWriter#write} returned for a term with so many postings. */
  WrittenPositions open(Section section, long place, int size) {
    int shift = (int) place & ((1 << WrittenPositions.SHIFT_BITS) - 1);
    return new WrittenPositions(
        section, locate(place >>> WrittenPositions.SHIFT_BITS), size, shift);
  }

  /** The offset in the section of the byte with so many bytes of positions before it. */
  private long locate(long position) {
    int found = Arrays.binarySearch(starts, position);
    int extent = found >= 0 ? found : -found - 2;
    return offsets[extent] + position - starts[extent];
  }
}
