package quillstone.engine.format;

import quillstone.engine.io.Section;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Positions;

/** Postings in the layout {@link PostingsLayout#LIST}. */
final class MappedListPostings extends ListPostings {
  private final Section section;
  private final long offset;
  private final long positionsEnd;

  MappedListPostings(Section section, TermEntry term) {
    super(term.size(), term.maxImpact());
    this.section = section;
    offset = term.postingsOffset();
    positionsEnd = term.positionsEnd();
  }

  @Override
  protected int entry(int rank) {
    return section.getInt(offset + (long) rank * Integer.BYTES);
  }

  @Override
  public Positions positions() {
    return new MappedPositions(section, positionsEnd, size());
  }
}
