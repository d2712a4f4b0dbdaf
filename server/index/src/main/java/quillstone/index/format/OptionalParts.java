package quillstone.index.format;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;

/**
 * The parts of a field's directory, or of a segment's, that a reader can do without. Each has a tag
 * and a length, so a new kind needs no new version of the format. A zero follows the last.
 */
final class OptionalParts {
  /** A tag never changes, and is never used again. */
  enum Kind {
    ZONES(1);

    final int tag;

    Kind(int tag) {
      this.tag = tag;
    }
  }

  private final Map<Integer, SectionInput> parts = new HashMap<>();

  OptionalParts(Section section, int version, SectionInput directory) {
    for (int tag; version > WrittenSegment.OLDEST_VERSION && (tag = directory.readVInt()) != 0; ) {
      long length = directory.readVLong();
      parts.put(tag, new SectionInput(section, directory.position()));
      directory.skip(length);
    }
  }

  static void write(Kind kind, IOConsumer<DataOutput> content, DataOutput directory)
      throws IOException {
    var bytes = new ByteBuffersDataOutput();
    content.accept(bytes);
    directory.writeVInt(kind.tag);
    directory.writeVLong(bytes.size());
    bytes.copyTo(directory);
  }

  static void finish(DataOutput directory) throws IOException {
    directory.writeVInt(0);
  }

  <T> @Nullable T read(Kind kind, Function<SectionInput, T> reader) {
    SectionInput part = parts.get(kind.tag);
    return part == null ? null : reader.apply(part);
  }
}
