package quillstone.index.format;

import static quillstone.index.segment.ListPostings.entryOf;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.Postings;

/**
 * Writes postings for each two common words that stand side by side. Without those, a phrase such
 * as "of the" would read positions in nearly every document.
 *
 * <p>A word is <em>common</em> if its occurrences are at least the root of all words' together. So
 * even two of the rarest are likely to meet somewhere, and a larger segment, in which a phrase
 * costs more, has more of them. Its pairs with those before it are its {@link PairTable}.
 *
 * <p>The pairs of a {@link CarriedField} are only renumbered, and then no word has any that had
 * none there. Those of all other documents come from a {@link PairFinder}.
 */
final class PairWriter implements AutoCloseable {
  private static final int MIN_POSTINGS = 32;

  /** Past a million standard documents, more pairs would cost 4% more memory for 2% less time. */
  private static final double RAREST_ONE_IN = 16_000;

  /** A segment that grows by carrying has about doubled when a word without pairs gets this far. */
  private static final double OUTGROWN_AT = 1.25;

  private final long words;
  private final @Nullable CarriedField carried;
  private final PairFinder finder;

  /** By the new code less one, the carried field's code, or 0 without one. */
  private final IntArrayList oldCodes = new IntArrayList();

  private boolean hasCommonWords;
  private long mostPostings;

  // The word at hand.
  private boolean isPaired;
  private @Nullable TermEntry old;

  PairWriter(int[] lengths, EntryMaker maker, @Nullable CarriedField carried) {
    this.carried = carried;
    words = wordsOf(lengths);
    finder = new PairFinder(carried == null ? lengths : carried.ofOthers(lengths), maker);
  }

  static long wordsOf(int[] lengths) {
    return Arrays.stream(lengths).filter(length -> length > 0).asLongStream().sum();
  }

  /** Whether a word in so many documents has long been common among so many words. */
  static boolean needsPairs(double postings, long words) {
    return postings >= OUTGROWN_AT * Math.max(MIN_POSTINGS, leastOccurrences(words));
  }

  private static double leastOccurrences(long words) {
    return Math.max(Math.sqrt((double) words), words / RAREST_ONE_IN);
  }

  /** Turns to the source's word, and gives what its positions must be read through. */
  PositionsWriter.Source start(TermSource source, int[] docs, int[] counts, long occurrences) {
    boolean common = source.size() >= MIN_POSTINGS && occurrences >= leastOccurrences(words);
    hasCommonWords |= common;
    old = common ? source.carriedEntry() : null;
    isPaired =
        common
            && (carried == null || (old != null && old.code() > 0))
            && oldCodes.size() < Character.MAX_VALUE
            && finder.start();
    if (!isPaired) {
      return source;
    }
    oldCodes.add(old == null ? 0 : old.code());
    return source.watchedBy(finder, docs, counts);
  }

  /** Writes the pairs of the word at hand, if it has any, and tells its entry where they are. */
  void finish(PostingsWriter writer, SectionOutput out) throws IOException {
    if (!isPaired || !finder.isPaired()) {
      return;
    }
    var entries = new ByteBuffersDataOutput();
    int[] offsets = new int[PairTable.slotCount(oldCodes.size())];
    long postings = 0;
    for (int slot = 0; slot < offsets.length; slot++) {
      int offset = (int) entries.size();
      int size = writePair(slot, writer, entries);
      offsets[slot] = size == 0 ? -1 : offset;
      postings += size;
    }
    mostPostings = Math.max(mostPostings, postings);
    finder.dropLongLists();
    TermEntry.writePairs(
        oldCodes.size(), PairTable.write(offsets, entries, out), writer.extensions());
  }

  /** Tells a later merge what finding all the pairs again takes. */
  void writeCosts(DataOutput directory) throws IOException {
    long scratchBytes = hasCommonWords ? words * Character.BYTES : 0;
    long heapBytes = Math.max(finder.mostHeapBytes(), mostPostings * PairFinder.POSTING_BYTES);
    if (carried != null && carried.field.scratchBytes() > 0) {
      double growth = (double) scratchBytes / carried.field.scratchBytes();
      heapBytes = Math.max(heapBytes, (long) (growth * carried.field.pairingBytes()));
    }
    directory.writeVLong(scratchBytes);
    directory.writeVLong(heapBytes);
  }

  @Override
  public void close() {
    finder.close();
  }

  /** Returns how many postings it has. */
  private int writePair(int slot, PostingsWriter writer, DataOutput table) throws IOException {
    int found = finder.size(slot);
    Postings pair =
        carried == null || old == null
            ? null
            : carried.field.pairIn(
                old, PairTable.slotOf(oldCodes.get(slot / 2), /* follows= */ slot % 2 == 1));
    if (pair == null || carried == null) {
      if (found > 0) {
        writer.write(finder.entries(slot), found, 0, table);
      }
      return found;
    }
    // The word's own postings have been read by now, so their room is free.
    int[] entries = carried.docs;
    int kept = carried.take(pair);
    pair.toImpacts(carried.ranks, kept);
    for (int i = 0; i < kept; i++) {
      entries[i] = entryOf(entries[i], carried.ranks[i]);
    }
    if (found > 0) {
      insert(finder.entries(slot), found, entries, kept);
    }
    if (kept + found > 0) {
      writer.write(entries, kept + found, 0, table);
    }
    return kept + found;
  }

  /** Merges from the back. Both lists ascend. */
  private static void insert(int[] added, int count, int[] entries, int size) {
    for (int next = size - 1, i = count - 1; i >= 0; i--) {
      for (; next >= 0 && entries[next] > added[i]; next--) {
        entries[next + i + 1] = entries[next];
      }
      entries[next + i + 1] = added[i];
    }
  }
}
