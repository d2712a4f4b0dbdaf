package quillstone.store.upkeep;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import quillstone.store.disk.IndexFolder;

/**
 * A read that keeps failing. Replicas often share a storage service, so it counts as a bad sector
 * only once it has failed for a long time in which the rest of the disk worked. Owned by one
 * thread.
 */
final class ReadFailure {
  /** What a further failure shows. */
  enum Verdict {
    /** The disk fails as a whole, or the process may not open files. That says nothing of this. */
    NOT_THE_FILE,
    TOO_EARLY,
    BAD_SECTOR
  }

  /** However long a stall or a pause between two tries was, it proves nothing. */
  private static final int MIN_TRIES = 30;

  /** It waits so many times as long if no segment can be read, which is unlike a bad sector. */
  private static final int DOUBT = 20;

  private final IndexFolder folder;
  private final String name;
  private final long patienceNanos;
  private long sinceNanos;
  private int tries;

  ReadFailure(IndexFolder folder, String name, Duration patience) {
    this.folder = folder;
    this.name = name;
    patienceNanos = patience.toNanos();
  }

  /** The time to leave between tries. */
  static Duration pause(Duration patience) {
    return patience.dividedBy(MIN_TRIES);
  }

  /** Notes that the read has failed once more. */
  Verdict again(IOException failure) {
    boolean unopened =
        failure instanceof FileSystemException && !(failure instanceof NoSuchFileException);
    if ((unopened && !folder.lacksInode(name)) || !folder.passesProbe()) {
      tries = 0;
      return Verdict.NOT_THE_FILE;
    }
    if (tries++ == 0) {
      sinceNanos = System.nanoTime();
    }
    long ageNanos = System.nanoTime() - sinceNanos;
    boolean proven =
        tries >= MIN_TRIES
            && ageNanos >= patienceNanos
            && (ageNanos >= DOUBT * patienceNanos || !folder.failsEverySegment());
    return proven ? Verdict.BAD_SECTOR : Verdict.TOO_EARLY;
  }
}
