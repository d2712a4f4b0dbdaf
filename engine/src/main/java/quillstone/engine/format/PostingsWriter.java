package quillstone.engine.format;

import static quillstone.engine.segment.ListPostings.docOf;
import static quillstone.engine.segment.ListPostings.impactOf;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.DocWindow;

/** Writes each term's postings in its {@link PostingsLayout}. */
final class PostingsWriter {
  private final int documents;
  private final SectionOutput out;
  private final DocWindow present;
  private final byte[] impacts;

  PostingsWriter(int documents, SectionOutput out) {
    this.documents = documents;
    this.out = out;
    present = new DocWindow(0, documents);
    impacts = new byte[present.to()];
  }

  /** Takes the ascending entries of a list, and gives the dictionary its {@link TermEntry}. */
  void write(int[] entries, int size, DataOutput dictionary) throws IOException {
    int maxImpact = 0;
    for (int i = 0; i < size; i++) {
      maxImpact = Math.max(maxImpact, impactOf(entries[i]));
    }
    dictionary.writeVInt(size);
    dictionary.writeByte((byte) maxImpact);
    dictionary.writeVLong(out.position());
    PostingsLayout layout = PostingsLayout.of(size, documents);
    if (layout == PostingsLayout.LIST) {
      DataOutput list = size <= TermEntry.MAX_INLINE_POSTINGS ? dictionary : out;
      for (int i = 0; i < size; i++) {
        list.writeInt(entries[i]);
      }
    } else {
      writeBitmap(entries, size, layout == PostingsLayout.DENSE);
    }
  }

  private void writeBitmap(int[] entries, int size, boolean dense) throws IOException {
    present.clear();
    Arrays.fill(impacts, (byte) 0);
    for (int i = 0; i < size; i++) {
      present.add(docOf(entries[i]));
      impacts[dense ? docOf(entries[i]) : i] = (byte) impactOf(entries[i]);
    }
    for (long word : present.bits()) {
      out.writeLong(word);
    }
    int rank = 0;
    for (long word : present.bits()) {
      out.writeInt(rank);
      rank += Long.bitCount(word);
    }
    out.writeBytes(impacts, dense ? impacts.length : size);
  }
}
