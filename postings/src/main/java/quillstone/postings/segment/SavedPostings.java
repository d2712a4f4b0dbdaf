package quillstone.postings.segment;

import java.lang.foreign.Arena;
import java.util.BitSet;
import java.util.function.Supplier;
import org.apache.lucene.store.ByteArrayDataInput;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.TermList;

/**
 * A segment's postings in the blocks that {@link PostingsWriter} made. Reading them front to back
 * takes a tenth of the time of working them out from the rows.
 *
 * @param blocks gives each in turn
 */
public record SavedPostings(Supplier<byte[]> blocks) {
  Inversion of(FieldNumbers fields, TermList terms, int size) {
    return new Reader(fields, terms, size);
  }

  private final class Reader implements Inversion {
    private final ByteArrayDataInput outline = new ByteArrayDataInput(blocks.get());
    private final TermList terms;
    private final int size;
    private final Totals totals;
    private final Impacts[] impacts;

    Reader(FieldNumbers fields, TermList terms, int size) {
      this.terms = terms;
      this.size = size;
      totals = Totals.none(fields.size());
      impacts = new Impacts[fields.size()];
      for (int field = 0; field < impacts.length; field++) {
        totals.documents()[field] = outline.readLong();
        totals.tokens()[field] = outline.readLong();
        impacts[field] = new Impacts(fields.mapping(), Float.intBitsToFloat(outline.readInt()));
      }
    }

    @Override
    public Totals totals() {
      return totals;
    }

    @Override
    public Impacts[] impacts() {
      return impacts;
    }

    @Override
    public PackedTerms pack(Arena arena) {
      int[] counts = new int[terms.size() + new Pairs(totals).buckets()];
      var dense = new BitSet();
      for (int key = 0; key < counts.length; key++) {
        int countAndKind = outline.readVInt();
        counts[key] = countAndKind >>> 1;
        if ((countAndKind & 1) != 0) {
          dense.set(key);
        }
      }
      var packed = new PackedTerms(terms, counts, dense::get, size, arena);
      byte[] maxImpacts = blocks.get();
      dense.stream().forEach(key -> packed.setDense(key, blocks.get()));
      int[] entries = new int[0];
      for (int key = 0, next = 0; key < counts.length; key++) {
        packed.setMaxImpact(key, Byte.toUnsignedInt(maxImpacts[key]));
        if (counts[key] > 0 && !dense.get(key)) {
          if (next == entries.length) {
            entries = readEntries();
            next = 0;
          }
          for (int i = next + 1; i < next + counts[key]; i++) {
            entries[i] += entries[i - 1] & -1 << Entries.documentShift(size);
          }
          packed.setList(key, entries, next, counts[key]);
          next += counts[key];
        }
      }
      return packed;
    }

    private int[] readEntries() {
      byte[] first = blocks.get();
      byte[] second = blocks.get();
      byte[] third = blocks.get();
      byte[] fourth = blocks.get();
      int[] entries = new int[first.length];
      for (int i = 0; i < entries.length; i++) {
        entries[i] =
            (first[i] & 0xFF) | (second[i] & 0xFF) << 8 | (third[i] & 0xFF) << 16 | fourth[i] << 24;
      }
      return entries;
    }
  }
}
