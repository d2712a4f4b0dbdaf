package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import quillstone.consensus.ControllerFiles;
import quillstone.control.client.MemoryFile;
import quillstone.control.log.StoredFormat;
import quillstone.control.shards.ShardLedger.NodeLog;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.schema.ControllerFolders;
import quillstone.model.schema.ControllerFolders.Past;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.store.StoreSettings;
import quillstone.store.upkeep.BadSectors;

/**
 * A node's stored state. One process at a time may use it, and only under the name that made it.
 */
public final class DataFolder implements AutoCloseable {
  /**
   * Version 2 says that the folder may hold added components. A program that knows only version 1
   * would take those for damage, so it must not open the folder at all. Version 3 keeps out those
   * that would skip what the manifest and the log now record, or trim the log without recording it.
   */
  private static final StoredFormat<NodeId> LABEL =
      new StoredFormat<>("the owner file", 1, 3, Codec.of(NodeId.class));

  /** A replaced folder may still have text, so the controllers must tell it from its successor. */
  private record Identity(long number) {}

  private static final StoredFormat<Identity> IDENTITY =
      new StoredFormat<>("the folder's number", 1, Codec.of(Identity.class));

  private static final String OWNER = "owner";
  private static final String NUMBER = "number";
  private static final String SPARE_NUMBER = "number-spare";
  private static final String COPIED = "copied";
  private static final String MEMBERSHIP = "membership";

  private final Path root;
  private final FileChannel lock;
  private final long number;
  private final Past past;

  DataFolder(Path root, NodeId owner) throws IOException {
    this.root = root;
    DurableFiles.createFolders(root);
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another process is using the data folder " + root);
    }
    try {
      past = recallPast();
      BadSectors.zeroInEach(smallFiles(), StoreSettings.BAD_SECTOR_AGE);
      number = readOrDrawNumber(root);
      claim(root.resolve(OWNER), owner);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** The {@code cluster_uuid} of the cluster that the folder's node has joined, if it has. */
  public static Optional<String> clusterOf(Path root) throws IOException {
    long cluster = MemoryFile.clusterIn(root.resolve(MEMBERSHIP));
    return cluster == 0 ? Optional.empty() : Optional.of(ClusterIds.textOf(cluster));
  }

  /** Those that are read whole at a start, and whose readers can do without a damaged one. */
  private List<Path> smallFiles() {
    var files =
        new ArrayList<>(
            List.of(
                root.resolve(OWNER),
                root.resolve(NUMBER),
                root.resolve(SPARE_NUMBER),
                MemoryFile.in(membership())));
    files.addAll(ControllerFiles.smallOnesIn(raft()));
    return files;
  }

  /**
   * Call it before any file is written. Only a folder of an earlier release has no spare number.
   */
  private Past recallPast() throws IOException {
    if (!Files.isDirectory(raft())) {
      return Past.NEW;
    }
    if (!Files.exists(root.resolve(SPARE_NUMBER)) && CopiedFiles.areAllIn(raft())) {
      DurableFiles.replace(root.resolve(COPIED), new byte[0]);
    }
    return Files.exists(root.resolve(COPIED)) ? Past.COPIED : Past.USED_HERE;
  }

  /** Whether it was copied here after an earlier release had last run on it. */
  boolean isCopyOfOlder() {
    return past == Past.COPIED;
  }

  /** Call it before the owner is written, since only an earlier release's folder has that alone. */
  private static long readOrDrawNumber(Path root) throws IOException {
    List<Path> files = List.of(root.resolve(NUMBER), root.resolve(SPARE_NUMBER));
    var sound = new LinkedHashMap<Path, Long>();
    boolean damaged = false;
    for (Path file : files) {
      try {
        sound.put(file, IDENTITY.decode(Files.readAllBytes(file)).number());
      } catch (NoSuchFileException _) {
        // The folder is new, or of an earlier release.
      } catch (MalformedException _) {
        damaged = true;
      }
    }
    if (sound.isEmpty() && !damaged && Files.exists(root.resolve(OWNER))) {
      return NodeLog.UNNUMBERED_FOLDER;
    }
    // With both damaged it passes for a new folder, which can only make receipts wait.
    long number =
        sound.isEmpty()
            ? new SecureRandom().nextLong(NodeLog.UNNUMBERED_FOLDER + 1, Long.MAX_VALUE)
            : sound.firstEntry().getValue();
    for (Path file : files) {
      if (sound.getOrDefault(file, 0L) != number) {
        DurableFiles.replace(file, IDENTITY.encode(new Identity(number)));
      }
    }
    return number;
  }

  private static void claim(Path label, NodeId owner) throws IOException {
    byte[] current = LABEL.encode(owner);
    try {
      byte[] stored = Files.readAllBytes(label);
      NodeId found = LABEL.decode(stored);
      if (!found.equals(owner)) {
        throw new IOException(
            label + " says that this is the data of " + found + ", not of " + owner);
      }
      if (Arrays.equals(stored, current)) {
        return;
      }
    } catch (NoSuchFileException | MalformedException _) {
      // The folder is new, or the label is damaged.
    }
    DurableFiles.replace(label, current);
  }

  /** Tells this folder from any other that has been used under the node's name. */
  long number() {
    return number;
  }

  /** Its place differs in a copy, unless that is of the whole disk and has the same address. */
  ControllerFolders.Folder describe(String address) throws IOException {
    Object inode = Files.getAttribute(root.resolve("lock"), "unix:ino");
    String where = address + " " + root.toRealPath() + " " + inode;
    return new ControllerFolders.Folder(
        number, UUID.nameUUIDFromBytes(where.getBytes(UTF_8)).getLeastSignificantBits(), past);
  }

  Path root() {
    return root;
  }

  /** What this node remembers of its cluster. */
  Path membership() {
    return root.resolve(MEMBERSHIP);
  }

  /** The API keys that this node knows to be revoked. */
  Path keys() {
    return root.resolve("keys");
  }

  FileStore device() throws IOException {
    return Files.getFileStore(root);
  }

  Path raft() {
    return root.resolve("raft");
  }

  Path log() {
    return root.resolve("log");
  }

  /** The lists of open scrolls, of which other nodes have copies. */
  Path scrolls() {
    return root.resolve("scrolls");
  }

  Path index() {
    return root.resolve("index");
  }

  /** The files of the {@link PracticeCluster}, while there is one. None has a user's data. */
  Path practice() {
    return root.resolve("practice");
  }

  /** Has the era in which the controllers know of any override that left this data out. */
  Path overridesOnRecord() {
    return root.resolve("overrides-on-record");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
