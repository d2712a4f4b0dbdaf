package quillstone.engine.format;

import quillstone.engine.io.Section;
import quillstone.engine.segment.Positions;

/** What it takes, beside a {@link TermEntry}, to read a term of one field. */
record FieldData(Section section, int documents, PositionExtents extents) {
  Positions positions(TermEntry term) {
    return extents.open(section, term.positions(), term.size());
  }
}
