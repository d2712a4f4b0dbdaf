package quillstone.index.format;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.HeapShare;

/**
 * Bounds the {@link WrittenField}s that all segments keep in the heap, since a node may have
 * thousands of segments with a thousand fields each. The one that was opened first is let go, and
 * is opened again when it is next needed. So a search records no use. Thread-safe.
 */
final class OpenFields {
  private static final int BYTES_PER_FIELD = 2048;
  private static final long MOST = HeapShare.OPEN_FIELDS.bytes() / BYTES_PER_FIELD;

  private record Slot(WeakReference<@Nullable WrittenField[]> fields, int number) {}

  private static final ArrayDeque<Slot> FILLED = new ArrayDeque<>();

  private OpenFields() {}

  /** Puts a field in its segment's array for a while. It is immutable, so readers need no lock. */
  static synchronized void keep(@Nullable WrittenField[] fields, int number, WrittenField field) {
    fields[number] = field;
    FILLED.add(new Slot(new WeakReference<>(fields), number));
    if (FILLED.size() > MOST) {
      Slot oldest = FILLED.remove();
      @Nullable WrittenField[] theirs = oldest.fields.get();
      if (theirs != null) {
        theirs[oldest.number] = null;
      }
    }
  }
}
