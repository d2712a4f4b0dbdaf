package quillstone.index.format;

import static quillstone.index.segment.ListPostings.docOf;
import static quillstone.index.segment.ListPostings.entryOf;
import static quillstone.index.segment.ListPostings.impactOf;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;

/** Writes each term's postings in its {@link PostingsLayout}, and then its tiers. */
final class PostingsWriter {
  /** A tier has at most one in so many of the postings before it. */
  private static final int TIER_RATIO = 14;

  private static final int MAX_EXTENSION_BYTES = 256;

  private final int documents;
  private final SectionOutput out;
  private final DocWindow present;
  private final byte[] bytes;
  private final int[] groupEnds;
  private final int[] countsByImpact = new int[ImpactScale.MAX + 1];
  private final IntArrayList tiers = new IntArrayList();
  private final byte[] extensionBytes = new byte[MAX_EXTENSION_BYTES];
  private final ByteArrayDataOutput extensions = new ByteArrayDataOutput(extensionBytes);

  PostingsWriter(int documents, SectionOutput out) {
    this.documents = documents;
    this.out = out;
    present = new DocWindow(0, documents);
    bytes = new byte[documents];
    groupEnds = new int[present.words()];
  }

  /** Takes the extensions of the next entry. */
  DataOutput extensions() {
    return extensions;
  }

  /**
   * Takes the ascending entries of a list, which it overwrites, and gives the dictionary its {@link
   * TermEntry}.
   */
  void write(int[] entries, int size, long positions, DataOutput dictionary) throws IOException {
    int maxImpact = 0;
    for (int i = 0; i < size; i++) {
      maxImpact = Math.max(maxImpact, impactOf(entries[i]));
    }
    dictionary.writeVInt(size);
    dictionary.writeBytes(extensionBytes, extensions.getPosition());
    extensions.reset(extensionBytes);
    dictionary.writeByte((byte) maxImpact);
    dictionary.writeVLong(positions);
    if (size <= TermEntry.MAX_INLINE_POSTINGS) {
      writeList(entries, size, dictionary);
      return;
    }
    dictionary.writeVLong(out.position());
    switch (PostingsLayout.of(size, documents)) {
      case LIST -> writeList(entries, size, out);
      case FLAT -> writeFlat(entries, size);
      case BITMAP -> writeBitmap(entries, size);
    }
    if (size >= TermEntry.MIN_TIERED_POSTINGS) {
      writeTiers(entries, size);
      dictionary.writeByte((byte) tiers.size());
      writeList(tiers.buffer, tiers.size(), dictionary);
    }
  }

  private static void writeList(int[] entries, int size, DataOutput list) throws IOException {
    for (int i = 0; i < size; i++) {
      list.writeInt(entries[i]);
    }
  }

  private void writeFlat(int[] entries, int size) throws IOException {
    int shift = FlatPostings.shiftOf(size, documents);
    int groups = FlatPostings.groupCount(shift, documents);
    long[] presence = present.bits();
    Arrays.fill(presence, 0, groups, 0);
    Arrays.fill(groupEnds, 0, groups, 0);
    setBits(entries, size, shift, presence);
    for (int i = 0; i < size; i++) {
      groupEnds[docOf(entries[i]) >> shift >> 6] = i + 1;
      BitUtil.VH_LE_SHORT.set(bytes, i * Short.BYTES, (short) docOf(entries[i]));
    }
    for (int group = 0; group < groups; group++) {
      out.writeLong(presence[group]);
    }
    out.writeInt(0);
    for (int group = 0, end = 0; group < groups; group++) {
      end = Math.max(end, groupEnds[group]);
      out.writeInt(end);
    }
    out.writeBytes(bytes, size * Short.BYTES);
    writeImpacts(entries, size);
  }

  private void writeBitmap(int[] entries, int size) throws IOException {
    present.clear();
    setBits(entries, size, 0, present.bits());
    for (long word : present.bits()) {
      out.writeLong(word);
    }
    int rank = 0;
    for (long word : present.bits()) {
      out.writeInt(rank);
      rank += Long.bitCount(word);
    }
    writeImpacts(entries, size);
  }

  /** The word at hand stays in a register, so that no posting waits for the last one's store. */
  private static void setBits(int[] entries, int size, int shift, long[] words) {
    long word = 0;
    for (int i = 0, last = 0; i < size; i++) {
      int bit = docOf(entries[i]) >> shift;
      word = (word & ~((last - (bit >> 6)) >> 31)) | 1L << bit;
      last = bit >> 6;
      words[last] = word;
    }
  }

  private void writeImpacts(int[] entries, int size) throws IOException {
    for (int i = 0; i < size; i++) {
      bytes[i] = (byte) impactOf(entries[i]);
    }
    out.writeBytes(bytes, size);
  }

  private void writeTiers(int[] entries, int size) throws IOException {
    Arrays.fill(countsByImpact, 0);
    for (int i = 0; i < size; i++) {
      countsByImpact[impactOf(entries[i])]++;
    }
    tiers.clear();
    for (int left = size; left >= TermEntry.MIN_TIERED_POSTINGS; ) {
      int minImpact = ImpactScale.MAX + 1;
      for (int room = left / TIER_RATIO; countsByImpact[minImpact - 1] <= room; ) {
        room -= countsByImpact[--minImpact];
      }
      int kept = 0;
      for (int i = 0; i < left; i++) {
        entries[kept] = entries[i];
        kept += (minImpact - 1 - impactOf(entries[i])) >>> 31;
      }
      if (kept > 0) {
        writeList(entries, kept, out);
        tiers.add(entryOf(kept, minImpact));
      }
      left = kept;
    }
  }
}
