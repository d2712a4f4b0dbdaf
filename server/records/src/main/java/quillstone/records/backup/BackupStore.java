package quillstone.records.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;

/**
 * Where one backup's files are: a folder, or a prefix in a bucket. Its {@code toString} says where.
 * A file that is missing gives a {@link java.nio.file.NoSuchFileException}. Thread-safe.
 */
public interface BackupStore {
  /** A file that is being written. Closing it gives up whatever is not committed. */
  interface Draft extends Closeable {
    OutputStream stream();

    /** Makes it durable, once its stream is closed. */
    void commit() throws IOException;
  }

  /** Makes the place if there is none, and gives the names of all that it has. */
  List<String> prepare() throws IOException;

  InputStream open(String name) throws IOException;

  /** Creates an empty file for this command alone. False if there is one, or it cannot tell. */
  boolean reserve(String name) throws IOException;

  Draft write(String name) throws IOException;

  /** Durably sets a small file. A reader finds the old content or the new. */
  void replace(String name, byte[] content) throws IOException;

  /** Makes files durable that something else may have put there. */
  void force(Collection<String> names) throws IOException;

  /** Like {@link #replace}, but it fails if there is such a file, or another command writes one. */
  void conclude(String name, byte[] content) throws IOException;

  /**
   * Ends a {@link #conclude} that another command has begun, with that one's content, if no other
   * could be given any more. Gives whether it has.
   *
   * @param present as {@link #prepare} has just given them
   */
  default boolean concludeForAnother(String name, List<String> present) throws IOException {
    return false;
  }

  /** Removes these, and whatever interrupted commands have left that has no name. */
  void discard(List<String> names) throws IOException;

  /** The place that a relative path leads to. */
  BackupStore resolve(String path) throws IOException;

  /** The path that {@link #resolve} follows to the other. It fails if there is none. */
  String pathTo(BackupStore other) throws IOException;

  /** For messages. */
  String placeOf(String name);
}
