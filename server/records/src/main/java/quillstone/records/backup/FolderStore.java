package quillstone.records.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import quillstone.model.runtime.DurableFiles;

/** A backup in a folder. */
public record FolderStore(Path folder) implements BackupStore {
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
  public boolean reserve(String name) throws IOException {
    try {
      Files.createFile(folder.resolve(name));
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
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
  public void force(Collection<String> names) throws IOException {
    for (String name : names) {
      try (var file = FileChannel.open(folder.resolve(name), READ)) {
        file.force(true);
      }
    }
    DurableFiles.syncFolder(folder);
  }

  /** Not every file system has links, which would need no lock. */
  @Override
  public void conclude(String name, byte[] content) throws IOException {
    Path lock = folder.resolve(name + ".lock");
    try (var guard = FileChannel.open(lock, CREATE, WRITE)) {
      if (guard.tryLock() == null) {
        throw new IOException("another command is writing " + placeOf(name));
      }
      boolean first = !Files.exists(folder.resolve(name));
      if (first) {
        replace(name, content);
      }
      // Whoever locks another file of this name finds the one that is now there.
      Files.deleteIfExists(lock);
      if (!first) {
        throw new IOException(placeOf(name) + " was written by another command meanwhile");
      }
    }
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
