package quillstone.engine.store.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import org.apache.lucene.util.IOConsumer;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.model.document.Change;

/**
 * Reads the versions that are sound out of a damaged segment. Each row and each body has a checksum
 * of its own, so nothing else in the file need be right, as long as it still leads to them.
 */
public final class SegmentRemains {
  /** How much of a file was found. */
  public enum Found {
    ALL,
    /** Every row was reached, and some rows or bodies failed. */
    ALL_THAT_PASSED,
    /** More may be in the file than could be reached. */
    SOME
  }

  private final Manifest.Entry entry;
  private final BitSet dead;
  private final IOConsumer<Change> action;
  private boolean directorySound = true;
  private boolean bodiesSound = true;

  private SegmentRemains(Manifest.Entry entry, IOConsumer<Change> action) {
    this.entry = entry;
    this.action = action;
    dead = BitSet.valueOf(entry.dead());
  }

  /** Gives each sound version that counts, by the entry's shards and mask. */
  public static Found read(IndexFolder folder, Manifest.Entry entry, IOConsumer<Change> action)
      throws IOException {
    try (var arena = Arena.ofConfined()) {
      return new SegmentRemains(entry, action).read(folder.map(entry.file(), arena));
    } catch (NoSuchFileException _) {
      return Found.SOME;
    }
  }

  private Found read(MemorySegment file) throws IOException {
    VersionDirectory directory;
    try {
      PageAdvice.readOnlyWhatIsTouched(file);
      long indexBytes = VersionDirectory.indexBytesOf(file);
      Section versions = open(VersionDirectory.versionsOf(file, indexBytes));
      var in = new SectionInput(versions, versions.root());
      directory = VersionDirectory.read(entry.file(), versions, in, indexBytes > 0);
    } catch (UnknownVersionException | RuntimeException | InternalError _) {
      return Found.SOME;
    }
    try (var _ = directory.dictionary()) {
      if (!entry.isIdentity(directory.identity())) {
        return Found.SOME;
      }
      boolean rowsSound = directory.table(Listing.ALL).forEachSound(this::take);
      if (!directorySound) {
        return Found.SOME;
      }
      return rowsSound && bodiesSound ? Found.ALL : Found.ALL_THAT_PASSED;
    }
  }

  private Section open(MemorySegment versions) {
    try {
      var section = new Section(versions);
      section.checkFrom(section.root());
      return section;
    } catch (CorruptSectionException | InternalError _) {
      directorySound = false;
      return Section.unchecked(versions);
    }
  }

  private void take(StoredVersion version) throws IOException {
    if (!entry.shards().contains(version.shard())
        || (version.isDocument() && dead.get(version.doc()))) {
      return;
    }
    // A damaged dictionary would change the text, and nothing would show it.
    if (!directorySound
        && version.content() instanceof VersionTable.InFile stored
        && stored.place().needsDictionary()) {
      return;
    }
    byte[] body;
    try {
      body = version.body();
    } catch (RuntimeException | InternalError _) {
      bodiesSound = false;
      return;
    }
    action.accept(new Change(version.key().toKey(), version.version(), body));
  }
}
