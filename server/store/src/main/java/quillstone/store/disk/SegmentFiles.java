package quillstone.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.schema.Mapping;

/**
 * The segments of one folder: names them, writes them, opens them and removes them.
 *
 * <p>Invariant: a segment is wanted from before its file is made until its last reference is
 * released, and every manifest that may be on the disk holds a reference. A name is never used
 * again. So a segment in the folder that is not wanted, a <em>stray</em>, can always be removed.
 */
public final class SegmentFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})\\.segment");
  private static final Pattern NAME_IN_ANY_FORMAT =
      Pattern.compile("(?:shard-([0-9]{1,5})-)?" + NAME);

  private final IndexFolder folder;

  private final BlockPool pool;
  private final Executor janitor;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Set<SegmentFile> open = ConcurrentHashMap.newKeySet();

  /**
   * How many want each: its open file, and those who {@link #keep} it. Until {@link #keepOnly} says
   * otherwise, all that the folder had at the start is among them.
   */
  private final Map<String, Integer> wanted = new ConcurrentHashMap<>();

  private volatile Mapping mapping;
  private volatile boolean mayHaveStrays;
  private volatile boolean repairing;

  /** The janitor removes files, so that whoever releases a segment never waits for the disk. */
  public SegmentFiles(IndexFolder folder, Mapping mapping, BlockPool pool, Executor janitor)
      throws IOException {
    this.folder = folder;
    this.mapping = mapping;
    this.pool = pool;
    this.janitor = janitor;
    for (String name : list()) {
      wanted.put(name, 1);
      noteName(name);
    }
  }

  public static boolean isSegment(String name) {
    return NAME.matcher(name).matches();
  }

  /** Those of the shards that a segment of this name can have. In format 1 each had one. */
  public static ShardSet shardsByName(String name, ShardSet all) {
    var parts = NAME_IN_ANY_FORMAT.matcher(name);
    String only = parts.matches() ? parts.group(1) : null;
    return only == null ? all : all.filter(shard -> shard == Integer.parseInt(only));
  }

  public IndexFolder folder() {
    return folder;
  }

  /** The latest, which has the fields of every segment and write buffer. */
  public Mapping mapping() {
    return mapping;
  }

  /** Goes by this mapping from now on. It must have the fields of every segment. */
  public void extend(Mapping later) {
    mapping = later;
  }

  /** About the heap that the open files take. */
  public long heapBytes() {
    return all().stream().mapToLong(SegmentFile::heapBytes).sum();
  }

  public BlockPool pool() {
    return pool;
  }

  /** Every segment that is open, whether or not the index has it. */
  public List<SegmentFile> all() {
    return List.copyOf(open);
  }

  /** Those of the shards that the folder's segments may have. One that is not open may have any. */
  public ShardSet shardsInFolder(ShardSet all) throws IOException {
    Set<String> known = open.stream().map(SegmentFile::name).collect(Collectors.toSet());
    return known.containsAll(list()) ? ShardSet.unionOf(all(), SegmentFile::shards) : all;
  }

  /** Of the segments that go once their readers are done. */
  public long retiredBytes() {
    return open.stream().filter(SegmentFile::isRetired).mapToLong(SegmentFile::bytes).sum();
  }

  /** The room that they have yet to give back. */
  public long returningBytes() {
    return folder.freeingBytes()
        + open.stream()
            .filter(file -> file.isRetired() && wanted.containsKey(file.name()))
            .mapToLong(SegmentFile::bytes)
            .sum();
  }

  /** The segments in the folder, those of format 1 included. */
  public List<String> list() throws IOException {
    return folder.list().stream().filter(NAME_IN_ANY_FORMAT.asMatchPredicate()).toList();
  }

  /** Keeps a segment that is wanted now in the folder, open or not, until it is let go. */
  public void keep(String name) {
    wanted.merge(name, 1, Integer::sum);
  }

  /** It blocks while the file is removed. */
  public void letGo(String name) {
    discard(name);
  }

  /**
   * Says whether damaged segments are kept. Meanwhile even small segments are packed, or what is
   * stored again could take several times the room that it had, and never fit.
   */
  public void noteRepairing(boolean underWay) {
    repairing = underWay;
  }

  /** Opens a segment, and reads only the parts that stay in memory. */
  public SegmentFile open(String name) throws IOException {
    SegmentFile file =
        new SegmentFile(
            name,
            () -> folder.open(name),
            mapping,
            pool,
            unused -> janitor.execute(() -> remove(unused)));
    open.add(file);
    return file;
  }

  /**
   * Writes a segment, syncs it, opens it and reads it back. So a failed fsync is a failed flush or
   * merge, whose sources are still there.
   */
  public SegmentFile write(SegmentFileWriter.Content content) throws IOException {
    // No merge follows on a disk that is near its reserve, so even a small segment is packed there.
    Space space = folder.space();
    return repairing || space.freeBytes() < 2 * space.reserveBytes()
        ? IndexFolder.packingTightly(() -> writeNow(content))
        : writeNow(content);
  }

  private SegmentFile writeNow(SegmentFileWriter.Content content) throws IOException {
    Draft draft = draft();
    try {
      content.write(draft.stream(), newIdentity());
    } catch (IOException | RuntimeException | Error e) {
      draft.abandon();
      throw checked(e);
    }
    return draft.finish();
  }

  public static long newIdentity() {
    return ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
  }

  public Draft draft() throws IOException {
    String name = lastNumber.incrementAndGet() + ".segment";
    wanted.put(name, 1);
    try {
      return new Draft(name, folder.create(name));
    } catch (IOException | RuntimeException | Error e) {
      discard(name);
      throw e;
    }
  }

  /** A segment that is being written. It must be finished or abandoned, once. */
  public final class Draft {
    private final String name;
    private final OutputStream stream;

    private Draft(String name, OutputStream stream) {
      this.name = name;
      this.stream = stream;
    }

    public OutputStream stream() {
      return stream;
    }

    /** Syncs it, opens it and reads it back, or else removes it. */
    public SegmentFile finish() throws IOException {
      SegmentFile file = null;
      try {
        stream.close();
        file = open(name);
        file.verify();
        file.preload();
        return file;
      } catch (IOException | RuntimeException | Error e) {
        if (file == null) {
          discard(name);
        } else {
          file.release();
        }
        throw checked(e);
      }
    }

    public void abandon() {
      IOUtils.closeWhileHandlingException(stream);
      discard(name);
    }
  }

  private static Error checked(Throwable failure) throws IOException {
    return IOUtils.rethrowAlways(
        failure instanceof UncheckedIOException ? requireNonNull(failure.getCause()) : failure);
  }

  /** Makes strays of all other segments, which are what a crash left. Only a start calls it. */
  public void keepOnly(Set<String> names) throws IOException {
    // The last process may have died between renaming a manifest and making that durable.
    folder.syncNames();
    wanted.clear();
    names.forEach(name -> wanted.put(name, 1));
    // A damaged segment may be missing, and may come back.
    names.forEach(this::noteName);
    mayHaveStrays = true;
  }

  /** Takes the strays out of the folder. The janitor frees them, which can take 10 s for a GB. */
  public void unlinkStrays() {
    tryRemoval(
        () -> IOUtils.applyToAll(strays(), name -> janitor.execute(folder.unlink(name)::free)));
  }

  /** Once it returns, no segment that was unwanted before the call is in the folder. */
  public void removeStrays() throws IOException {
    IOUtils.applyToAll(strays(), folder::delete);
  }

  /** Tries again, if a removal has failed. */
  public void retryRemovals() {
    if (mayHaveStrays) {
      mayHaveStrays = false;
      tryRemoval(this::removeStrays);
    }
  }

  /** Closes the files, and leaves them in the folder. */
  @Override
  public void close() {
    open.forEach(SegmentFile::close);
    open.clear();
  }

  /** Likewise for one file, which nothing else may have retained. */
  public void close(SegmentFile file) {
    file.close();
    open.remove(file);
  }

  private List<String> strays() throws IOException {
    return list().stream().filter(name -> !wanted.containsKey(name)).toList();
  }

  private void noteName(String name) {
    var numbered = NAME.matcher(name);
    if (numbered.matches()) {
      lastNumber.accumulateAndGet(Long.parseLong(numbered.group(1)), Math::max);
    }
  }

  private void remove(SegmentFile file) {
    tryRemoval(file::close);
    discard(file.name());
    open.remove(file);
    file.removed().complete(null);
  }

  private void discard(String name) {
    if (wanted.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1) == null) {
      tryRemoval(() -> folder.delete(name));
    }
  }

  private void tryRemoval(IORunnable removal) {
    try {
      removal.run();
    } catch (AlreadyClosedException _) {
      // The node is stopping, and its next start removes what is left.
    } catch (IOException | RuntimeException e) {
      mayHaveStrays = true;
      LOG.warn("Could not remove a segment, and will try again: {}", RedactedFailure.describe(e));
    }
  }
}
