package quillstone.index.format;

import quillstone.index.io.Section;
import quillstone.index.segment.Positions;

/** What it takes, beside a {@link TermEntry}, to read a term of one field. */
public record FieldData(Section section, int version, int documents, PositionExtents extents) {
  boolean isOldest() {
    return version == WrittenSegment.OLDEST_VERSION;
  }

  Positions positions(TermEntry term) {
    return extents.open(section, term.positions(), term.size());
  }
}
