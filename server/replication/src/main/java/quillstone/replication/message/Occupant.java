package quillstone.replication.message;

import org.jspecify.annotations.Nullable;
import quillstone.model.document.Head;

/** Whether an id has a document, and under which routing. Most writes leave that as it is. */
public record Occupant(boolean live, @Nullable String routing) {
  private static final Occupant NONE = new Occupant(false, null);
  private static final Occupant UNROUTED = new Occupant(true, null);

  public static Occupant of(boolean live, @Nullable String routing) {
    if (!live) {
      return NONE;
    }
    return routing == null ? UNROUTED : new Occupant(true, routing);
  }

  public static Occupant of(Head head) {
    return of(head.live(), head.version().routing());
  }
}
