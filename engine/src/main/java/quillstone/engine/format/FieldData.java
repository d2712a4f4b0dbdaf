package quillstone.engine.format;

import quillstone.engine.io.Section;
import quillstone.engine.segment.Positions;

/** What it takes, beside a {@link TermEntry}, to read a term of one field. */
record FieldData(Section section, int documents, PositionExtents extents) {
  Positions positions(TermEntry term) {
    long table = extents.locate(term.positions() >>> MappedPositions.SHIFT_BITS);
    int shift = (int) term.positions() & ((1 << MappedPositions.SHIFT_BITS) - 1);
    return new MappedPositions(section, table, term.size(), shift);
  }
}
