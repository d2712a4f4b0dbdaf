package quillstone.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import quillstone.control.Controllers;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.DurableFiles;
import quillstone.records.erasure.Purger;

/** The index and the log that a node without the data role may have kept from when it had it. */
record RetiredData(NodeId self, DataFolder folder, Controllers controllers)
    implements Purger.Leftovers {
  /** They go together, and so only once every replica has been rebuilt elsewhere. */
  @Override
  public CompletableFuture<ShardSet> purge(ShardSet shards) {
    if (controllers.state().groups().list().stream().anyMatch(group -> group.concerns(self))) {
      return CompletableFuture.completedFuture(ShardSet.EMPTY);
    }
    return CompletableFuture.runAsync(this::remove, Thread::startVirtualThread)
        .thenApply(_ -> shards);
  }

  /** Whether any of it is there. A folder that cannot be listed may hold anything. */
  static boolean mayExistIn(DataFolder folder) {
    for (var part : List.of(folder.log(), folder.index())) {
      try (Stream<Path> files = Files.list(part)) {
        if (files.findAny().isPresent()) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // It never had the role.
      } catch (IOException | UncheckedIOException _) {
        return true;
      }
    }
    return false;
  }

  private void remove() {
    try {
      for (var part : List.of(folder.log(), folder.index())) {
        if (!Files.notExists(part)) {
          // It may be a link to another volume, or the volume itself, so the folder stays.
          try (Stream<Path> files = Files.list(part)) {
            IOUtils.rm(files.toArray(Path[]::new));
          }
          DurableFiles.syncFolder(part);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
