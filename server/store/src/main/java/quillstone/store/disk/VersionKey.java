package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;

/** A shard and an id in UTF-8. Segments are sorted by these. */
public record VersionKey(int shard, byte[] id) implements Comparable<VersionKey> {
  public static VersionKey of(Key key) {
    return new VersionKey(key.shard(), key.id().getBytes(UTF_8));
  }

  public Key toKey() {
    return new Key(shard, new String(id, UTF_8));
  }

  /** The least key above this one. */
  public VersionKey successor() {
    return new VersionKey(shard, Arrays.copyOf(id, id.length + 1));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionKey key && shard == key.shard && Arrays.equals(id, key.id);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(id);
  }

  @Override
  public int compareTo(VersionKey other) {
    return shard != other.shard
        ? Integer.compare(shard, other.shard)
        : Arrays.compareUnsigned(id, other.id);
  }
}
