package quillstone.index.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import quillstone.index.disk.Contents.Extent;

/** The Lucene files inside a segment's file, as a read-only directory. */
final class PackedDirectory extends CompoundDirectory {
  private final IndexInput file;
  private final Map<String, Extent> extents;

  PackedDirectory(IndexInput file, Map<String, Extent> extents) {
    this.file = file;
    this.extents = extents;
  }

  @Override
  public String[] listAll() {
    return extents.keySet().stream().sorted().toArray(String[]::new);
  }

  @Override
  public long fileLength(String name) throws IOException {
    return extent(name).length();
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    Extent extent = extent(name);
    return file.slice(name, extent.offset(), extent.length());
  }

  @Override
  public Set<String> getPendingDeletions() {
    return Set.of();
  }

  /** The segment verifies its file as a whole. */
  @Override
  public void checkIntegrity() {}

  /** The segment owns the file. */
  @Override
  public void close() {}

  private Extent extent(String name) throws NoSuchFileException {
    Extent extent = extents.get(name);
    if (extent == null) {
      throw new NoSuchFileException(name);
    }
    return extent;
  }
}
