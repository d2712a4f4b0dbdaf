package quillstone.engine.format;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.segment.Postings;

/**
 * What the dictionary knows of a term.
 *
 * @param offset where its postings start, and its positions end
 */
record TermEntry(int size, int maxImpact, long offset) {
  static TermEntry read(SectionInput in) {
    return new TermEntry(in.readVInt(), in.readByte(), in.readVLong());
  }

  void write(DataOutput out) throws IOException {
    out.writeVInt(size);
    out.writeByte((byte) maxImpact);
    out.writeVLong(offset);
  }

  Postings open(Section section, int documents) {
    PostingsLayout layout = PostingsLayout.of(size, documents);
    section.check(offset, offset + layout.bytes(size, documents));
    return layout == PostingsLayout.LIST
        ? new MappedListPostings(section, this)
        : new BitmapPostings(section, this, documents, layout == PostingsLayout.DENSE);
  }
}
