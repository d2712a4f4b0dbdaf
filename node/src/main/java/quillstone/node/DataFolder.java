package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import quillstone.model.cluster.NodeId;
import quillstone.transport.disk.DurableFiles;

/**
 * A node's stored state. One process at a time may use it, and only under the name that made it.
 */
final class DataFolder implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  DataFolder(Path root, NodeId owner) throws IOException {
    this.root = root;
    DurableFiles.createFolders(root);
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another process is using the data folder " + root);
    }
    Path label = root.resolve("owner");
    byte[] name = owner.name().getBytes(UTF_8);
    if (!Files.exists(label)) {
      DurableFiles.replace(label, name);
    }
    String found = new String(Files.readAllBytes(label), UTF_8);
    if (!found.equals(owner.name())) {
      lock.close();
      throw new IOException(
          label + " says that this is the data of " + found + ", not of " + owner);
    }
  }

  /** What this node remembers of its cluster. */
  Path membership() {
    return root.resolve("membership");
  }

  Path raft() {
    return root.resolve("raft");
  }

  Path log() {
    return root.resolve("log");
  }

  Path index() {
    return root.resolve("index");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
