package quillstone.control.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.Memory;
import quillstone.control.log.StoredFormat;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * Ties a disk to one cluster, and remembers how far the controllers' log had come, so that after a
 * cold start the nodes can expose controllers with old disks.
 */
public final class MemoryFile {

  private static final Logger LOG = LoggerFactory.getLogger(MemoryFile.class);
  private static final String NAME = "membership";
  private static final int MAX_BYTES = 4096;
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final StoredFormat<Memory> FORMAT =
      new StoredFormat<>("the membership file", 1, Codec.of(Memory.class));

  private final Loop loop;
  private final Disk disk;
  private Memory stored = Memory.BLANK;

  /** The latest that a controller has told of, though the node may hold no state of it. */
  private Memory told = Memory.BLANK;

  private boolean loaded;
  private boolean writing;
  private long restUntilNanos;
  private long eraOfLastWrite;

  public MemoryFile(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    restUntilNanos = loop.nanos();
  }

  public static Path in(Path folder) {
    return folder.resolve(NAME);
  }

  /** The cluster that the file in this folder names, or 0. It blocks, so it is for a start only. */
  public static long clusterIn(Path folder) throws IOException {
    try {
      return FORMAT.decode(Files.readAllBytes(in(folder))).cluster();
    } catch (NoSuchFileException | MalformedException _) {
      return 0;
    }
  }

  public void load(Runnable onLoaded, Consumer<Throwable> onRefusal) {
    Runnable done =
        () -> {
          loaded = true;
          onLoaded.run();
        };
    loop.when(
        disk.list(),
        files -> {
          if (files.stream().anyMatch(file -> file.name().equals(NAME))) {
            loop.when(disk.read(NAME, 0, MAX_BYTES), b -> parse(b, done, onRefusal), onRefusal);
          } else {
            done.run();
          }
        },
        onRefusal);
  }

  /** The one that is stored, or 0. */
  public long cluster() {
    return stored.cluster();
  }

  public boolean hasCluster() {
    return stored.cluster() != 0;
  }

  /** Whether this disk may serve the cluster. */
  public boolean admits(long cluster) {
    return loaded && (!hasCluster() || stored.cluster() == cluster);
  }

  /** Notes a position of this cluster that the node has heard of. */
  public void note(Memory heard) {
    told = later(heard, told);
  }

  public boolean hasStoredEraOfNews() {
    return stored.position().era() >= told.position().era();
  }

  /** The latest of what is stored, what was noted and what is given. */
  public Memory latest(Memory current) {
    return later(current, later(told, stored));
  }

  private static Memory later(Memory one, Memory other) {
    return one.position().reaches(other.position()) ? one : other;
  }

  /**
   * Stores a later memory, unless a write is under way or was made a moment ago. A new era does not
   * wait for that, since the node is about to stop.
   */
  public void keep(Memory held, Runnable onStored) {
    Memory current = latest(held);
    boolean rests = loop.nanos() - restUntilNanos < 0 && current.position().era() == eraOfLastWrite;
    if (writing || rests || stored.position().reaches(current.position())) {
      return;
    }
    eraOfLastWrite = current.position().era();
    writing = true;
    loop.when(
        disk.replace(NAME, FORMAT.encode(current)),
        _ -> {
          stored = current;
          rest();
          onStored.run();
        },
        failure -> {
          LOG.warn("Cannot write the membership file: {}", failure.toString());
          rest();
        });
  }

  private void rest() {
    writing = false;
    restUntilNanos = loop.nanos() + PERIOD_NANOS;
  }

  private void parse(byte[] bytes, Runnable onLoaded, Consumer<Throwable> onRefusal) {
    try {
      stored = FORMAT.decode(bytes);
    } catch (MalformedException damage) {
      LOG.warn("Writing the membership file afresh: {}", damage.getMessage());
    } catch (StoredFormat.UnknownVersionException refusal) {
      onRefusal.accept(refusal);
      return;
    }
    onLoaded.run();
  }
}
