package quillstone.transport.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.runtime.GradualFiles;
import quillstone.model.runtime.IdleThreads;

/**
 * A folder on a real disk. One thread makes every change, in order, and owns the open files. Reads
 * have their own thread, so that a stalled fsync does not hold them up.
 */
public final class FileDisk implements Disk, AutoCloseable {
  /** The JDK copies through a native buffer of the size asked for, and keeps it for the thread. */
  private static final int CHUNK_BYTES = 1 << 20;

  private interface Step {
    void run() throws IOException;
  }

  private record Failure(IOException cause, long nanos) {}

  private final Path folder;
  private final FileStore device;
  private final DiskGate gate;
  private final ExecutorService writer;
  private final ExecutorService reader;
  private final Map<String, FileChannel> appending = new HashMap<>();
  private final Set<String> durablyNamed = new HashSet<>();
  private final Map<String, Failure> failures = new ConcurrentHashMap<>();
  private volatile OptionalLong changeBeganNanos = OptionalLong.empty();

  public FileDisk(Path folder, DiskGate gate) throws IOException {
    DurableFiles.createFolders(folder);
    this.folder = folder;
    this.device = Files.getFileStore(folder);
    this.gate = gate;
    this.writer = thread(folder.getFileName() + "-write");
    this.reader = thread(folder.getFileName() + "-read");
  }

  /** Whether one write or sync has been under way for longer than this. Any thread may ask. */
  public boolean isStuck(Duration longest) {
    OptionalLong began = changeBeganNanos;
    return began.isPresent() && System.nanoTime() - began.getAsLong() > longest.toNanos();
  }

  /**
   * Why a change of some file has failed within this time, unless that file has been made durable
   * since. Any thread may ask.
   */
  public Optional<IOException> failureWithin(Duration time) {
    failures.values().removeIf(failure -> System.nanoTime() - failure.nanos > time.toNanos());
    return failures.values().stream().map(Failure::cause).findAny();
  }

  @Override
  public CompletableFuture<List<FileInfo>> list() {
    return submit(
        writer,
        () -> {
          var files = new ArrayList<FileInfo>();
          try (var paths = Files.list(folder)) {
            for (Path path : paths.filter(p -> !DurableFiles.isScratch(p)).sorted().toList()) {
              files.add(new FileInfo(path.getFileName().toString(), Files.size(path)));
            }
          }
          return files;
        });
  }

  @Override
  public CompletableFuture<byte[]> read(String name, long offset, int length) {
    return submit(
        reader,
        () -> {
          try (var file = FileChannel.open(folder.resolve(name), READ)) {
            byte[] bytes = new byte[Math.clamp(file.size() - offset, 0, length)];
            for (int done = 0; done < bytes.length; ) {
              int read = file.read(chunk(bytes, done), offset + done);
              if (read < 0) {
                throw new IOException(name + " was cut short while it was being read");
              }
              done += read;
            }
            return bytes;
          }
        });
  }

  @Override
  public CompletableFuture<Void> append(String name, byte[] bytes) {
    return change(
        name,
        () -> {
          FileChannel file = open(name);
          for (int done = 0; done < bytes.length; ) {
            done += file.write(chunk(bytes, done));
          }
        });
  }

  @Override
  public CompletableFuture<Void> sync(String name) {
    return change(
        name,
        () -> {
          open(name).force(false);
          if (!durablyNamed.contains(name)) {
            DurableFiles.syncFolder(folder);
            durablyNamed.add(name);
          }
          failures.remove(name);
        });
  }

  @Override
  public CompletableFuture<Void> truncate(String name, long bytes) {
    return change(name, () -> open(name).truncate(bytes).force(true));
  }

  @Override
  public CompletableFuture<Void> replace(String name, byte[] bytes) {
    return change(
        name,
        () -> {
          forget(name);
          DurableFiles.replace(folder.resolve(name), bytes);
          failures.remove(name);
        });
  }

  /** Freeing a large file takes tens of milliseconds, so it is left to the other thread. */
  @Override
  public CompletableFuture<Void> delete(String name) {
    return change(
        name,
        () -> {
          forget(name);
          GradualFiles.Unlinked unlinked = GradualFiles.unlink(folder.resolve(name));
          try {
            // Until then a power loss could bring the name back, on a file cut short.
            DurableFiles.syncFolder(folder);
            reader.execute(unlinked::free);
          } catch (RejectedExecutionException _) {
            unlinked.close();
          } catch (IOException e) {
            unlinked.close();
            throw e;
          }
        });
  }

  @Override
  public CompletableFuture<Space> space() {
    return submit(reader, () -> Space.of(device));
  }

  /**
   * Closes the files once the queued changes are made. It does not wait, as the disk may be
   * stalled.
   */
  @Override
  public void close() {
    writer.execute(() -> IOUtils.closeWhileHandlingException(appending.values()));
    writer.shutdown();
    reader.shutdown();
  }

  private FileChannel open(String name) throws IOException {
    FileChannel file = appending.get(name);
    if (file == null) {
      file = FileChannel.open(folder.resolve(name), CREATE, WRITE, APPEND);
      appending.put(name, file);
    }
    return file;
  }

  private void forget(String name) throws IOException {
    durablyNamed.remove(name);
    IOUtils.close(appending.remove(name));
  }

  private CompletableFuture<Void> change(String name, Step step) {
    return submit(
        writer,
        () -> {
          changeBeganNanos = OptionalLong.of(System.nanoTime());
          try {
            gate.pass();
            step.run();
          } catch (IOException e) {
            failures.put(name, new Failure(e, System.nanoTime()));
            throw e;
          } finally {
            changeBeganNanos = OptionalLong.empty();
          }
          return null;
        });
  }

  private static <T> CompletableFuture<T> submit(ExecutorService thread, Callable<T> work) {
    var result = new CompletableFuture<T>();
    try {
      thread.execute(
          () -> {
            try {
              result.complete(work.call());
            } catch (Exception e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new IOException("the disk is closed", e));
    }
    return result;
  }

  private static ByteBuffer chunk(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes, from, Math.min(CHUNK_BYTES, bytes.length - from));
  }

  private static ExecutorService thread(String name) {
    return IdleThreads.endIn(
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory()));
  }
}
