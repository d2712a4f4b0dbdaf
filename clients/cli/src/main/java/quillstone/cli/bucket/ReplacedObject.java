package quillstone.cli.bucket;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.TextLines;

/** New content for an object, which takes the place only of what its writer has looked at. */
public final class ReplacedObject implements Closeable {
  private final ObjectStore store;
  private final Location.InBucket object;
  private final ObjectWriter writer;
  private ObjectWriter.Condition seen = ObjectWriter.Condition.ABSENT;

  ReplacedObject(ObjectStore store, Location.InBucket object) {
    this.store = store;
    this.object = object;
    writer = new ObjectWriter(store, object);
  }

  public OutputStream stream() {
    return writer.stream();
  }

  /** What the object has now, or null if there is none. */
  public @Nullable TextLines earlier() throws IOException {
    try {
      var reader = new ObjectReader(store, object);
      seen = new ObjectWriter.Condition(reader.tag(), null);
      return new TextLines(object.toString(), reader);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /**
   * Fails if the object has changed since {@link #earlier}. After an {@link OvertakenException} the
   * caller must write it anew.
   */
  public void commit() throws IOException {
    ExclusiveCommit.replace(writer, seen);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
