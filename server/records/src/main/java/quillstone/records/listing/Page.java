package quillstone.records.listing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;

/**
 * Part of a listing.
 *
 * @param next the listing goes on after this key, whose id is empty at the start of a shard. Null
 *     at the end.
 * @param known the page's other ids, whose versions the reader has
 */
public record Page(List<Change> changes, @Nullable Key next, List<Head> known) {
  public Page(List<Change> changes, @Nullable Key next) {
    this(changes, next, List.of());
  }

  /** About what a change takes in an answer, apart from its body. */
  private static final int FRAME_BYTES = 64;

  /** A key as clients give it back. */
  public static String cursor(Key key) {
    return key.shard() + ":" + key.id();
  }

  public long bytes() {
    return changes.stream().mapToLong(change -> FRAME_BYTES + change.body().length).sum();
  }
}
