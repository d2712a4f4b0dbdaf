package quillstone.index.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.schema.Archive;
import quillstone.postings.LiveRows;
import quillstone.postings.segment.PackedSegment;

/**
 * The {@link RowsFile}s of one folder, and the segment that each stands for. Several threads may
 * read at the start. After that, one thread writes and removes.
 *
 * <p>The files are never synced, and no manifest names them: losing one only costs time.
 */
public final class RowsFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RowsFiles.class);

  /** A file that has every live document of its segment, among so many. */
  public record Saved(String name, int documents, boolean hasPostings) {}

  private final Archive archive;
  private final IndexFolder folder;
  private final Map<PackedSegment, Saved> saved = new ConcurrentHashMap<>();
  private final LongAdder restored = new LongAdder();
  private volatile long bytes;

  public RowsFiles(Archive archive, IndexFolder folder) {
    this.archive = archive;
    this.folder = folder;
  }

  public List<String> names() throws IOException {
    return Arrays.stream(folder.listAll()).filter(name -> name.endsWith(RowsFile.SUFFIX)).toList();
  }

  /** The verified file, or null if it is of no use, for whatever reason. */
  public @Nullable RowsFile open(String name, int maxDocuments) {
    IndexInput in = null;
    try {
      in = folder.openInput(name, IOContext.READONCE);
      var file = new RowsFile(in);
      if (!file.archive().equals(archive)) {
        throw new IOException("it was made for another collection");
      }
      if (file.size() > maxDocuments) {
        throw new IOException("its " + file.size() + " documents need a larger heap");
      }
      return file;
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(in);
      LOG.warn(
          "Ignoring {}, which only makes this start slower: {}", name, RedactedFailure.describe(e));
      return null;
    }
  }

  /** Notes that the segment was made of some of the file's documents, and of no others. */
  public void adopt(PackedSegment segment, Saved file, int documents) {
    saved.put(segment, file);
    restored.add(documents);
  }

  /** How many documents did not have to be analyzed at the start. */
  public long restored() {
    return restored.sum();
  }

  public @Nullable Saved of(PackedSegment segment) {
    return saved.get(segment);
  }

  /**
   * Gives the segment a new file. If that fails, what was written stays until {@link #keepOnly}.
   */
  public void write(LiveRows rows, boolean withPostings) throws IOException {
    String name = UUID.randomUUID() + RowsFile.SUFFIX;
    try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
      new RowsWriter(rows, out).write(archive, withPostings);
    }
    Saved old = saved.put(rows.segment(), new Saved(name, rows.count(), withPostings));
    if (old != null) {
      folder.deleteFile(old.name());
    }
  }

  /** Removes every file but those of these segments. */
  public void keepOnly(List<LiveRows> kept) throws IOException {
    saved.keySet().retainAll(kept.stream().map(LiveRows::segment).collect(Collectors.toSet()));
    Set<String> names = saved.values().stream().map(Saved::name).collect(Collectors.toSet());
    for (String name : names()) {
      if (!names.contains(name)) {
        folder.deleteFile(name);
      }
    }
    bytes =
        names.stream()
            .mapToLong(name -> folder.getDirectory().resolve(name).toFile().length())
            .sum();
  }

  /** As of the last {@link #keepOnly}. Any thread may call it, and it never waits for the disk. */
  public long bytes() {
    return bytes;
  }
}
