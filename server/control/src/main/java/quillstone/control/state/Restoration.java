package quillstone.control.state;

import org.jspecify.annotations.Nullable;

/**
 * Where one collection stands with its restore. It is running from its creation or never, so an old
 * copy can be wrong only by saying that it still runs.
 *
 * @param restore null unless one has begun. It stays after its end, to say where the data is from
 */
public record Restoration(boolean running, @Nullable Restore restore) {
  static final Restoration NONE = new Restoration(false, null);

  /** Whether it has yet to write takedowns that were made before the collection existed. */
  public boolean mayLackTakedowns() {
    return running && (restore == null || !restore.takedownsInPlace());
  }
}
