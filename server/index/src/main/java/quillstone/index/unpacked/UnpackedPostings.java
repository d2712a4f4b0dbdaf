package quillstone.index.unpacked;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static quillstone.index.segment.ListPostings.docOf;
import static quillstone.index.segment.ListPostings.entryOf;
import static quillstone.index.segment.ListPostings.impactOf;
import static quillstone.index.segment.Vectors.INTS;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.ScoreSums;

/** An ascending list of ints, each a document above its impact, with its {@link ListAids}. */
sealed class UnpackedPostings implements Postings permits DensePostings {
  private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);
  private static final int MAX_PREFETCHED_POSTINGS = 128;
  private static final int NO_DIRECTORY = -1;

  final UnpackedField field;
  final IntMemory memory;
  final int size;

  /** Null for a pair or a tier, which have no positions. */
  final @Nullable HashedTerm term;

  private final int maxImpact;
  private final int minImpact;
  private final int list;

  /** The int of the next tier, or 0. */
  private final int nextTier;

  private final int directory;
  private final int bucketBits;

  /**
   * Opens a whole list.
   *
   * @param summary its size above its highest impact
   */
  UnpackedPostings(
      UnpackedField field, @Nullable HashedTerm term, int summary, int list, int aids) {
    this.field = field;
    this.term = term;
    this.list = list;
    memory = field.memory;
    size = docOf(summary);
    maxImpact = impactOf(summary);
    minImpact = ImpactScale.MIN;
    nextTier = ListAids.hasTiers(size) ? aids : 0;
    boolean direct = size > ListAids.MAX_UNAIDED && !ListAids.isDense(size, field.documents);
    directory = direct ? ListAids.lookUpOffset(aids, size) : NO_DIRECTORY;
    bucketBits = ListAids.bucketBits(size, field.documents);
  }

  private UnpackedPostings(UnpackedPostings whole, int tier, int list) {
    this.list = list;
    field = whole.field;
    term = null;
    memory = whole.memory;
    size = docOf(tier);
    maxImpact = whole.maxImpact;
    minImpact = impactOf(tier);
    nextTier = whole.nextTier + 1;
    directory = NO_DIRECTORY;
    bucketBits = 0;
  }

  static Postings open(
      UnpackedField field, @Nullable HashedTerm term, int summary, int list, int aids) {
    return ListAids.isDense(docOf(summary), field.documents)
        ? new DensePostings(field, term, summary, list, aids)
        : new UnpackedPostings(field, term, summary, list, aids);
  }

  @Override
  public final int size() {
    return size;
  }

  @Override
  public final int maxImpact() {
    return maxImpact;
  }

  @Override
  public final int minImpact() {
    return minImpact;
  }

  @Override
  public final @Nullable Postings best() {
    int tier = nextTier == 0 ? 0 : memory.get(nextTier);
    if (tier == 0) {
      return null;
    }
    boolean isTier = minImpact > ImpactScale.MIN;
    return new UnpackedPostings(
        this, tier, isTier ? list + size : ListAids.tierOffset(nextTier, size, field.documents));
  }

  @Override
  public final void prefetch(Prefetcher prefetcher) {
    if (size <= MAX_PREFETCHED_POSTINGS) {
      memory.prefetch(prefetcher, list, list + size);
    } else if (nextTier != 0) {
      memory.prefetch(prefetcher, nextTier, nextTier + 1);
    }
  }

  @Override
  public void prefetch(Prefetcher prefetcher, int from, int to) {
    int first = (int) ((long) from * size / field.documents);
    int last = (int) Math.min(size - 1, (long) to * size / field.documents);
    memory.prefetch(
        prefetcher, list + first, list + Math.min(last, first + MAX_PREFETCHED_POSTINGS) + 1);
    if (directory != NO_DIRECTORY && from > 0) {
      int bucket = directory + (from >> bucketBits);
      memory.prefetch(prefetcher, bucket, bucket + 1);
    }
  }

  @Override
  public int rank(int doc) {
    int rank = seek(doc);
    return rank < size && docOf(entry(rank)) == doc ? rank : -1;
  }

  @Override
  public void impactsOf(int[] docs, int count, int[] impacts) {
    seekAll(docs, count, impacts);
    for (int i = 0; i < count; i++) {
      int entry = entry(impacts[i]);
      impacts[i] =
          impactOf(entry) & (((impacts[i] - size) & ((entry >>> Byte.SIZE ^ docs[i]) - 1)) >> 31);
    }
  }

  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    seekAll(docs, count, ranks);
    int found = 0;
    for (int i = 0; i < count; i++) {
      int rank = ranks[i];
      indexes[found] = i;
      ranks[found] = rank;
      found += ((rank - size) & ((entry(rank) >>> Byte.SIZE ^ docs[i]) - 1)) >>> 31;
    }
    return found;
  }

  @Override
  public void toImpacts(int[] ranks, int count) {
    for (int i = 0; i < count; i++) {
      ranks[i] = impactOf(entry(ranks[i]));
    }
  }

  @Override
  public void collect(DocWindow among, int least, DocWindow found) {
    long[] bits = found.bits();
    int firstWord = found.firstWord();
    for (int rank = seek(found.from()), end = seek(found.to()); rank < end; rank++) {
      int entry = entry(rank);
      bits[(docOf(entry) >> 6) - firstWord] |=
          (least - 1L - impactOf(entry)) >>> 63 << docOf(entry);
    }
  }

  @Override
  public final int read(int from, int to, int least, PostingBatch batch) {
    int rank = seek(from);
    int end = seek(to);
    int filled = batch.size;
    for (; rank < end && filled <= PostingBatch.CAPACITY - INTS.length(); rank += INTS.length()) {
      var some =
          IntVector.fromMemorySegment(
              INTS, memory.bytes(), IntMemory.bytesOf(list + rank), LITTLE_ENDIAN);
      var wanted = some.and(ImpactScale.MAX).compare(GE, least).and(LANES.lt(end - rank));
      some = some.compress(wanted);
      some.lanewise(LSHR, Byte.SIZE).intoArray(batch.docs, filled);
      some.and(ImpactScale.MAX).intoArray(batch.impacts, filled);
      filled += wanted.trueCount();
    }
    batch.size = filled;
    return rank < end ? docOf(entry(rank)) : to;
  }

  @Override
  public void addTo(ScoreSums sums) {
    for (int rank = seek(sums.from()), end = seek(sums.to()); rank < end; rank++) {
      int entry = entry(rank);
      sums.add(docOf(entry), impactOf(entry));
    }
  }

  @Override
  public final void readDocs(int[] docs) {
    for (int rank = 0; rank < size; rank++) {
      docs[rank] = docOf(entry(rank));
    }
  }

  @Override
  public Positions positions() {
    return packed().positions();
  }

  final Postings packed() {
    return requireNonNull(field.packed.postings(requireNonNull(term)));
  }

  private int entry(int rank) {
    return memory.get(list + rank);
  }

  /** Each step is a loop of its own, in which no load waits for another. */
  private void seekAll(int[] docs, int count, int[] ranks) {
    if (directory != NO_DIRECTORY) {
      for (int i = 0; i < count; i++) {
        ranks[i] = memory.get(directory + (docs[i] >> bucketBits));
      }
    } else {
      for (int i = 0; i < count; i++) {
        ranks[i] = size > ListAids.MAX_UNAIDED ? narrowDown(docs[i]) : 0;
      }
    }
    MemorySegment bytes = memory.bytes();
    int unsure = 0;
    for (int i = 0; i < count; i++) {
      int before =
          IntVector.fromMemorySegment(
                  INTS, bytes, IntMemory.bytesOf(list + ranks[i]), LITTLE_ENDIAN)
              .compare(GE, entryOf(docs[i], 0))
              .firstTrue();
      ranks[i] = Math.min(size, ranks[i] + before);
      unsure |= before & ((ranks[i] - size) >> 31);
    }
    for (int i = 0; i < count && (unsure & INTS.length()) != 0; i++) {
      if (docOf(entry(ranks[i])) < docs[i]) {
        ranks[i] = scan(ranks[i], docs[i]);
      }
    }
  }

  /** The rank of the first posting at or after the document, or the size. */
  private int seek(int doc) {
    if (doc == 0 || doc >= field.documents) {
      return doc == 0 ? 0 : size;
    }
    return scan(
        directory == NO_DIRECTORY ? narrowDown(doc) : memory.get(directory + (doc >> bucketBits)),
        doc);
  }

  /** A rank that is no later than the document's, and near it. It gallops from a guess. */
  private int narrowDown(int doc) {
    int low = (int) ((long) doc * size / field.documents);
    int high = low;
    for (int step = INTS.length(); low > 0 && docOf(entry(low)) >= doc; step *= 2) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = INTS.length(); high < size && docOf(entry(high)) < doc; step *= 2) {
      low = high;
      high = Math.min(size, high + step);
    }
    while (high - low > 2 * INTS.length()) {
      int middle = (low + high) >>> 1;
      if (docOf(entry(middle)) < doc) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #seek}, from a rank that is no later. */
  private int scan(int from, int doc) {
    int rank = from;
    int before;
    do {
      before =
          IntVector.fromMemorySegment(
                  INTS, memory.bytes(), IntMemory.bytesOf(list + rank), LITTLE_ENDIAN)
              .compare(GE, entryOf(doc, 0))
              .firstTrue();
      rank += before;
    } while (before == INTS.length() && rank < size);
    return Math.min(rank, size);
  }
}
