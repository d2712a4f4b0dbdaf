package quillstone.store.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Version;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.disk.VersionSource;

/**
 * The shards that are held, and the sources of their versions. Immutable.
 *
 * <p>Invariant: an id has at most one live document, and that is its greatest version. Without one,
 * its greatest tombstone is. So a superseded tombstone needs no mask.
 *
 * @param incomplete those of the held shards that have lost a file. They take changes, and answer
 *     no read
 * @param sources files of documents, largest first, then write buffers, then files of tombstones
 */
public record Catalog(ShardSet held, ShardSet incomplete, List<MaskedSource> sources) {
  public static final Catalog EMPTY = new Catalog(ShardSet.EMPTY, List.of());

  private static final Comparator<MaskedSource> ORDER =
      Comparator.comparingInt(
          masked -> !masked.isFile() ? 0 : masked.hasIndex() ? -masked.file().size() : 1);

  /** An id's greatest version, and where it is. */
  public record Located(VersionSource source, StoredVersion stored) {}

  public Catalog(ShardSet held, List<MaskedSource> sources) {
    this(held, ShardSet.EMPTY, sources);
  }

  /** The shards that can be read. */
  public ShardSet whole() {
    return incomplete.isEmpty() ? held : held.minus(incomplete);
  }

  public Catalog withIncomplete(ShardSet shards) {
    return new Catalog(held.union(shards), shards, sources);
  }

  /** Lacks a damaged source, and so has these shards only in part. */
  public Catalog losing(Predicate<MaskedSource> damaged, ShardSet shards) {
    return keeping(damaged.negate()).withIncomplete(incomplete.union(shards));
  }

  public List<MaskedSource> maskedFiles() {
    return sources.stream().filter(MaskedSource::isFile).toList();
  }

  public List<SegmentFile> files() {
    return maskedFiles().stream().map(MaskedSource::file).toList();
  }

  /** Null if the source has left. */
  public @Nullable MaskedSource maskOf(VersionSource source) {
    return sources.stream().filter(each -> each.source().equals(source)).findAny().orElse(null);
  }

  /** Null for an id never written. */
  public @Nullable Located locate(VersionKey key) {
    requireHeld(key.shard());
    Located greatest = null;
    for (MaskedSource masked : sources) {
      StoredVersion found =
          masked.shards().contains(key.shard()) ? masked.source().find(key) : null;
      if (found == null || !masked.shows(found)) {
        continue;
      }
      if (found.isDocument()) {
        return new Located(masked.source(), found);
      }
      if (greatest == null || found.version().isAbove(greatest.stored.version())) {
        greatest = new Located(masked.source(), found);
      }
    }
    return greatest;
  }

  /** {@link Version#NONE} for an id never written. */
  public Version versionOf(VersionKey key) {
    Located located = locate(key);
    return located == null ? Version.NONE : located.stored.version();
  }

  /** The current versions in a listing, from a key to the end of its shard. */
  public VersionCursor cursor(Listing listing, VersionKey from) {
    requireHeld(from.shard());
    VersionCursor greatest =
        VersionCursor.greatest(
            sources.stream()
                .filter(masked -> masked.shards().contains(from.shard()))
                .map(
                    masked ->
                        masked
                            .source()
                            .cursor(listing, from)
                            .within(from.shard())
                            .filter(masked::shows))
                .toList());
    // The version that closed a takedown is not in this listing, so it has not displaced it.
    return listing == Listing.OPEN_TAKEDOWNS
        ? greatest.filter(open -> versionOf(open.key()).equals(open.version()))
        : greatest;
  }

  /** Also holds these shards, and has these sources. */
  public Catalog with(ShardSet shards, List<MaskedSource> added) {
    return new Catalog(
        held.union(shards),
        incomplete,
        Stream.concat(sources.stream(), added.stream()).sorted(ORDER).toList());
  }

  /** A file that has nothing of any other shard leaves at once. A buffer waits for its flush. */
  public Catalog without(ShardSet dropped, long nowMillis) {
    return new Catalog(
        held.minus(dropped),
        incomplete.minus(dropped),
        sources.stream()
            .map(masked -> masked.without(dropped, nowMillis))
            .filter(masked -> !masked.isFile() || !masked.shards().isEmpty())
            .toList());
  }

  public Catalog keeping(Predicate<MaskedSource> wanted) {
    return new Catalog(held, incomplete, sources.stream().filter(wanted).toList());
  }

  Catalog edited(VersionSource source, UnaryOperator<MaskedSource> edit) {
    var copy = new ArrayList<>(sources);
    copy.replaceAll(masked -> masked.source().equals(source) ? edit.apply(masked) : masked);
    return new Catalog(held, incomplete, copy);
  }

  private void requireHeld(int shard) {
    if (!held.contains(shard)) {
      throw new NotHeldException(shard);
    }
  }
}
