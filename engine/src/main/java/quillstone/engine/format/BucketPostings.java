package quillstone.engine.format;

import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.PostingBatch;

/**
 * A list in which a document is found without searching.
 *
 * <p>The documents are cut into <em>cells</em>, three to six for each posting, and 32 cells make a
 * <em>bucket</em>. A bucket is a long: the rank of its first posting, above a bit for each cell
 * that has any. One more long ends them. So one load rules out most absent documents, and gives
 * nearly the rank of the others. The low 16 bits of each posting's document follow, and then the
 * impacts. A <em>chunk</em> is the documents that share the higher bits.
 */
final class BucketPostings extends ImpactArrayPostings {
  static final int BUCKET_BITS = 5;

  private static final int MIN_CELLS_PER_POSTING = 3;
  private static final int CHUNK_BITS = Character.SIZE;
  private static final long EACH_CHAR = 0x0001_0001_0001_0001L;

  private final int documents;
  private final int cellShift;
  private final long buckets;
  private final long lows;

  BucketPostings(FieldData field, TermEntry term) {
    int shift = cellShift(term.size(), field.documents());
    long bucketBytes = (bucketCount(shift, field.documents()) + 1L) * Long.BYTES;
    super(field, term, bucketBytes + (long) term.size() * Character.BYTES);
    documents = field.documents();
    cellShift = shift;
    buckets = term.postingsOffset();
    lows = buckets + bucketBytes;
  }

  /** A cell has 2 to this power documents. No bucket spans two chunks. */
  static int cellShift(int postings, int documents) {
    int most = documents / (postings * MIN_CELLS_PER_POSTING);
    return Math.clamp(31 - Integer.numberOfLeadingZeros(most), 0, CHUNK_BITS - BUCKET_BITS);
  }

  static int bucketCount(int cellShift, int documents) {
    return ((documents - 1) >> (cellShift + BUCKET_BITS)) + 1;
  }

  @Override
  public int rank(int doc) {
    int rank = seek(doc);
    return rank < endOfBucket(doc) && low(rank) == (char) doc ? rank : -1;
  }

  /** Each step is a short loop of its own, so that the processor overlaps its cache misses. */
  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    for (int i = 0; i < count; i++) {
      long bucket = bucketOf(docs[i]);
      int upToCell = (int) bucket << ~(docs[i] >> cellShift);
      ranks[i] = (startOf(bucket) + Integer.bitCount(upToCell) - 1) | ~(upToCell >> 31);
    }
    int possible = listFound(indexes, ranks, count);
    for (int i = 0; i < possible; i++) {
      int doc = docs[indexes[i]];
      long four = section.getLong(lows + (long) ranks[i] * Character.BYTES);
      long differences = four ^ ((char) doc * EACH_CHAR);
      long equal = (differences - EACH_CHAR) & ~differences & (EACH_CHAR << 15);
      int lane = Long.numberOfTrailingZeros(equal) >> 4;
      int rank = ranks[i] + lane;
      int pastEnd = endOfBucket(doc) - 1 - rank;
      boolean mayComeLater = (lane - 4 | pastEnd | (char) doc - (int) (four >>> 48)) >= 0;
      ranks[i] = mayComeLater ? rank(doc) : rank | (pastEnd | 3 - lane) >> 31;
    }
    return retainFound(indexes, ranks, possible);
  }

  @Override
  public void collect(DocWindow among, int minImpact, DocWindow found) {
    long[] bits = found.bits();
    int rank = seek(found.from());
    for (int from = found.from(); from < found.to(); from = nextChunk(from)) {
      int end = seek(Math.min(found.to(), nextChunk(from)));
      int firstWord = (chunkOf(from) >> 6) - found.firstWord();
      for (; rank < end; rank = Math.min(end, rank + Long.SIZE)) {
        for (long rest = atLeast(minImpact, rank, end); rest != 0; rest &= rest - 1) {
          int low = low(rank + Long.numberOfTrailingZeros(rest));
          bits[firstWord + (low >> 6)] |= 1L << low;
        }
      }
    }
  }

  @Override
  public int read(int from, int to, int minImpact, PostingBatch batch) {
    int rank = seek(from);
    int end = seek(to);
    int chunk = chunkOf(from);
    int endOfChunk = Math.min(end, startOfChunk(nextChunk(chunk)));
    for (; rank < end && batch.hasRoom(); rank += Long.SIZE) {
      int filled = batch.size;
      for (long rest = atLeast(minImpact, rank, end); rest != 0; rest &= rest - 1) {
        int passing = rank + Long.numberOfTrailingZeros(rest);
        while (passing >= endOfChunk) {
          chunk = nextChunk(chunk);
          endOfChunk = startOfChunk(nextChunk(chunk));
        }
        batch.docs[filled] = chunk | low(passing);
        batch.impacts[filled++] = impact(passing);
      }
      batch.size = filled;
    }
    while (rank < end && rank >= endOfChunk) {
      chunk = nextChunk(chunk);
      endOfChunk = startOfChunk(nextChunk(chunk));
    }
    return rank < end ? chunk | low(rank) : to;
  }

  @Override
  public void readDocs(int[] docs) {
    for (int chunk = 0, rank = 0; chunk < documents; chunk = nextChunk(chunk)) {
      for (int end = startOfChunk(nextChunk(chunk)); rank < end; rank++) {
        docs[rank] = chunk | low(rank);
      }
    }
  }

  /** The rank of the first posting at or after the document. */
  private int seek(int doc) {
    if (doc == 0 || doc >= documents) {
      return doc == 0 ? 0 : size();
    }
    long bucket = bucketOf(doc);
    int rank = startOf(bucket) + Integer.bitCount((int) bucket & ~(-1 << (doc >> cellShift)));
    int end = endOfBucket(doc);
    for (int probe = rank; rank < end; probe = (rank + end) >>> 1) {
      if (low(probe) < (char) doc) {
        rank = probe + 1;
      } else {
        end = probe;
      }
    }
    return rank;
  }

  private long atLeast(int minImpact, int rank, int end) {
    return atLeast(minImpact, rank) & (-1L >>> -Math.min(Long.SIZE, end - rank));
  }

  private int startOfChunk(int chunk) {
    return chunk >= documents ? size() : startOf(bucketOf(chunk));
  }

  private long bucketOf(int doc) {
    return section.getLong(buckets + (long) (doc >> (cellShift + BUCKET_BITS)) * Long.BYTES);
  }

  private int endOfBucket(int doc) {
    return startOf(bucketOf(doc + (1 << (cellShift + BUCKET_BITS))));
  }

  private int low(int rank) {
    return section.getChar(lows + (long) rank * Character.BYTES);
  }

  private static int startOf(long bucket) {
    return (int) (bucket >>> Integer.SIZE);
  }

  private static int chunkOf(int doc) {
    return doc >> CHUNK_BITS << CHUNK_BITS;
  }

  private static int nextChunk(int doc) {
    return chunkOf(doc) + (1 << CHUNK_BITS);
  }
}
