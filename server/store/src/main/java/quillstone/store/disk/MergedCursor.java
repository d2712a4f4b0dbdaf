package quillstone.store.disk;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** See {@link VersionCursor#greatest}. */
final class MergedCursor implements VersionCursor {
  private record Front(StoredVersion first, VersionCursor rest) implements Comparable<Front> {
    @Override
    public int compareTo(Front other) {
      int order = first.key().compareTo(other.first.key());
      return order != 0 ? order : other.first.version().compareTo(first.version());
    }
  }

  private final PriorityQueue<Front> fronts = new PriorityQueue<>();

  MergedCursor(List<VersionCursor> cursors) {
    cursors.forEach(this::advance);
  }

  @Override
  public @Nullable StoredVersion next() {
    if (fronts.isEmpty()) {
      return null;
    }
    StoredVersion greatest = fronts.element().first;
    while (!fronts.isEmpty() && fronts.element().first.key().compareTo(greatest.key()) == 0) {
      advance(fronts.remove().rest);
    }
    return greatest;
  }

  private void advance(VersionCursor cursor) {
    StoredVersion next = cursor.next();
    if (next != null) {
      fronts.add(new Front(next, cursor));
    }
  }
}
