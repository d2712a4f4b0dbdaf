package quillstone.testkit.world;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import quillstone.model.runtime.Disk;

/** One process's view of one folder of a drive. */
final class SimDisk implements Disk {
  private static final String FULL = "No space left on device";

  private final Drive drive;
  private final String prefix;
  private final SimLoop background;

  SimDisk(Drive drive, String prefix, SimLoop background) {
    this.drive = drive;
    this.prefix = prefix;
    this.background = background;
  }

  @Override
  public CompletableFuture<List<FileInfo>> list() {
    return look(
        () ->
            drive.files().stream()
                .filter(file -> file.name().startsWith(prefix))
                .map(file -> new FileInfo(file.name().substring(prefix.length()), file.bytes()))
                .toList());
  }

  @Override
  public CompletableFuture<byte[]> read(String name, long offset, int length) {
    return look(() -> existing(name).read(offset, length));
  }

  @Override
  public CompletableFuture<Void> append(String name, byte[] bytes) {
    return drive.submit(
        background,
        () -> {
          int fitting = (int) Math.min(bytes.length, drive.space().freeBytes());
          drive.files.computeIfAbsent(prefix + name, _ -> new SimFile()).append(bytes, fitting);
          if (fitting < bytes.length) {
            throw new IOException(FULL);
          }
        });
  }

  @Override
  public CompletableFuture<Void> sync(String name) {
    return drive.submit(background, () -> drive.sync(existing(name)));
  }

  @Override
  public CompletableFuture<Void> truncate(String name, long bytes) {
    return drive.submit(background, () -> existing(name).truncate(bytes));
  }

  @Override
  public CompletableFuture<Void> replace(String name, byte[] bytes) {
    return drive.submit(
        background,
        () -> {
          if (bytes.length > drive.space().freeBytes()) {
            throw new IOException(FULL);
          }
          var file = new SimFile();
          file.append(bytes, bytes.length);
          drive.sync(file);
          drive.files.put(prefix + name, file);
        });
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return drive.submit(background, () -> drive.files.remove(prefix + name));
  }

  @Override
  public CompletableFuture<Space> space() {
    return look(drive::space);
  }

  private SimFile existing(String name) throws NoSuchFileException {
    SimFile file = drive.files.get(prefix + name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private <T> CompletableFuture<T> look(Callable<T> reading) {
    return background.later(drive::drawLatency, reading);
  }
}
