package quillstone.store.disk;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;

/**
 * A segment file, or a write buffer at one moment. It shows one version of an id at most, and knows
 * nothing of what has superseded it since. Immutable and thread-safe.
 */
public interface VersionSource {
  /** The searchable form of its documents. Null in a file of tombstones. */
  @Nullable Segment index();

  StoredVersion document(int doc);

  default List<StoredVersion> documents(int[] docs) {
    return Arrays.stream(docs).mapToObj(this::document).toList();
  }

  @Nullable StoredVersion find(VersionKey key);

  /** Starts at this key, or at the first above it. It may leave out documents of later shards. */
  VersionCursor cursor(Listing listing, VersionKey from);
}
