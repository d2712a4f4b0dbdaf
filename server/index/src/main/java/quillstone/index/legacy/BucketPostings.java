package quillstone.index.legacy;

import quillstone.index.format.EliasFano;
import quillstone.index.format.FieldData;
import quillstone.index.format.ImpactArrayPostings;
import quillstone.index.format.TermEntry;
import quillstone.index.io.BitPacker;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;

/**
 * A list in a segment of the oldest version, which is read until that has been rewritten: the
 * {@link EliasFano} code, with one or two postings to a bucket. An int for each <em>group</em> of
 * 16 buckets is the rank of its first posting, so one load of the highs nearly always finds a
 * bucket. The highs follow those, and then the lows and the impacts.
 */
public final class BucketPostings extends ImpactArrayPostings {
  private static final int GROUP_BUCKETS = 16;

  /** One load then holds the lows of four postings at least. */
  private static final int MAX_WIDTH = 14;

  private final int documents;
  private final int width;
  private final long groups;

  // In bits.
  private final long highs;
  private final long lows;

  public BucketPostings(FieldData field, TermEntry term) {
    int bits = lowWidth(term.size(), field.documents());
    int buckets = bucketCount(bits, field.documents());
    long groupBytes = (long) Math.ceilDiv(buckets, GROUP_BUCKETS) * Integer.BYTES;
    long highBytes = Math.ceilDiv(buckets + term.size(), Byte.SIZE);
    super(field, term, groupBytes + highBytes + Math.ceilDiv(term.size() * bits, Byte.SIZE));
    documents = field.documents();
    width = bits;
    groups = term.postingsOffset();
    highs = (groups + groupBytes) * Byte.SIZE;
    lows = highs + highBytes * Byte.SIZE;
  }

  private static int lowWidth(int postings, int documents) {
    return Math.clamp(BitPacker.widthOf((documents - documents / 8) / postings), 1, MAX_WIDTH);
  }

  private static int bucketCount(int lowWidth, int documents) {
    return ((documents - 1) >> lowWidth) + 1;
  }

  @Override
  public int rank(int doc) {
    int first = startOf(doc >> width);
    int count = sizeOf(doc >> width, first);
    int index = EliasFano.indexOf(section, lows + (long) first * width, width, count, lowOf(doc));
    return (first + index) | (index >> 31);
  }

  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    return lookUp(docs, count, indexes, ranks);
  }

  /**
   * No branch waits for a load, so the processor overlaps the cache misses. The few documents that
   * one load of highs and one of lows leave in doubt are settled afterwards, since a call in the
   * loop would make it load every field again.
   */
  private int lookUp(int[] docs, int count, int[] indexes, int[] ranks) {
    long lanes = EliasFano.lanes(width);
    int found = 0;
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int bucket = docs[i] >> width;
      int bit = groupBit(bucket);
      long starts = ~section.getLong((highs >>> 3) + (bit >>> 3)) >>> (bit & 7) << 1 | 1;
      long edges = Long.expand(3L << (bucket & (GROUP_BUCKETS - 1)), starts);
      int start = Long.numberOfTrailingZeros(edges);
      int end = Long.numberOfTrailingZeros(edges & (edges - 1));
      int first = bit + start - bucket;
      long some = section.getLong((lows >>> 3) + ((first * width) >>> 3)) >>> ((first * width) & 7);
      int index = EliasFano.laneOf(some, width, lanes, lowOf(docs[i]));
      int present = start + index + 1 - end;
      int doubt = ((present & ~(index - Long.bitCount(lanes))) | (63 - end)) & Integer.MIN_VALUE;
      indexes[found] = i;
      ranks[found] = (first + index) | doubt;
      anyDoubt |= doubt;
      found += (present | doubt) >>> 31;
    }
    return anyDoubt == 0 ? found : settle(docs, found, indexes, ranks);
  }

  @Override
  public void collect(DocWindow among, int minImpact, DocWindow found) {
    long[] bits = found.bits();
    int firstWord = found.firstWord();
    int end = seek(found.to());
    int rank = seek(found.from());
    for (int bit = rank + (found.from() >> width); rank < end; ) {
      long word = highsAt(bit, end - rank);
      long passing = minImpact <= ImpactScale.MIN ? -1 : atLeast(minImpact, rank);
      for (long rest = Long.expand(passing, word); rest != 0; rest &= rest - 1) {
        int doc =
            doc(rank + Long.numberOfTrailingZeros(passing), bit + Long.numberOfTrailingZeros(rest));
        bits[(doc >> 6) - firstWord] |= 1L << doc;
        passing &= passing - 1;
      }
      rank += Long.bitCount(word);
      bit = afterLoad(bit);
    }
  }

  @Override
  public int read(int from, int to, int minImpact, PostingBatch batch) {
    int rank = seek(from);
    int end = seek(to);
    int bit = rank + (from >> width);
    if (minImpact <= ImpactScale.MIN) {
      int count = Math.min(end - rank, PostingBatch.CAPACITY - batch.size);
      decode(rank, bit, count, batch.docs, batch.size);
      copyImpacts(rank, count, batch);
      batch.size += count;
      return rank + count == end ? to : count == 0 ? from : batch.docs[batch.size - 1] + 1;
    }
    for (; rank < end && batch.hasRoom(); bit = afterLoad(bit)) {
      long word = highsAt(bit, end - rank);
      long passing = atLeast(minImpact, rank);
      int filled = batch.size;
      for (long rest = Long.expand(passing, word); rest != 0; rest &= rest - 1) {
        int own = rank + Long.numberOfTrailingZeros(passing);
        batch.docs[filled] = doc(own, bit + Long.numberOfTrailingZeros(rest));
        batch.impacts[filled++] = impact(own);
        passing &= passing - 1;
      }
      batch.size = filled;
      rank += Long.bitCount(word);
    }
    return rank < end ? doc(rank, (int) (EliasFano.findOne(section, highs + bit, 0) - highs)) : to;
  }

  /** Shards are by hash, so each stretch of documents has about its share of each array. */
  @Override
  public void prefetch(Prefetcher prefetcher, int from, int to) {
    double start = from / (double) documents;
    double end = Math.min(1, to / (double) documents);
    prefetcher.add(section, groups, highs / Byte.SIZE, start, end);
    prefetcher.add(section, highs / Byte.SIZE, lows / Byte.SIZE, start, end);
    prefetcher.add(section, lows / Byte.SIZE, impacts, start, end);
    prefetcher.add(section, impacts, impacts + size(), start, end);
  }

  @Override
  public void readDocs(int[] docs) {
    for (int rank = 0, bit = 0; rank < size(); bit = afterLoad(bit)) {
      for (long rest = highsAt(bit, size() - rank); rest != 0; rest &= rest - 1) {
        docs[rank] = doc(rank++, bit + Long.numberOfTrailingZeros(rest));
      }
    }
  }

  /** Writes so many documents from a rank and its bit on, and may spoil the 15 ints after them. */
  private void decode(int rank, int firstBit, int count, int[] docs, int at) {
    if (count > 0) {
      var _ = EliasFano.readOnes(section, highs + firstBit, count, firstBit - rank, docs, at);
      EliasFano.addLows(section, lows + (long) rank * width, width, count, 0, docs, at);
    }
  }

  /** The highs from this bit up to {@link #afterLoad}, with no more than so many postings. */
  private long highsAt(int bit, int postings) {
    long word = section.getLong((highs + bit) >>> 3) >>> (bit & 7);
    return Long.expand(-1L >>> -Math.min(Long.SIZE, postings), word);
  }

  private static int afterLoad(int bit) {
    return (bit & -Byte.SIZE) + Long.SIZE;
  }

  private int doc(int rank, int bit) {
    return (bit - rank) << width | (int) section.getBits(lows + (long) rank * width, width);
  }

  /** Where in the highs a bucket's group starts. */
  private int groupBit(int bucket) {
    int first = bucket & -GROUP_BUCKETS;
    return first + section.getInt(groups + (first >> 2));
  }

  /** The rank of the first posting in a bucket or after it. */
  private int startOf(int bucket) {
    int before = bucket % GROUP_BUCKETS;
    long group = highs + groupBit(bucket);
    long bit = before == 0 ? group : EliasFano.findZero(section, group, before - 1) + 1;
    return (int) (bit - highs) - bucket;
  }

  private int sizeOf(int bucket, int start) {
    long bit = highs + bucket + start;
    return (int) (EliasFano.findZero(section, bit, 0) - bit);
  }

  /** The rank of the first posting at or after the document. */
  private int seek(int doc) {
    if (doc == 0 || doc >= documents) {
      return doc == 0 ? 0 : size();
    }
    int first = startOf(doc >> width);
    int count = sizeOf(doc >> width, first);
    return first
        + EliasFano.countBelow(section, lows + (long) first * width, width, count, lowOf(doc));
  }

  private int lowOf(int doc) {
    return doc & ((1 << width) - 1);
  }
}
