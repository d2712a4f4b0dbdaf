package quillstone.index.unpacked;

import static quillstone.index.segment.ListPostings.docOf;
import static quillstone.index.segment.ListPostings.entryOf;
import static quillstone.index.segment.ListPostings.impactOf;
import static quillstone.index.segment.Vectors.INTS;

import quillstone.index.segment.Tiers;

/**
 * What a long list has beside its entries. Owned by one thread.
 *
 * <p>A list that is long enough for tiers starts its aids with an int for each, its size above its
 * lowest impact. Then comes either a <em>directory</em>, with the first rank of each bucket of
 * documents, or a bit and then a byte for every document. The tiers' entries are last.
 */
final class ListAids {
  /** A list of so few postings is scanned. */
  static final int MAX_UNAIDED = 32;

  /** A zero follows the last tier's int, and the longest list has five tiers. */
  private static final int TIER_INTS = 8;

  /** A list with a posting for one document in so many is dense. */
  private static final int MAX_DENSE_SPACING = 24;

  private final IntAllocator allocator;
  private final IntMemory memory;
  private final int documents;
  private final Tiers tiers = new Tiers();

  ListAids(IntAllocator allocator, int documents) {
    this.allocator = allocator;
    this.documents = documents;
    memory = allocator.memory;
  }

  static boolean isDense(int size, int documents) {
    return size > MAX_UNAIDED && size >= documents / MAX_DENSE_SPACING;
  }

  static boolean hasTiers(int size) {
    return size >= Tiers.MIN_POSTINGS;
  }

  /** Where the directory or the bitmap of a list's aids starts. */
  static int lookUpOffset(int aids, int size) {
    return aids + (hasTiers(size) ? TIER_INTS : 0);
  }

  /** Where the first tier's entries start. */
  static int tierOffset(int aids, int size, int documents) {
    return lookUpOffset(aids, size) + lookUpInts(size, documents);
  }

  /**
   * A bucket is the documents that are equal but for so many bits. It fills under half a vector.
   */
  static int bucketBits(int size, int documents) {
    return Math.max(
        0,
        Integer.numberOfLeadingZeros(size)
            - Integer.numberOfLeadingZeros(documents)
            + Integer.numberOfTrailingZeros(INTS.length())
            - 2);
  }

  static int bitmapInts(int documents) {
    return 2 * Math.ceilDiv(documents, Long.SIZE);
  }

  /** Returns the offset of the aids for these entries, which it overwrites. */
  int write(int[] entries, int size) {
    int aids = allocator.allocate(tierOffset(0, size, documents));
    if (isDense(size, documents)) {
      writeDense(entries, size, lookUpOffset(aids, size));
    } else {
      writeDirectory(entries, size, lookUpOffset(aids, size));
    }
    int header = aids;
    for (int left = tiers.keepBest(entries, size); left > 0; left = tiers.keepBest(entries, left)) {
      memory.set(header++, entryOf(left, tiers.minImpact()));
      memory.copyFrom(entries, 0, left, allocator.allocate(left));
    }
    return aids;
  }

  private static int lookUpInts(int size, int documents) {
    return isDense(size, documents)
        ? (1 + Byte.SIZE) * bitmapInts(documents)
        : ((documents - 1) >> bucketBits(size, documents)) + 1;
  }

  private void writeDense(int[] entries, int size, int bitmap) {
    int impacts = bitmap + bitmapInts(documents);
    for (int i = 0; i < size; i++) {
      int doc = docOf(entries[i]);
      memory.set(bitmap + (doc >> 5), memory.get(bitmap + (doc >> 5)) | 1 << doc);
      memory.setByte(impacts, doc, impactOf(entries[i]));
    }
  }

  private void writeDirectory(int[] entries, int size, int directory) {
    int bits = bucketBits(size, documents);
    for (int bucket = 0, rank = 0; bucket <= (documents - 1) >> bits; bucket++) {
      while (rank < size && docOf(entries[rank]) >> bits < bucket) {
        rank++;
      }
      memory.set(directory + bucket, rank);
    }
  }
}
