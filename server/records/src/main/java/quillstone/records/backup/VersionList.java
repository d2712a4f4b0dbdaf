package quillstone.records.backup;

import com.github.luben.zstd.ZstdInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Head;
import quillstone.model.search.HitOrder;
import quillstone.model.wire.Codec;
import quillstone.records.listing.KnownVersions;

/**
 * Reads the ids of a backup's shard, in order, with the fingerprints of their versions. The file is
 * a Zstandard stream of pages, each after its length. Owned by one thread.
 */
public final class VersionList implements Closeable {
  static final Comparator<String> ID_ORDER = HitOrder::compareText;

  private static final Codec<Entries> ENTRIES = Codec.of(Entries.class);

  /** One id. */
  public record Entry(String id, Action action, long fingerprint) {
    static Entry of(Head head) {
      Action removal = head.version().takenDown() ? Action.TAKEDOWN : Action.DELETE;
      return new Entry(
          head.key().id(), head.live() ? Action.PUT : removal, KnownVersions.fingerprintOf(head));
    }
  }

  private record Entries(List<Entry> list, boolean last) {}

  private final DataInputStream in;
  private final ArrayDeque<Entry> ahead = new ArrayDeque<>();
  private boolean ended;

  private VersionList(InputStream pages, boolean ended) {
    in = new DataInputStream(pages);
    this.ended = ended;
  }

  static VersionList empty() {
    return new VersionList(InputStream.nullInputStream(), /* ended= */ true);
  }

  /** The file must have been verified. */
  static VersionList open(InputStream file) throws IOException {
    return new VersionList(new ZstdInputStream(file), /* ended= */ false);
  }

  static void write(BackupPage page, DataOutputStream out) throws IOException {
    byte[] bytes = ENTRIES.encode(new Entries(page.entries(), page.changed().last()));
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  /** Null after the last. */
  @Nullable String nextId() throws IOException {
    fill(1);
    return ahead.isEmpty() ? null : ahead.remove().id;
  }

  /** Passes the ids up to this one, and gives what the shard's next page may have of the others. */
  KnownVersions after(String id) throws IOException {
    for (fill(1); !ahead.isEmpty() && ID_ORDER.compare(ahead.element().id, id) <= 0; fill(1)) {
      ahead.remove();
    }
    fill(KnownVersions.MAX_COUNT);
    return KnownVersions.of(
        ahead.stream().limit(KnownVersions.MAX_COUNT).mapToLong(Entry::fingerprint).toArray());
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private void fill(int count) throws IOException {
    while (!ended && ahead.size() < count) {
      Entries page = ENTRIES.decode(in.readNBytes(in.readInt()));
      ahead.addAll(page.list);
      ended = page.last;
    }
  }
}
