package quillstone.store.disk;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Versions in ascending order of key. Owned by one thread. */
public interface VersionCursor {
  /** Null at the end. */
  @Nullable StoredVersion next();

  default VersionCursor filter(Predicate<StoredVersion> wanted) {
    return () -> {
      StoredVersion version = next();
      while (version != null && !wanted.test(version)) {
        version = next();
      }
      return version;
    };
  }

  /** Ends where this shard's versions do. */
  default VersionCursor within(int shard) {
    return () -> {
      StoredVersion version = next();
      return version == null || version.key().shard() != shard ? null : version;
    };
  }

  default List<StoredVersion> take(int limit) {
    var taken = new ArrayList<StoredVersion>();
    for (StoredVersion version; taken.size() < limit && (version = next()) != null; ) {
      taken.add(version);
    }
    return taken;
  }

  static VersionCursor of(Iterator<StoredVersion> versions) {
    return () -> versions.hasNext() ? versions.next() : null;
  }

  /** The greatest version of each key that any of the cursors has. */
  static VersionCursor greatest(List<VersionCursor> cursors) {
    return new MergedCursor(cursors);
  }
}
