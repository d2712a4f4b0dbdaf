package quillstone.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.ByteSource;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.io.SectionFile;
import quillstone.index.io.SectionInput;
import quillstone.store.SummaryPacker;

/** The start of the directory of a segment's versions, which is all that it takes to read them. */
record VersionDirectory(
    long identity, SourceDictionary dictionary, Map<Listing, VersionTable> tables) {
  /** Where the versions of a whole file begin. */
  static long indexBytesOf(ByteSource file, Route route) throws IOException {
    long end = file.size() - Long.BYTES;
    long indexBytes =
        end < 0 ? -1 : (long) BitUtil.VH_LE_LONG.get(file.readBytes(end, Long.BYTES, route), 0);
    if (indexBytes < 0 || indexBytes > end) {
      throw new CorruptSectionException("the end of the file is damaged or missing");
    }
    return indexBytes;
  }

  static SectionFile versionsOf(ByteSource file, long indexBytes, Route route) throws IOException {
    return SectionFile.read(file, indexBytes, file.size() - Long.BYTES, route);
  }

  static VersionDirectory read(String name, Section versions, SectionInput in, boolean hasDocuments)
      throws UnknownVersionException {
    int version = in.readVInt();
    if (version < SegmentFile.OLDEST_VERSION || version > SegmentFile.VERSION) {
      throw new UnknownVersionException(name, version, SegmentFile.VERSION);
    }
    long identity = in.readVLong();
    var summaries = SummaryPacker.read(in);
    var dictionary = new SourceDictionary(in.readBytes());
    var tables = new EnumMap<Listing, VersionTable>(Listing.class);
    for (Listing listing : Listing.values()) {
      tables.put(
          listing, new VersionTable(versions, in, summaries, dictionary, hasDocuments, version));
    }
    return new VersionDirectory(identity, dictionary, tables);
  }

  VersionTable table(Listing listing) {
    return requireNonNull(tables.get(listing));
  }
}
