package quillstone.index.format;

import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.Postings;

/**
 * A common word's pairs with itself and with the common words before it in the dictionary. Those
 * have <em>codes</em> from 1 up, and each has two <em>slots</em>: for where it precedes the word,
 * and for where it follows.
 *
 * <p>The pairs' {@link TermEntry entries} come first. The table then has a long for each 32 slots,
 * with the number of earlier pairs above a bit for each slot that has one. Last, an int for each
 * pair tells how far before the table its entry is. None of it is pinned.
 */
final class PairTable {
  private PairTable() {}

  static int slotCount(int code) {
    return 2 * code;
  }

  /** Negative for the code 0. */
  static int slotOf(int otherCode, boolean follows) {
    return 2 * otherCode - (follows ? 1 : 2);
  }

  /** Takes by slot the offset among the entries, or -1. Returns the offset of the table. */
  static long write(int[] offsets, ByteBuffersDataOutput entries, SectionOutput out)
      throws IOException {
    entries.copyTo(out);
    long table = out.position();
    for (int first = 0, before = 0; first < offsets.length; first += Integer.SIZE) {
      long bits = 0;
      for (int slot = first; slot < Math.min(offsets.length, first + Integer.SIZE); slot++) {
        bits |= offsets[slot] < 0 ? 0 : 1L << (slot - first);
      }
      out.writeLong((long) before << Integer.SIZE | bits);
      before += Long.bitCount(bits);
    }
    int size = (int) entries.size();
    for (int offset : offsets) {
      if (offset >= 0) {
        out.writeInt(size - offset);
      }
    }
    return table;
  }

  /** Takes two common words. Null if the second never follows the first. */
  static @Nullable Postings find(FieldData field, TermEntry first, TermEntry second) {
    boolean follows = second.code() < first.code();
    TermEntry owner = follows ? first : second;
    return find(field, owner, slotOf(Math.min(first.code(), second.code()), follows));
  }

  /** Null if the word has no pair in this slot. */
  static @Nullable Postings find(FieldData field, TermEntry owner, int slot) {
    Section section = field.section();
    long head = checkedLong(section, owner.pairs() + (long) (slot / Integer.SIZE) * Long.BYTES);
    int upToSlot = (int) head << ~slot;
    if (upToSlot >= 0) {
      return null;
    }
    long rank = (head >>> Integer.SIZE) + Integer.bitCount(upToSlot) - 1;
    long heads = Math.ceilDiv(slotCount(owner.code()), Integer.SIZE);
    long distance = owner.pairs() + heads * Long.BYTES + rank * Integer.BYTES;
    long entry = owner.pairs() - (int) checkedLong(section, distance);
    section.check(entry, entry + TermEntry.MAX_PLAIN_BYTES);
    return PostingsOpener.open(field, TermEntry.read(new SectionInput(section, entry)));
  }

  private static long checkedLong(Section section, long offset) {
    section.check(offset, offset + 1);
    return section.getLong(offset);
  }
}
