package quillstone.index.format;

import org.jspecify.annotations.Nullable;

/** How often a new segment is to have each of the numbers in its sources' columns. */
public interface NumberCopies {
  NumberCopies ONE_EACH = (_, _) -> null;

  /** A count for each index of one source's column, or null if all are 1. */
  int @Nullable [] of(int source, int field);
}
