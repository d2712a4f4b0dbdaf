package quillstone.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.StoredFormat;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * A controller's folder: Ratis's files under {@code log}, and a {@code claim} that is written once
 * the log has caught up with its cluster. Without the claim the disk counts as empty. Thread-safe.
 *
 * <p>Ratis syncs no folder and no snapshot that it receives, so a power loss could take a vote or a
 * whole segment. This class makes up for that.
 */
final class LogFolder {
  private record Claim(long cluster, List<NodeId> controllers) {}

  /** Ratis names a folder after the one group. */
  static final UUID GROUP = new UUID(0, 1);

  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final StoredFormat<Claim> FORMAT =
      new StoredFormat<>("the controller's claim file", 1, Codec.of(Claim.class));

  /** Closing any channel to this file would release Ratis's lock on it. */
  private static final String RATIS_LOCK = "in_use.lock";

  private final Path root;
  private final List<NodeId> controllers;
  private final DiskGate gate;
  private volatile long cluster;
  private volatile List<String> synced = List.of();

  private LogFolder(Path root, List<NodeId> controllers, DiskGate gate) {
    this.root = root;
    this.controllers = controllers.stream().sorted().toList();
    this.gate = gate;
  }

  static LogFolder open(Path root, List<NodeId> controllers, DiskGate gate) throws IOException {
    var folder = new LogFolder(root.toAbsolutePath(), controllers, gate);
    DurableFiles.createFolders(root);
    folder.readClaim();
    return folder;
  }

  Path ratisRoot() {
    return root.resolve("log");
  }

  /** 0 until claimed. */
  long cluster() {
    return cluster;
  }

  void claimFor(long id) throws IOException {
    write(claimFile(), FORMAT.encode(new Claim(id, controllers)));
    cluster = id;
  }

  /** Blocks while the disk is stalled. */
  void passGate() {
    gate.pass();
  }

  void checkWritable() throws IOException {
    Path probe = root.resolve("probe");
    write(probe, new byte[1 << 20]);
    Files.delete(probe);
  }

  /** Makes the disk an empty one. The log is kept for study, in place of any set aside before. */
  void setAside(String why) throws IOException {
    Path aside = root.resolve("set-aside");
    LOG.error("The controllers' log is moved to {} and will be fetched afresh: {}", aside, why);
    passGate();
    cluster = 0;
    Files.deleteIfExists(claimFile());
    DurableFiles.syncFolder(root);
    IOUtils.rm(aside);
    Files.move(ratisRoot(), aside);
    DurableFiles.syncFolder(root);
  }

  void keep(VoteFile.Vote vote) throws IOException {
    passGate();
    new VoteFile(segmentFolder()).write(vote);
  }

  void restoreVote() throws IOException {
    passGate();
    new VoteFile(segmentFolder()).restore();
  }

  /** Makes the names of the segments durable. Ratis syncs their content. */
  void syncIfSegmentsChanged() throws IOException {
    List<String> names = Arrays.asList(FSDirectory.listAll(segmentFolder()));
    if (!names.equals(synced)) {
      passGate();
      DurableFiles.syncFolder(segmentFolder());
      synced = names;
    }
  }

  void syncAll() throws IOException {
    passGate();
    for (Path path : listAll()) {
      try {
        if (Files.isDirectory(path)) {
          DurableFiles.syncFolder(path);
        } else {
          IOUtils.fsync(path, false);
        }
      } catch (NoSuchFileException _) {
        // Purged or renamed since the listing.
      }
    }
    DurableFiles.syncFolder(root);
  }

  private List<Path> listAll() throws IOException {
    while (true) {
      try (Stream<Path> paths = Files.walk(ratisRoot())) {
        return paths.filter(path -> !path.endsWith(RATIS_LOCK)).toList();
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof NoSuchFileException)) {
          throw new IOException(e);
        }
      }
    }
  }

  private void readClaim() throws IOException {
    if (!Files.exists(claimFile())) {
      return;
    }
    try {
      Claim claim = FORMAT.decode(Files.readAllBytes(claimFile()));
      if (!claim.controllers().equals(controllers)) {
        throw new IOException(
            "%s was made for the controllers %s, not %s: the set of controllers cannot change"
                .formatted(root, claim.controllers(), controllers));
      }
      cluster = claim.cluster();
    } catch (MalformedException damage) {
      LOG.warn("This controller's disk counts as empty: {}", damage.getMessage());
    }
  }

  private void write(Path file, byte[] content) throws IOException {
    passGate();
    DurableFiles.replace(file, content);
  }

  private Path segmentFolder() {
    return ratisRoot().resolve(GROUP.toString()).resolve("current");
  }

  private Path claimFile() {
    return root.resolve("claim");
  }
}
