package quillstone.index.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.INTS;
import static quillstone.index.segment.Vectors.SHORTS;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import quillstone.index.io.BitPacker;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.ScoreSums;
import quillstone.index.segment.Stretches;

/**
 * A list that needs no decoding: each posting has the <em>low</em> 16 bits of its document.
 *
 * <p>First comes a <em>presence bit</em> for each few documents, 4 to 8 bits for each posting, by
 * which one load rules out five in six of the documents that lack the term. The documents of 64
 * such bits are a <em>group</em>, and no group spans two <em>blocks</em> of 65,536. The rank at
 * which each group starts follows, and the size. Then come the lows, and the impacts.
 */
final class FlatPostings extends ImpactArrayPostings {
  private static final int BLOCK_BITS = Character.SIZE;
  private static final int BLOCK_DOCS = 1 << BLOCK_BITS;
  private static final int MAX_SHIFT = BLOCK_BITS - 6;
  private static final int MIN_PRESENCE_BITS = 4;

  /** So many lows are compared at once. A group seldom has more. */
  private static final int GROUP_LOWS = 32;

  /** Going to another stretch costs about as much as reading so many postings on the way. */
  private static final int STRETCH_COST = 48;

  private final int documents;
  private final int shift;
  private final int groups;
  private final long presence;
  private final long starts;
  private final long lows;

  FlatPostings(FieldData field, TermEntry term) {
    int bits = shiftOf(term.size(), field.documents());
    int count = groupCount(bits, field.documents());
    long tables = (long) count * (Long.BYTES + Integer.BYTES) + Integer.BYTES;
    super(field, term, tables + (long) term.size() * Character.BYTES);
    documents = field.documents();
    shift = bits;
    groups = count;
    presence = term.postingsOffset();
    starts = presence + (long) count * Long.BYTES;
    lows = presence + tables;
  }

  /** A presence bit stands for 2 to the power of this many documents. */
  static int shiftOf(int postings, int documents) {
    return Math.clamp(
        BitPacker.widthOf(documents / postings / MIN_PRESENCE_BITS) - 1, 0, MAX_SHIFT);
  }

  static int groupCount(int shift, int documents) {
    return ((documents - 1) >> shift >> 6) + 1;
  }

  @Override
  public int rank(int doc) {
    int rank = seek(doc);
    return rank < start((doc >> shift >> 6) + 1) && low(rank) == (char) doc ? rank : -1;
  }

  /** Each loop is short and has no branch on what it loads, so that its cache misses overlap. */
  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    int likely = sift(presence, shift, docs, count, indexes);
    for (int i = 0; i < likely; i++) {
      ranks[i] = start(docs[indexes[i]] >> shift >> 6);
    }
    int loaded = 0;
    for (int i = 0; i < likely; i++) {
      loaded += low(ranks[i]) + impact(ranks[i]);
    }
    Prefetcher.keep(loaded);
    return confirm(docs, likely, indexes, ranks);
  }

  private int confirm(int[] docs, int count, int[] indexes, int[] ranks) {
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[indexes[i]];
      int first = ranks[i];
      int members = start((doc >> shift >> 6) + 1) - first;
      long equal = 1L << GROUP_LOWS;
      for (int done = 0; done < GROUP_LOWS; done += SHORTS.length()) {
        long offset = lows + (long) (first + done) * Character.BYTES;
        MemorySegment memory = section.memoryAt(offset, SHORTS.vectorByteSize());
        var some = ShortVector.fromMemorySegment(SHORTS, memory, offset, LITTLE_ENDIAN);
        equal |= some.eq((short) doc).toLong() << done;
      }
      int lane = Long.numberOfTrailingZeros(equal);
      int mayHold = (lane - members) >> 31;
      int doubt = mayHold & (GROUP_LOWS - 1 - lane) & Integer.MIN_VALUE;
      ranks[i] = (2 * (first + lane) - mayHold) | doubt;
      anyDoubt |= doubt;
    }
    int found = 0;
    for (int i = 0; i < count; i++) {
      int verdict = ranks[i];
      indexes[found] = indexes[i];
      ranks[found] = verdict >> 1;
      found += verdict & 1;
    }
    return anyDoubt == 0 ? found : settle(docs, found, indexes, ranks);
  }

  @Override
  public void collect(DocWindow among, int minImpact, DocWindow found) {
    int rank = seek(found.from());
    int end = seek(found.to());
    Stretches stretches = end - rank < 4 * STRETCH_COST ? null : among.stretches();
    if (stretches == null || !skipsBetween(stretches, found.words(), end - rank)) {
      collect(rank, end, found.from(), minImpact, found);
      return;
    }
    for (int i = 0; i < stretches.count(); i++) {
      int first = Math.max(rank, rankBefore(stretches.from(i)));
      rank = Math.min(end, rankAfter(stretches.to(i)));
      collect(first, rank, stretches.from(i), minImpact, found);
    }
  }

  @Override
  public void addAllTo(DocWindow found) {
    collect(seek(found.from()), seek(found.to()), found.from(), ImpactScale.MIN, found);
  }

  /** Whether it pays to read only those of a window's so many postings. If so, it loads them. */
  private boolean skipsBetween(Stretches stretches, int words, int postings) {
    if (postings < STRETCH_COST * stretches.count()
        || (stretches.count() == 1 && stretches.to(0) - stretches.from(0) == words * Long.SIZE)) {
      return false;
    }
    int loaded = 0;
    for (int i = 0; i < stretches.count(); i++) {
      int first = rankBefore(stretches.from(i));
      loaded += low(first) + impact(first);
    }
    Prefetcher.keep(loaded);
    return true;
  }

  /** Takes postings by rank. The first is in the block of this document, or in a later one. */
  private void collect(int from, int to, int doc, int minImpact, DocWindow found) {
    for (int rank = from, base = doc & -BLOCK_DOCS; rank < to; base += BLOCK_DOCS) {
      int stop = Math.min(to, endOfBlock(base));
      if (minImpact <= ImpactScale.MIN) {
        collectAll(rank, stop, (base >> 6) - found.firstWord(), found.bits());
      } else {
        collectBest(rank, stop, minImpact, (base >> 6) - found.firstWord(), found.bits());
      }
      rank = stop;
    }
  }

  private void collectAll(int from, int to, int baseWord, long[] bits) {
    for (int rank = from; rank < to; rank++) {
      int low = low(rank);
      bits[baseWord + (low >> 6)] |= 1L << low;
    }
  }

  private void collectBest(int from, int to, int minImpact, int baseWord, long[] bits) {
    for (int rank = from; rank < to; rank += Long.SIZE) {
      for (long rest = atLeast(minImpact, rank, to); rest != 0; rest &= rest - 1) {
        int low = low(rank + Long.numberOfTrailingZeros(rest));
        bits[baseWord + (low >> 6)] |= 1L << low;
      }
    }
  }

  @Override
  public int read(int from, int to, int minImpact, PostingBatch batch) {
    int end = seek(to);
    for (int rank = seek(from), base = from & -BLOCK_DOCS; rank < end; base += BLOCK_DOCS) {
      int stop = Math.min(end, endOfBlock(base));
      rank =
          minImpact <= ImpactScale.MIN
              ? readAll(rank, stop, base, batch)
              : readBest(rank, stop, minImpact, base, batch);
      if (rank < stop) {
        return base + low(rank);
      }
    }
    return to;
  }

  /** Returns the rank to go on from. */
  private int readAll(int from, int to, int base, PostingBatch batch) {
    int count = Math.min(to - from, PostingBatch.CAPACITY - batch.size);
    for (int i = 0; i < count; i += INTS.length()) {
      long offset = lows + (long) (from + i) * Character.BYTES;
      var some =
          ShortVector.fromMemorySegment(
              SHORTS, section.memoryAt(offset, SHORTS.vectorByteSize()), offset, LITTLE_ENDIAN);
      ((IntVector) some.convertShape(VectorOperators.S2I, INTS, 0))
          .and(BLOCK_DOCS - 1)
          .or(base)
          .intoArray(batch.docs, batch.size + i);
    }
    copyImpacts(from, count, batch);
    batch.size += count;
    return from + count;
  }

  private int readBest(int from, int to, int minImpact, int base, PostingBatch batch) {
    int rank = from;
    for (; rank < to && batch.hasRoom(); rank += Long.SIZE) {
      int filled = batch.size;
      for (long rest = atLeast(minImpact, rank, to); rest != 0; rest &= rest - 1) {
        int own = rank + Long.numberOfTrailingZeros(rest);
        batch.docs[filled] = base + low(own);
        batch.impacts[filled++] = impact(own);
      }
      batch.size = filled;
    }
    return Math.min(rank, to);
  }

  @Override
  public void addTo(ScoreSums sums) {
    int rank = seek(sums.from());
    int end = seek(sums.to());
    Stretches stretches = sums.stretches();
    if (!skipsBetween(stretches, (sums.to() - sums.from()) / Long.SIZE, end - rank)) {
      addTo(rank, end, sums.from(), sums);
      return;
    }
    for (int i = 0; i < stretches.count(); i++) {
      int first = Math.max(rank, rankBefore(stretches.from(i)));
      rank = Math.min(end, rankAfter(stretches.to(i)));
      addTo(first, rank, stretches.from(i), sums);
    }
  }

  private void addTo(int from, int to, int doc, ScoreSums sums) {
    for (int rank = from, base = doc & -BLOCK_DOCS; rank < to; base += BLOCK_DOCS) {
      int count = Math.min(to, endOfBlock(base)) - rank;
      long offset = lows + (long) rank * Character.BYTES;
      MemorySegment memory = section.memoryAt(offset, (int) (impacts + rank + count - offset));
      sums.addList(memory, base, offset, impacts + rank, count);
      rank += count;
    }
  }

  @Override
  public void prefetch(Prefetcher prefetcher, int from, int to) {
    int first = rankBefore(from);
    int end = rankAfter(to);
    if (first < end) {
      prefetcher.add(
          section, lows + (long) first * Character.BYTES, lows + (long) end * Character.BYTES);
      prefetcher.add(section, impacts + first, impacts + end);
    }
  }

  @Override
  public void readDocs(int[] docs) {
    for (int rank = 0, base = 0; rank < size(); base += BLOCK_DOCS) {
      for (int stop = endOfBlock(base); rank < stop; rank++) {
        docs[rank] = base + low(rank);
      }
    }
  }

  /** The rank of the first posting at or after the document. */
  private int seek(int doc) {
    if (doc == 0 || doc >= documents) {
      return doc == 0 ? 0 : size();
    }
    int group = doc >> shift >> 6;
    int rank = start(group);
    for (int left = doc == group << 6 << shift ? 0 : start(group + 1) - rank; left > 0; left /= 2) {
      rank += ((left + 1) / 2) & ((low(rank + left / 2) - (char) doc) >> 31);
    }
    return rank;
  }

  /** The first rank of the document's group. */
  private int rankBefore(int doc) {
    return start(doc >> shift >> 6);
  }

  /** The end of the ranks of the groups that have the documents before this one. */
  private int rankAfter(int doc) {
    return start(Math.min(groups, groupCount(shift, doc)));
  }

  private int endOfBlock(int base) {
    return start(Math.min(groups, (base + BLOCK_DOCS) >> shift >> 6));
  }

  private int start(int group) {
    return section.getInt(starts + (long) group * Integer.BYTES);
  }

  private int low(int rank) {
    return section.getChar(lows + (long) rank * Character.BYTES);
  }
}
