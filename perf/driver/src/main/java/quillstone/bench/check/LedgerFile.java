package quillstone.bench.check;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import quillstone.bench.workload.Share;

/**
 * Carries a {@link Ledger} from one command to the next: a line of JSON, then a line for each
 * write. Wall-clock times in it only widen or narrow an audit's bounds on statistics.
 */
public final class LedgerFile {
  private static final int VERSION = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * What was loaded.
   *
   * @param text the files of real text, or none for the standard corpus
   * @param wide false for the narrow form of the standard corpus
   * @param passages whether the real text was cut into passages
   */
  public record Contents(
      long seed, long documents, List<String> text, boolean wide, boolean passages) {}

  /**
   * The first line.
   *
   * @param runs how many commands have used the ledger, so that each draws other queries
   * @param writer the driver whose writes follow
   */
  public record Header(int version, Contents contents, long loadedMillis, int runs, Share writer) {
    /** The header for a corpus whose load has just ended. */
    public static Header fresh(Contents contents) {
      return new Header(VERSION, contents, System.currentTimeMillis(), 0, Share.ALL);
    }

    /** The seed of the next command's queries and writes. */
    public long seedForRun() {
      return contents.seed() + ((long) runs << Integer.SIZE);
    }

    public Header afterRun(Share by) {
      return new Header(version, contents, loadedMillis, runs + 1, by);
    }

    public Ledger emptyLedger(Share share) {
      return new Ledger(contents.documents(), toNanos(loadedMillis), share);
    }
  }

  private LedgerFile() {}

  /** Keeps other drivers off the ledger, since each would take the other's writes for lies. */
  public static Closeable lock(Path file) throws IOException {
    return lock(file, /* shared= */ false);
  }

  /** The same, but for those that load other shares of the corpus, and write the same ledger. */
  public static Closeable lockForLoad(Path file) throws IOException {
    return lock(file, /* shared= */ true);
  }

  private static Closeable lock(Path file, boolean shared) throws IOException {
    var channel =
        FileChannel.open(file.resolveSibling(file.getFileName() + ".lock"), CREATE, READ, WRITE);
    try {
      if (channel.tryLock(0, Long.MAX_VALUE, shared) != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // The other driver is in this process.
    }
    channel.close();
    throw new IOException("another driver is using " + file);
  }

  public static Header header(Path file) throws IOException {
    try (BufferedReader in = Files.newBufferedReader(file)) {
      JsonNode header = JSON.readTree(Objects.requireNonNullElse(in.readLine(), ""));
      if (header.path("version").asInt() != VERSION) {
        throw new IOException(file + " is not a ledger of version " + VERSION);
      }
      return JSON.treeToValue(header, Header.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a ledger", e);
    }
  }

  /** Adds the file's writes of the documents that the ledger owns. */
  public static void readInto(Ledger ledger, Path file) throws IOException {
    try (BufferedReader in = Files.newBufferedReader(file)) {
      in.readLine();
      for (String line; (line = in.readLine()) != null; ) {
        String[] fields = line.split(" ", -1);
        long number = Long.parseLong(fields[0]);
        if (ledger.share().owns(number)) {
          Ledger.Entry entry =
              ledger.add(number, Integer.parseInt(fields[1]), Ledger.Action.valueOf(fields[2]));
          ledger.end(entry, Ledger.Status.valueOf(fields[3]), toNanos(Long.parseLong(fields[4])));
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  /** Replaces the file. The ledger takes no more writes, and those in flight stay unknown. */
  public static void write(Path file, Header header, Ledger ledger) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try (BufferedWriter out = Files.newBufferedWriter(draft)) {
      out.write(JSON.writeValueAsString(header) + "\n");
      for (Ledger.Entry entry : ledger.seal()) {
        Ledger.Status status =
            entry.status() == Ledger.Status.IN_FLIGHT ? Ledger.Status.UNKNOWN : entry.status();
        long millis =
            status == Ledger.Status.ACKNOWLEDGED ? toMillis(entry.acknowledgedNanos()) : 0;
        out.write(entry.number() + " " + entry.revision() + " " + entry.action());
        out.write(" " + status + " " + millis + "\n");
      }
    }
    Files.move(draft, file, ATOMIC_MOVE);
  }

  /** Never in the future, whatever the wall clock has done since. */
  private static long toNanos(long millis) {
    return System.nanoTime()
        - MILLISECONDS.toNanos(Math.max(1, System.currentTimeMillis() - millis));
  }

  private static long toMillis(long nanos) {
    return System.currentTimeMillis() - NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}
