package quillstone.store.upkeep;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.CorruptSectionException;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.UnknownVersionException;

/** Reads files at a start, so that no error of the disk is taken for damage. */
public record PatientReader(IndexFolder folder, Duration badSectorAge) {
  private static final Logger LOG = LoggerFactory.getLogger(PatientReader.class);

  /**
   * Makes a read of the named file until it works, for as long as the rest of the disk does.
   *
   * @throws CorruptSectionException if the file is missing, is wrong or has a bad sector
   * @throws IOException if the fault is not the file's
   */
  public <T extends @Nullable Object> T read(String name, IOSupplier<T> read) throws IOException {
    var failure = new ReadFailure(folder, name, badSectorAge);
    for (boolean first = true; ; first = false) {
      try {
        return readOnce(read);
      } catch (UnknownVersionException e) {
        throw e;
      } catch (NoSuchFileException _) {
        throw new CorruptSectionException(name + " is missing");
      } catch (IOException e) {
        switch (failure.again(e)) {
          case NOT_THE_FILE ->
              throw new IOException(
                  "cannot read %s, and has removed nothing: %s"
                      .formatted(folder.path().resolve(name), e.getMessage()),
                  e);
          case BAD_SECTOR -> throw new CorruptSectionException(name + " has a bad sector");
          case TOO_EARLY -> {
            if (first) {
              LOG.warn("{} is unreadable for now: {}", name, e.getMessage());
            }
            LockSupport.parkNanos(ReadFailure.pause(badSectorAge).toNanos());
          }
        }
      }
    }
  }

  private static <T extends @Nullable Object> T readOnce(IOSupplier<T> read) throws IOException {
    try {
      return read.get();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }
}
