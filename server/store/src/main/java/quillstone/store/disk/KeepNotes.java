package quillstone.store.disk;

import java.io.IOException;
import java.nio.file.Files;

/** Empty files that each say of a damaged segment that it may have the last copies of versions. */
public record KeepNotes(IndexFolder folder) {
  private static final String SUFFIX = ".keep";

  public void add(String segment) throws IOException {
    folder.replace(segment + SUFFIX, new byte[0]);
  }

  /** Whether both the segment and its note are there, or the disk cannot tell. */
  public boolean keeps(String segment) {
    return !Files.notExists(folder.path().resolve(segment + SUFFIX))
        && !Files.notExists(folder.path().resolve(segment));
  }

  public void remove(String segment) throws IOException {
    folder.delete(segment + SUFFIX);
  }
}
