package quillstone.engine.format;

import static quillstone.engine.segment.Vectors.INTS;
import static quillstone.engine.segment.Vectors.SHORTS;

import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.PostingBatch;
import quillstone.engine.segment.ScoreSums;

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

  /** No branch waits for a load, so the processor overlaps the cache misses. */
  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    int possible = 0;
    for (int from = 0; from < count; from += Long.SIZE) {
      long occupied = 0;
      for (int i = Math.min(count, from + Long.SIZE) - 1; i >= from; i--) {
        int cell = docs[i] >> cellShift;
        int cells = section.getInt(buckets + (long) (cell >> BUCKET_BITS) * Long.BYTES);
        occupied = 2 * occupied + (cells >>> cell & 1);
      }
      possible = DocWindow.appendDocs(occupied, from / Long.SIZE, indexes, possible);
    }
    for (int i = 0; i < possible; i++) {
      ranks[i] = rankInOccupiedCell(docs[indexes[i]]);
    }
    int found = 0;
    for (int i = 0; i < possible; i++) {
      int rank = ranks[i];
      indexes[found] = indexes[i];
      ranks[found] = rank;
      found += ~rank >>> 31;
    }
    return found;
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
    for (int chunk = chunkOf(from); rank < end; chunk = nextChunk(chunk)) {
      int endOfChunk = Math.min(end, startOfChunk(nextChunk(chunk)));
      while (rank < endOfChunk) {
        if (!batch.hasRoom()) {
          return chunk | low(rank);
        }
        int count = Math.min(Long.SIZE, endOfChunk - rank);
        long passing = atLeast(minImpact, rank, endOfChunk);
        if (Long.bitCount(passing) == count) {
          appendAll(chunk, rank, count, batch);
        } else {
          append(chunk, rank, passing, batch);
        }
        rank += count;
      }
    }
    return to;
  }

  @Override
  public void addTo(ScoreSums sums) {
    int end = seek(sums.to());
    for (int rank = seek(sums.from()); rank < end; rank++) {
      sums.add(low(rank), impact(rank));
    }
  }

  @Override
  public void readDocs(int[] docs) {
    for (int chunk = 0, rank = 0; chunk < documents; chunk = nextChunk(chunk)) {
      for (int end = startOfChunk(nextChunk(chunk)); rank < end; rank++) {
        docs[rank] = chunk | low(rank);
      }
    }
  }

  private void appendAll(int chunk, int rank, int count, PostingBatch batch) {
    for (int i = 0; i < count; i += INTS.length()) {
      long offset = lows + (long) (rank + i) * Character.BYTES;
      var some =
          ShortVector.fromMemorySegment(SHORTS, section.memory(), offset, ByteOrder.LITTLE_ENDIAN);
      ((IntVector) some.convertShape(VectorOperators.S2I, INTS, 0))
          .and(Character.MAX_VALUE)
          .or(chunk)
          .intoArray(batch.docs, batch.size + i);
    }
    copyImpacts(rank, count, batch);
    batch.size += count;
  }

  /** Appends those of the 64 postings from this rank on that have a bit. */
  private void append(int chunk, int rank, long passing, PostingBatch batch) {
    int filled = batch.size;
    for (long rest = passing; rest != 0; rest &= rest - 1) {
      int own = rank + Long.numberOfTrailingZeros(rest);
      batch.docs[filled] = chunk | low(own);
      batch.impacts[filled++] = impact(own);
    }
    batch.size = filled;
  }

  /** Like {@link #rank}. It compares the four likeliest postings at once. */
  private int rankInOccupiedCell(int doc) {
    int first = firstOfCell(doc);
    long four = section.getLong(lows + (long) first * Character.BYTES);
    long differences = four ^ ((char) doc * EACH_CHAR);
    long equal = (differences - EACH_CHAR) & ~differences & (EACH_CHAR << 15);
    int lane = Long.numberOfTrailingZeros(equal) >> 4;
    int later = endOfBucket(doc) - 1 - (first + lane);
    boolean mayComeLater = ((lane - 4) | later | ((char) doc - (int) (four >>> 48))) >= 0;
    return mayComeLater ? rank(doc) : (first + lane) | ((later | (3 - lane)) >> 31);
  }

  /** No posting in the document's cell or after it has a lower rank. */
  private int firstOfCell(int doc) {
    long bucket = bucketOf(doc);
    return startOf(bucket) + Integer.bitCount((int) bucket & ~(-1 << (doc >> cellShift)));
  }

  /** The rank of the first posting at or after the document. */
  private int seek(int doc) {
    if (doc == 0 || doc >= documents) {
      return doc == 0 ? 0 : size();
    }
    int rank = firstOfCell(doc);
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
