package quillstone.engine.format;

import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.segment.Postings;

/**
 * What the dictionary knows of a term: the number of its postings, their highest impact, and where
 * its positions end. The postings start there too, unless they are so few that they follow in the
 * dictionary itself. A prefix with hundreds of rare spellings then reads one stretch of memory.
 */
record TermEntry(int size, int maxImpact, long positionsEnd, long postingsOffset) {
  static final int MAX_INLINE_POSTINGS = 16;

  static TermEntry read(SectionInput in) {
    int size = in.readVInt();
    int maxImpact = in.readByte();
    long positionsEnd = in.readVLong();
    if (size > MAX_INLINE_POSTINGS) {
      return new TermEntry(size, maxImpact, positionsEnd, positionsEnd);
    }
    long inline = in.position();
    in.skip((long) size * Integer.BYTES);
    return new TermEntry(size, maxImpact, positionsEnd, inline);
  }

  Postings open(Section section, int documents) {
    PostingsLayout layout = PostingsLayout.of(size, documents);
    section.check(postingsOffset, postingsOffset + layout.bytes(size, documents));
    return layout == PostingsLayout.LIST
        ? new MappedListPostings(section, this)
        : new BitmapPostings(section, this, documents, layout == PostingsLayout.DENSE);
  }
}
