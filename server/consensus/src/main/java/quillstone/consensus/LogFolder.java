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
 * the log has caught up with its cluster. Without the claim the disk counts as empty. Files that
 * the log must do without go into a new numbered folder under {@code set-aside}. Thread-safe.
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

  private static final String ASIDE = "set-aside";

  private final Path root;
  private volatile List<NodeId> controllers;
  private final DiskGate gate;
  private volatile long cluster;
  private volatile long writeNanos;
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

  /** The voters when the log was claimed, or else by the settings. The log may name later ones. */
  List<NodeId> controllers() {
    return controllers;
  }

  void claimFor(long id, List<NodeId> voters) throws IOException {
    controllers = voters;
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

  /** Makes the disk an empty one. */
  void setAside(String why) throws IOException {
    passGate();
    Path aside = newFolderAside();
    LOG.error("The controllers' log is moved to {} and will be fetched afresh: {}", aside, why);
    cluster = 0;
    Files.deleteIfExists(claimFile());
    DurableFiles.syncFolder(root);
    Files.move(ratisRoot(), aside.resolve(ratisRoot().getFileName()));
    DurableFiles.syncFolder(aside);
    DurableFiles.syncFolder(root);
  }

  /** Moves some files out of the log, and keeps a copy of those that are about to be cut. */
  void setAsideDamage(List<Path> moved, List<Path> cut) throws IOException {
    Path aside = newFolderAside();
    LOG.warn(
        "The controllers' log is damaged or has a gap, so {} keeps these files as they were: {}",
        aside,
        Stream.concat(cut.stream(), moved.stream()).map(Path::getFileName).toList());
    for (Path file : cut) {
      DurableFiles.replace(aside.resolve(file.getFileName()), Files.readAllBytes(file));
    }
    for (Path file : moved) {
      Files.move(file, aside.resolve(file.getFileName()));
    }
    DurableFiles.syncFolder(aside);
  }

  /** Call it only once the log has caught up with its cluster. The latest is kept for study. */
  void dropOlderAside() throws IOException {
    List<Integer> numbers = numbersAside();
    for (int i = 0; i < numbers.size() - 1; i++) {
      IOUtils.rm(folderAside(numbers.get(i)));
    }
  }

  void keep(VoteFile.Vote vote) throws IOException {
    passGate();
    long began = System.nanoTime();
    new VoteFile(segmentFolder()).write(vote);
    writeNanos = System.nanoTime() - began;
  }

  /** How long the last durable write of a vote or of another small file took. */
  long writeNanos() {
    return writeNanos;
  }

  void restoreVote(long termOfLog) throws IOException {
    passGate();
    DurableFiles.createFolders(segmentFolder());
    DurableFiles.createFolders(snapshotFolder());
    new VoteFile(segmentFolder()).restore(termOfLog);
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

  /**
   * Empty if the folder is missing. Any other failure is thrown, unlike by {@link Files#exists}.
   */
  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  Path segmentFolder() {
    return ratisRoot().resolve(GROUP.toString()).resolve("current");
  }

  Path snapshotFolder() {
    return segmentFolder().resolveSibling("sm");
  }

  private Path newFolderAside() throws IOException {
    List<Integer> numbers = numbersAside();
    Path aside = folderAside(numbers.isEmpty() ? 1 : numbers.getLast() + 1);
    DurableFiles.createFolders(aside);
    return aside;
  }

  private List<Integer> numbersAside() throws IOException {
    return list(root.resolve(ASIDE)).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches("[1-9][0-9]{0,8}"))
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  private Path folderAside(int number) {
    return root.resolve(ASIDE).resolve(Integer.toString(number));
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
    try {
      Claim claim = FORMAT.decode(Files.readAllBytes(claimFile()));
      controllers = claim.controllers();
      cluster = claim.cluster();
    } catch (NoSuchFileException _) {
      // Not claimed yet.
    } catch (MalformedException damage) {
      LOG.warn("This controller's disk counts as empty: {}", damage.getMessage());
    }
  }

  private void write(Path file, byte[] content) throws IOException {
    passGate();
    long began = System.nanoTime();
    DurableFiles.replace(file, content);
    writeNanos = System.nanoTime() - began;
  }

  private Path claimFile() {
    return root.resolve("claim");
  }
}
