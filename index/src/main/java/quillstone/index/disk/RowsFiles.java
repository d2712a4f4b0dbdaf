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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private record Saved(String name, int documents, long bytes) {}

  private final Archive archive;
  private final IndexFolder folder;
  private final Map<PackedSegment, Saved> saved = new ConcurrentHashMap<>();
  private final LongAdder restored = new LongAdder();

  public RowsFiles(Archive archive, IndexFolder folder) {
    this.archive = archive;
    this.folder = folder;
  }

  public List<String> names() throws IOException {
    return Arrays.stream(folder.listAll()).filter(name -> name.endsWith(RowsFile.SUFFIX)).toList();
  }

  /** The file's contents, or null if it is of no use, for whatever reason. */
  public @Nullable RowsFile read(String name, int maxDocuments) {
    try (IndexInput in = folder.openInput(name, IOContext.READONCE)) {
      RowsFile file = RowsFile.read(in, maxDocuments);
      if (!file.archive().equals(archive)) {
        throw new IOException("it was made for another collection");
      }
      return file;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}, which only makes this start slower: {}", name, e.toString());
      return null;
    }
  }

  /** Notes that the segment was made of some of the file's documents, and of no others. */
  public void adopt(String name, int documents, PackedSegment segment) {
    restored.add(segment.size());
    note(name, documents, segment);
  }

  /** How many documents did not have to be analyzed at the start. */
  public long restored() {
    return restored.sum();
  }

  public boolean has(LiveRows rows) {
    return saved.containsKey(rows.segment());
  }

  /** Documents never come back to life, so it is enough to count them. */
  public boolean hasOnly(LiveRows rows) {
    Saved file = saved.get(rows.segment());
    return file != null && file.documents() == rows.count();
  }

  /**
   * Gives the segment a new file. If that fails, what was written stays until {@link #keepOnly}.
   */
  public void write(LiveRows rows) throws IOException {
    String name = UUID.randomUUID() + RowsFile.SUFFIX;
    try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
      RowsWriter.write(archive, rows, out);
    }
    Saved old = saved.get(rows.segment());
    note(name, rows.count(), rows.segment());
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
  }

  public long bytes() {
    return saved.values().stream().mapToLong(Saved::bytes).sum();
  }

  private void note(String name, int documents, PackedSegment segment) {
    long bytes = folder.getDirectory().resolve(name).toFile().length();
    saved.put(segment, new Saved(name, documents, bytes));
  }
}
