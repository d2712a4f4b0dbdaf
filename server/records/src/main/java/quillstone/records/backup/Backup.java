package quillstone.records.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Write;

/**
 * A complete backup, with those that it rests on. Different shards may be read at once.
 *
 * @param layers the backup itself, then its base, and so on to a full one
 */
public record Backup(List<Layer> layers) {
  /** A reader of a shard holds a bundle of each. */
  public static final int MAX_LAYERS = 32;

  /** One folder. */
  public record Layer(BackupFolder folder, Manifest manifest) {
    private BundleStream.Reader bundles(int shard) throws IOException {
      return folder.bundles(shard, manifest.parts().get(shard));
    }
  }

  /** Takes a shard's bundles, in order, numbered from 0. */
  public interface Sink {
    void accept(int number, Bundle bundle) throws IOException, InterruptedException;
  }

  /** Reads only the manifests. */
  public static Backup open(Path path) throws IOException {
    return open(new FolderStore(path));
  }

  public static Backup open(BackupStore store) throws IOException {
    var folder = new BackupFolder(store);
    var layers = new ArrayList<>(List.of(new Layer(folder, folder.manifest())));
    for (Manifest.Base base; (base = layers.getLast().manifest.base()) != null; ) {
      BackupStore above = layers.getLast().folder.store();
      folder = new BackupFolder(above.resolve(base.path()));
      try {
        layers.add(new Layer(folder, folder.manifest()));
        if (!layers.getLast().manifest.fingerprint().equals(base.fingerprint())
            || layers.size() > MAX_LAYERS) {
          throw new IOException(folder.store() + " now has another backup");
        }
      } catch (IOException e) {
        throw new IOException(above + " is incremental, and needs its base: " + e.getMessage(), e);
      }
    }
    return new Backup(List.copyOf(layers));
  }

  public Manifest manifest() {
    return layers.getFirst().manifest;
  }

  public BackupFolder folder() {
    return layers.getFirst().folder;
  }

  /**
   * Fails unless the shard can be read exactly as it was written. That takes a list of ids only
   * where a base has ids that the cluster has since lost.
   */
  public void verify(int shard) throws IOException, InterruptedException {
    for (Layer layer : layers) {
      layer.folder.verifyBundles(shard, layer.manifest.parts().get(shard));
    }
    if (layers.size() > 1 && !hasSoundIds(shard)) {
      read(shard, (_, _) -> {});
    }
  }

  /** Fails unless the shard's list of ids is sound, as that of a new backup's base must be. */
  public void verifyIds(int shard) throws IOException {
    folder().verifyVersions(shard, manifest().parts().get(shard));
  }

  /** Reads a shard that has been verified. It gives the same bundles each time. */
  public void read(int shard, Sink sink) throws IOException, InterruptedException {
    if (layers.size() == 1) {
      try (BundleStream.Reader bundles = layers.getFirst().bundles(shard)) {
        int number = 0;
        for (Bundle bundle; (bundle = bundles.next()) != null; ) {
          sink.accept(number++, bundle);
        }
      }
      return;
    }
    var cursors = new ArrayList<WriteCursor>();
    try (VersionList ids = hasSoundIds(shard) ? versions(shard) : null) {
      for (Layer layer : layers) {
        cursors.add(new WriteCursor(layer.bundles(shard), new ArrayDeque<>()));
      }
      merge(shard, ids, cursors, sink);
    } finally {
      IOUtils.close(cursors.stream().map(WriteCursor::bundles).toList());
    }
  }

  VersionList versions(int shard) throws IOException {
    return folder().versions(shard, manifest().parts().get(shard));
  }

  private boolean hasSoundIds(int shard) {
    try {
      verifyIds(shard);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Gives each id's latest write, but only of the listed ids if there is a list. */
  private void merge(int shard, @Nullable VersionList ids, List<WriteCursor> cursors, Sink sink)
      throws IOException, InterruptedException {
    var writes = new ArrayList<Write>();
    long bytes = 0;
    int number = 0;
    Manifest.Part part = manifest().parts().get(shard);
    long left = part.documents() + part.deletions() + part.takedowns();
    for (String id; (id = ids == null ? leastId(cursors) : ids.nextId()) != null; ) {
      if (left-- == 0) {
        verifyIds(shard);
        throw new IOException(
            folder().store() + " has more ids in shard " + shard + " than it counts");
      }
      if (writes.size() >= BackupFolder.BUNDLE_WRITES || bytes >= BackupFolder.BUNDLE_BYTES) {
        sink.accept(number++, new Bundle(writes, false));
        writes = new ArrayList<>();
        bytes = 0;
      }
      writes.add(latest(id, cursors));
      bytes += writes.getLast().body().length;
    }
    sink.accept(number, new Bundle(writes, true));
  }

  private static @Nullable String leastId(List<WriteCursor> cursors) throws IOException {
    String least = null;
    for (WriteCursor cursor : cursors) {
      Write next = cursor.peek();
      if (next != null && (least == null || VersionList.ID_ORDER.compare(next.id(), least) < 0)) {
        least = next.id();
      }
    }
    return least;
  }

  private Write latest(String id, List<WriteCursor> cursors) throws IOException {
    Write latest = null;
    for (WriteCursor cursor : cursors) {
      Write write = cursor.pass(id);
      latest = latest == null ? write : latest;
    }
    if (latest == null) {
      throw new IOException(folder().store() + " lists an id that neither it nor its bases have");
    }
    return latest;
  }

  private record WriteCursor(BundleStream.Reader bundles, ArrayDeque<Write> ahead) {
    /** Moves past an id, and gives its write if there is one. */
    @Nullable Write pass(String id) throws IOException {
      for (Write next;
          (next = peek()) != null && VersionList.ID_ORDER.compare(next.id(), id) <= 0; ) {
        if (ahead.remove().id().equals(id)) {
          return next;
        }
      }
      return null;
    }

    @Nullable Write peek() throws IOException {
      for (Bundle next; ahead.isEmpty() && (next = bundles.next()) != null; ) {
        ahead.addAll(next.writes());
      }
      return ahead.peek();
    }
  }
}
