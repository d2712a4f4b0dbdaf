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
  public record Layer(BackupFolder folder, Manifest manifest) {}

  /** Takes a shard's bundles, in order, numbered from 0. */
  public interface Sink {
    void accept(int number, Bundle bundle) throws IOException, InterruptedException;
  }

  /** Reads only the manifests. */
  public static Backup open(Path path) throws IOException {
    var folder = new BackupFolder(path);
    var layers = new ArrayList<>(List.of(new Layer(folder, folder.manifest())));
    for (Manifest.Base base; (base = layers.getLast().manifest.base()) != null; ) {
      Path above = layers.getLast().folder.path();
      folder = new BackupFolder(above.toRealPath().resolve(base.path()).normalize());
      try {
        layers.add(new Layer(folder, folder.manifest()));
        if (!layers.getLast().manifest.fingerprint().equals(base.fingerprint())
            || layers.size() > MAX_LAYERS) {
          throw new IOException(folder.path() + " now has another backup");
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

  /** Fails unless all the shard's files are exactly what was written. */
  public void verify(int shard) throws IOException {
    for (Layer layer : layers) {
      layer.folder.verify(shard, layer.manifest.parts().get(shard));
    }
  }

  /** Reads a shard that has been verified. It gives the same bundles each time. */
  public void read(int shard, Sink sink) throws IOException, InterruptedException {
    if (layers.size() == 1) {
      try (BundleStream.Reader bundles = folder().bundles(shard)) {
        int number = 0;
        for (Bundle bundle; (bundle = bundles.next()) != null; ) {
          sink.accept(number++, bundle);
        }
      }
      return;
    }
    var cursors = new ArrayList<WriteCursor>();
    try (VersionList ids = folder().versions(shard)) {
      for (Layer layer : layers) {
        cursors.add(new WriteCursor(layer.folder.bundles(shard), new ArrayDeque<>()));
      }
      merge(ids, cursors, sink);
    } finally {
      IOUtils.close(cursors.stream().map(WriteCursor::bundles).toList());
    }
  }

  private void merge(VersionList ids, List<WriteCursor> cursors, Sink sink)
      throws IOException, InterruptedException {
    var writes = new ArrayList<Write>();
    long bytes = 0;
    int number = 0;
    for (VersionList.Entry entry; (entry = ids.next()) != null; ) {
      if (writes.size() >= BackupFolder.BUNDLE_WRITES || bytes >= BackupFolder.BUNDLE_BYTES) {
        sink.accept(number++, new Bundle(writes, false));
        writes = new ArrayList<>();
        bytes = 0;
      }
      writes.add(latest(entry.id(), cursors));
      bytes += writes.getLast().body().length;
    }
    sink.accept(number, new Bundle(writes, true));
  }

  private Write latest(String id, List<WriteCursor> cursors) throws IOException {
    for (WriteCursor cursor : cursors) {
      Write write = cursor.seek(id);
      if (write != null) {
        return write;
      }
    }
    throw new IOException(folder().path() + " lists an id that neither it nor its bases have");
  }

  private record WriteCursor(BundleStream.Reader bundles, ArrayDeque<Write> ahead) {
    /** Takes the ids in order. */
    @Nullable Write seek(String id) throws IOException {
      while (true) {
        while (!ahead.isEmpty() && VersionList.ID_ORDER.compare(ahead.element().id(), id) < 0) {
          ahead.remove();
        }
        if (!ahead.isEmpty()) {
          return ahead.element().id().equals(id) ? ahead.remove() : null;
        }
        Bundle next = bundles.next();
        if (next == null) {
          return null;
        }
        ahead.addAll(next.writes());
      }
    }
  }
}
