package quillstone.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.Controllers;
import quillstone.control.shards.Groups;
import quillstone.engine.CollectionFolders;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.schema.CollectionCatalog;
import quillstone.records.erasure.Purger;

/** The index and the log that a node without the data role may have kept from when it had it. */
final class RetiredData implements Purger.Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(RetiredData.class);
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeId self;
  private final DataFolder folder;
  private final Controllers controllers;

  /** Whether the last purge found files that an override may have left out unrecorded. */
  private volatile boolean unaccountedFor;

  private volatile boolean forgottenIndex;

  RetiredData(NodeId self, DataFolder folder, Controllers controllers) {
    this.self = self;
    this.folder = folder;
    this.controllers = controllers;
  }

  /** A data node calls it, so that its files may go if it is ever started without that role. */
  static void noteOverridesOnRecord(DataFolder folder, long era) {
    Path note = folder.overridesOnRecord();
    try {
      if (!overridesAreOnRecord(folder, era)) {
        DurableFiles.replace(note, noteOf(era));
      }
    } catch (IOException e) {
      LOG.warn("cannot write {} until the next start: {}", note, e.getMessage());
    }
  }

  /**
   * They go together, and so only once every replica has been rebuilt elsewhere. The state at hand
   * may be from before the node last had the role, so the controllers are asked.
   */
  @Override
  public CompletableFuture<ShardSet> purge(ShardSet shards) {
    return controllers
        .read(READ_NANOS)
        .thenApplyAsync(
            state -> {
              unaccountedFor =
                  !overridesAreOnRecord(folder, state.position().era()) && mayExistIn(folder);
              forgottenIndex = hasForgottenIndex(state.catalog());
              if (unaccountedFor || forgottenIndex || isNeededBy(state.groups())) {
                return ShardSet.EMPTY;
              }
              remove();
              return shards;
            },
            Thread::startVirtualThread);
  }

  /** Any thread may call it. */
  List<HealthProblem> problems() {
    ShardSet leftOut = controllers.state().groups().leftOutAt(self);
    if (!leftOut.isEmpty()) {
      return keptFor("writes of shards %s that an override left out".formatted(leftOut));
    }
    if (forgottenIndex) {
      return List.of(
          HealthProblem.yellow(
              folder.index()
                  + " has the folder of an index that the controllers do not know, as after `accept-loss`, and receipts wait for it. It may be the only copy of documents and takedowns: move it out of the data folder, and keep it"));
    }
    return unaccountedFor
        ? keptFor(
            "writes that `accept-loss` left out, or an override from before the upgrade ended")
        : List.of();
  }

  private List<HealthProblem> keptFor(String what) {
    return List.of(
        HealthProblem.yellow(
            ("%s and %s may have %s, and receipts wait for them. Start this node with the data role"
                    + " and drain it, or empty those folders")
                .formatted(folder.index(), folder.log(), what)));
  }

  private static boolean overridesAreOnRecord(DataFolder folder, long era) {
    try {
      return Arrays.equals(Files.readAllBytes(folder.overridesOnRecord()), noteOf(era));
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] noteOf(long era) {
    return Long.toString(era).getBytes(US_ASCII);
  }

  /** Its folder may be the only copy, and no drain hands that over. */
  private boolean hasForgottenIndex(CollectionCatalog catalog) {
    try {
      return new CollectionFolders(folder.index())
          .list().stream()
              .anyMatch(
                  first -> catalog.ownerOf(first) == null && !catalog.dropped().contains(first));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isNeededBy(Groups groups) {
    return groups.list().stream().anyMatch(group -> group.concerns(self))
        || (!groups.leftOutAt(self).isEmpty() && mayExistIn(folder));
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
