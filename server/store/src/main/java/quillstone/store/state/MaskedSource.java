package quillstone.store.state;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.stream.IntStream;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionSource;

/**
 * A segment file or a write buffer, and what of it still counts.
 *
 * @param deletions its documents that are superseded, or of a shard since dropped
 * @param shards the shards whose versions in it count
 * @param deadSinceMillis when the first of its content stopped counting, or 0
 */
public record MaskedSource(
    VersionSource source, Deletions deletions, ShardSet shards, long deadSinceMillis) {
  public static MaskedSource of(SegmentFile file) {
    return new MaskedSource(file, Deletions.NONE, file.shards(), 0);
  }

  /** For a source that is not a write buffer. */
  public SegmentFile file() {
    return (SegmentFile) source;
  }

  public boolean isFile() {
    return source instanceof SegmentFile;
  }

  public boolean hasIndex() {
    return source.index() != null;
  }

  /** For a source that has an index. */
  public SegmentView view() {
    return new SegmentView(requireNonNull(source.index()), deletions);
  }

  /** How many of a file's versions a merge would keep. */
  public int keptVersions() {
    return file().size() - deletions.count();
  }

  /** The share of a file's versions that a merge would keep. */
  public double keptShare() {
    return (double) keptVersions() / file().size();
  }

  public boolean shows(StoredVersion version) {
    return shards.contains(version.key().shard())
        && !(version.isDocument() && deletions.contains(version.doc()));
  }

  public Manifest.Entry entry() {
    return new Manifest.Entry(
        file().name(),
        file().identity(),
        shards,
        deletions.toBitSet().toByteArray(),
        deadSinceMillis);
  }

  /** Masks all but one of so many equal stretches of its documents. */
  MaskedSource part(int part, int parts) {
    long size = requireNonNull(source.index()).size();
    BitSet dead = deletions.toBitSet();
    dead.set(0, (int) (size * part / parts));
    dead.set((int) (size * (part + 1) / parts), (int) size);
    return new MaskedSource(source, Deletions.of(dead), shards, deadSinceMillis);
  }

  MaskedSource without(int doc, long nowMillis) {
    return new MaskedSource(source, deletions.with(doc), shards, deadSince(nowMillis));
  }

  /** It reads no file, which may be damaged. */
  MaskedSource without(ShardSet dropped, long nowMillis) {
    if (!shards.intersects(dropped)) {
      return this;
    }
    BitSet dead = deletions.toBitSet();
    Segment index = source.index();
    if (index instanceof WrittenSegment written) {
      dropped.forEach(shard -> dead.set(written.start(shard), written.start(shard + 1)));
    } else if (index != null) {
      IntStream.range(0, index.size())
          .filter(doc -> dropped.contains(index.shard(doc)))
          .forEach(dead::set);
    }
    return new MaskedSource(
        source, Deletions.of(dead), shards.minus(dropped), deadSince(nowMillis));
  }

  private long deadSince(long nowMillis) {
    return deadSinceMillis == 0 ? nowMillis : deadSinceMillis;
  }
}
