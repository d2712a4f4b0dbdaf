package quillstone.records.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.DurableFiles;

/** A backup in a folder. A lock keeps a second command off a shard, which is written in place. */
public record FolderStore(Path folder) implements BackupStore {
  private record Lock(FileChannel guard) implements Attempt {
    @Override
    public @Nullable String tag() {
      return null;
    }

    @Override
    public void close() throws IOException {
      guard.close();
    }
  }

  private record InPlace(Path file, OutputStream stream) implements Draft {
    @Override
    public void commit() throws IOException {
      IOUtils.fsync(file, false);
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  @Override
  public List<String> prepare() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IOException(folder + " is a file, not a folder");
    }
    DurableFiles.createFolders(folder);
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new NoSuchFileException(placeOf(name));
    }
    return Files.newInputStream(folder.resolve(name));
  }

  @Override
  public Attempt begin(String name) throws IOException {
    FileChannel guard = FileChannel.open(folder.resolve(name), CREATE, WRITE);
    try {
      if (guard.tryLock() == null) {
        throw new IOException("another command is writing " + placeOf(name));
      }
      return new Lock(guard);
    } catch (IOException | RuntimeException e) {
      guard.close();
      throw e;
    }
  }

  @Override
  public Draft write(String name) throws IOException {
    Path file = folder.resolve(name);
    return new InPlace(file, Files.newOutputStream(file));
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    DurableFiles.replace(folder.resolve(name), content);
  }

  @Override
  public void conclude(String name, byte[] content) throws IOException {
    replace(name, content);
  }

  @Override
  public void discard(List<String> names) throws IOException {
    for (String name : names) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  @Override
  public BackupStore resolve(String path) throws IOException {
    return new FolderStore(folder.toRealPath().resolve(path).normalize());
  }

  @Override
  public String pathTo(BackupStore other) throws IOException {
    if (!(other instanceof FolderStore(Path base))) {
      throw new IOException("the base of a backup in a folder must be in a folder too");
    }
    return folder.toRealPath().relativize(base.toRealPath()).toString();
  }

  @Override
  public String placeOf(String name) {
    return folder.resolve(name).toString();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
