package quillstone.engine.fault;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import quillstone.engine.fault.Fault.Call;

/**
 * A view of one real folder whose system calls can fail, and which knows what of it is durable.
 * Thread-safe.
 */
public final class FaultyDisk extends FileSystemProvider {
  private final FaultyPaths paths = new FaultyPaths(this);
  private final DurableImage durable = new DurableImage();
  private Fault fault = Fault.NONE;
  private volatile String lostInode = "";

  /** The path by which the folder is reached through this disk. */
  public Path mount(Path folder) {
    return paths.wrap(folder);
  }

  public synchronized void inject(Fault next) {
    fault = next;
  }

  /** The name is still listed, but every call that looks it up fails. */
  public void loseInodeOf(String name) {
    lostInode = name;
  }

  /** Fills another folder with what a power cut could leave now. */
  public synchronized void copyAfterPowerCut(Path folder, Random random) throws IOException {
    durable.writeTo(Files.createDirectories(folder), random);
  }

  synchronized void before(Call call, Path file, long from, long to) throws IOException {
    lookUp(file);
    fault.before(call, nameOf(file), from, to);
  }

  private void lookUp(Path file) throws IOException {
    if (nameOf(file).equals(lostInode)) {
      throw new FileSystemException(file.toString(), null, "Input/output error");
    }
  }

  synchronized void sync(Path real) throws IOException {
    try {
      before(Call.SYNC, real, 0, 0);
    } catch (IOException e) {
      durable.syncFailed(nameOf(real));
      throw e;
    }
    durable.synced(real);
  }

  @Override
  public synchronized FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    Path real = FaultyPaths.unwrap(path);
    before(Call.OPEN, real, 0, 0);
    var channel = new FaultyChannel(this, real, FileChannel.open(real, options, attributes));
    if (options.contains(StandardOpenOption.CREATE_NEW)
        || options.contains(StandardOpenOption.TRUNCATE_EXISTING)) {
      durable.rewritten(nameOf(real));
    }
    return channel;
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options, attributes);
  }

  @Override
  public synchronized void delete(Path path) throws IOException {
    before(Call.UNLINK, path, 0, 0);
    Files.delete(FaultyPaths.unwrap(path));
    durable.unlinked(nameOf(path));
  }

  @Override
  public synchronized void move(Path from, Path to, CopyOption... options) throws IOException {
    before(Call.RENAME, from, 0, 0);
    Files.move(FaultyPaths.unwrap(from), FaultyPaths.unwrap(to), options);
    durable.renamed(nameOf(from), nameOf(to));
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path folder, DirectoryStream.Filter<? super Path> filter) throws IOException {
    before(Call.READ, folder, 0, 0);
    List<Path> found;
    try (var files = Files.list(FaultyPaths.unwrap(folder))) {
      found = files.map(paths::wrap).toList();
    }
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return found.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    Path real = FaultyPaths.unwrap(path);
    real.getFileSystem().provider().checkAccess(real, modes);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    lookUp(path);
    return Files.readAttributes(FaultyPaths.unwrap(path), type, options);
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options)
      throws IOException {
    return Files.readAttributes(FaultyPaths.unwrap(path), names, options);
  }

  @Override
  public String getScheme() {
    return "faulty";
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
    Files.createDirectory(FaultyPaths.unwrap(folder));
  }

  @Override
  public void copy(Path from, Path to, CopyOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSameFile(Path one, Path other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isHidden(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileStore getFileStore(Path path) throws IOException {
    return Files.getFileStore(FaultyPaths.unwrap(path));
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  private static String nameOf(Path path) {
    return path.getFileName().toString();
  }
}
