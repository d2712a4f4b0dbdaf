package quillstone.store.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.function.Supplier;
import org.apache.lucene.util.IOConsumer;
import quillstone.index.io.BlockPool;
import quillstone.index.io.BlockUnavailableException;
import quillstone.index.io.ByteSource;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.FileSource;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.Section;
import quillstone.index.io.SectionFile;
import quillstone.index.io.SectionInput;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.store.legacy.DictionaryFinder;

/**
 * Reads the versions that are sound out of a damaged segment. Each row and each body has a checksum
 * of its own, so nothing else in the file need be right.
 */
public final class SegmentRemains {
  /** How much of a file was found. */
  public enum Found {
    ALL,
    /** Every row was reached, and some rows or bodies failed. */
    ALL_THAT_PASSED,
    /** Every read worked, and more may be in the file than could be reached. */
    SOME,
    /** A read failed, so what was not found may be sound, and another try may find it. */
    ALL_THAT_COULD_BE_READ
  }

  private final Manifest.Entry entry;
  private final BitSet dead;
  private final IOConsumer<Change> action;

  /** The numbers of the rows that have been found. */
  private final BitSet taken = new BitSet();

  private boolean bodiesSound = true;

  /** The end of the last body that a sound row names. Every row lies after it. */
  private long bodiesEnd;

  private SegmentRemains(Manifest.Entry entry, IOConsumer<Change> action) {
    this.entry = entry;
    this.action = action;
    dead = BitSet.valueOf(entry.dead());
  }

  /** Gives each sound version that counts, by the entry's shards and mask. */
  public static Found read(
      IndexFolder folder, BlockPool pool, Manifest.Entry entry, IOConsumer<Change> action)
      throws IOException {
    if (folder.lacksInode(entry.file())) {
      return Found.ALL_THAT_COULD_BE_READ;
    }
    try (FileSource file = folder.open(entry.file());
        var sections = new OwnedSections(pool)) {
      var watched = new WatchedSource(file);
      Found found = new SegmentRemains(entry, action).read(watched, sections);
      return found != Found.ALL && watched.hasFailed() ? Found.ALL_THAT_COULD_BE_READ : found;
    } catch (NoSuchFileException _) {
      return Found.ALL_THAT_COULD_BE_READ;
    }
  }

  private Found read(ByteSource file, OwnedSections sections) throws IOException {
    Section versions;
    VersionDirectory directory;
    try {
      long indexBytes = VersionDirectory.indexBytesOf(file, Route.CACHED);
      Section sound =
          sections.exclusive(VersionDirectory.versionsOf(file, indexBytes, Route.CACHED));
      sound.pin(sound.root(), sound.size());
      versions = sections.exclusive(SectionFile.unchecked(file, indexBytes));
      var in = new SectionInput(sound, sound.root());
      directory = VersionDirectory.read(entry.file(), versions, in, indexBytes > 0);
    } catch (UnknownVersionException _) {
      return Found.SOME;
    } catch (BlockUnavailableException e) {
      throw e;
    } catch (IOException | RuntimeException _) {
      readWithoutDirectory(file, sections);
      return Found.SOME;
    }
    try (SourceDictionary dictionary = directory.dictionary()) {
      if (!entry.isIdentity(directory.identity())) {
        return Found.SOME;
      }
      VersionTable table = directory.table(Listing.ALL);
      table.forEachSound(
          (number, row) -> {
            if (row.content() instanceof VersionTable.InFile content) {
              bodiesEnd = Math.max(bodiesEnd, content.place().end());
            }
            take(
                number, row.isDocument() ? row.doc() : number, row.key(), row.version(), row::body);
          });
      if (taken.cardinality() < table.size()) {
        // What is damaged may be only their offsets.
        scan(versions, bodiesEnd, dictionary);
      }
      return taken.cardinality() == table.size() && bodiesSound ? Found.ALL : Found.ALL_THAT_PASSED;
    }
  }

  private void readWithoutDirectory(ByteSource file, OwnedSections sections) throws IOException {
    // A file of tombstones has no index, so the first section that ends in it is its versions.
    long firstEnd = SectionFile.firstEndIn(file);
    long indexBytes = firstEnd >= file.size() - Long.BYTES ? 0 : firstEnd;
    Section versions = sections.exclusive(SectionFile.unchecked(file, indexBytes));
    byte[] spare = SourceDictionary.readSpare(versions);
    try (var dictionary =
        new SourceDictionary(spare.length > 0 ? spare : DictionaryFinder.find(versions))) {
      scan(versions, spare.length, dictionary);
    }
  }

  private void scan(Section versions, long from, SourceDictionary dictionary) throws IOException {
    new RowScanner(versions)
        .forEach(
            from,
            row ->
                take(
                    row.number(),
                    row.doc(),
                    row.key(),
                    row.version(),
                    () -> row.place().readBody(versions, dictionary)));
  }

  /** A file of tombstones has no mask. */
  private void take(int number, int doc, VersionKey key, Version version, Supplier<byte[]> text)
      throws IOException {
    if (!taken.get(number) && !dead.get(doc) && entry.shards().contains(key.shard())) {
      give(key, version, text);
    }

    taken.set(number);
  }

  private void give(VersionKey key, Version version, Supplier<byte[]> text) throws IOException {
    byte[] body;
    try {
      body = text.get();
    } catch (RuntimeException _) {
      bodiesSound = false;
      return;
    }
    action.accept(new Change(key.toKey(), version, body));
  }
}
