package quillstone.index.format;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Postings;

/**
 * Renumbers the pairs of a {@link TermCarrier}'s segment, whose scale of impacts the new one must
 * share. A word that only dropped documents made common is common no longer.
 */
final class PairCarrier implements PairSource {
  private final TermCarrier terms;
  private final WrittenField field;
  private final long words;
  private final DocRenumbering kept;

  /** By the new code less one. */
  private final IntArrayList oldCodes = new IntArrayList();

  private boolean isPaired;

  PairCarrier(DocOrder order, WrittenField field, TermCarrier terms, int[] lengths) {
    this.terms = terms;
    this.field = field;
    words = PairWriter.wordsOf(lengths);
    kept = new DocRenumbering(order);
  }

  @Override
  public PositionsWriter.Source start(
      PositionsWriter.Source source, int[] docs, int[] counts, int size, long occurrences) {
    isPaired = terms.entry().code() > 0 && PairWriter.isCommon(size, occurrences, words);
    return source;
  }

  @Override
  public void finish(PostingsWriter writer, SectionOutput out) throws IOException {
    if (!isPaired) {
      return;
    }
    TermEntry word = terms.entry();
    oldCodes.add(word.code());
    var entries = new ByteBuffersDataOutput();
    int[] offsets = new int[PairTable.slotCount(oldCodes.size())];
    for (int slot = 0; slot < offsets.length; slot++) {
      int oldSlot = PairTable.slotOf(oldCodes.get(slot / 2), /* follows= */ slot % 2 == 1);
      int size = readEntries(field.pairIn(word, oldSlot));
      offsets[slot] = size == 0 ? -1 : (int) entries.size();
      if (size > 0) {
        writer.write(kept.docs, size, 0, entries);
      }
    }
    TermEntry.writePairs(
        oldCodes.size(), PairTable.write(offsets, entries, out), writer.extensions());
  }

  @Override
  public void writeCosts(DataOutput directory) throws IOException {
    directory.writeVLong(field.scratchBytes() == 0 ? 0 : words * Character.BYTES);
    directory.writeVLong(field.pairingBytes());
  }

  @Override
  public void close() {}

  /** Leaves them in place of the documents, and returns how many there are. */
  private int readEntries(@Nullable Postings pair) {
    if (pair == null) {
      return 0;
    }
    int size = kept.take(pair);
    pair.toImpacts(kept.ranks, size);
    for (int i = 0; i < size; i++) {
      kept.docs[i] = ListPostings.entryOf(kept.docs[i], kept.ranks[i]);
    }
    return size;
  }
}
