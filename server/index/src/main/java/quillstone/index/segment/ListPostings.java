package quillstone.index.segment;

/** Postings as an ascending list of ints, each with a document above its impact. */
public abstract class ListPostings extends Postings {
  private static final int IMPACT_BITS = 8;

  /** Searching for a document costs as much as stepping over this many entries. */
  private static final int SEARCH_COST = 8;

  private final int size;
  private final int maxImpact;

  /** Where the last search ended. */
  private int cursor;

  protected ListPostings(int size, int maxImpact) {
    this.size = size;
    this.maxImpact = maxImpact;
  }

  public static int entryOf(int doc, int impact) {
    return doc << IMPACT_BITS | impact;
  }

  public static int docOf(int entry) {
    return entry >> IMPACT_BITS;
  }

  public static int impactOf(int entry) {
    return entry & ImpactScale.MAX;
  }

  protected abstract int entry(int rank);

  @Override
  public final int size() {
    return size;
  }

  @Override
  public final int maxImpact() {
    return maxImpact;
  }

  @Override
  public final int rank(int doc) {
    int rank = seek(doc);
    return rank < size && docOf(entry(rank)) == doc ? rank : -1;
  }

  @Override
  public final int find(int[] docs, int count, int[] indexes, int[] ranks) {
    int rank = seek(docs[0]);
    int found = 0;
    if (size - rank > count * SEARCH_COST) {
      for (int i = 0; i < count; i++) {
        indexes[found] = i;
        ranks[found] = rank(docs[i]);
        found += ~ranks[found] >>> 31;
      }
      return found;
    }
    // A merge with no branch that the processor could not predict.
    for (int i = 0; i < count && rank < size; ) {
      int ahead = docOf(entry(rank)) - docs[i];
      int notBehind = ~ahead >>> 31;
      int notAhead = (ahead - 1) >>> 31;
      indexes[found] = i;
      ranks[found] = rank;
      found += notBehind & notAhead;
      i += notBehind;
      rank += notAhead;
    }
    cursor = rank;
    return found;
  }

  @Override
  public final void toImpacts(int[] ranks, int count) {
    for (int i = 0; i < count; i++) {
      ranks[i] = impactOf(entry(ranks[i]));
    }
  }

  @Override
  public final void collect(DocWindow among, int minImpact, DocWindow found) {
    long[] bits = found.bits();
    int firstWord = found.firstWord();
    int rank = seek(found.from());
    for (int end = found.to(); rank < size; rank++) {
      int entry = entry(rank);
      if (docOf(entry) >= end) {
        break;
      }
      long passes = (minImpact - 1L - impactOf(entry)) >>> 63;
      bits[(docOf(entry) >> 6) - firstWord] |= passes << docOf(entry);
    }
    cursor = rank;
  }

  @Override
  public final int read(int from, int to, int minImpact, PostingBatch batch) {
    int rank = seek(from);
    int end = seek(to);
    while (rank < end && batch.hasRoom()) {
      int count = Math.min(Long.SIZE, end - rank);
      int filled = batch.size;
      for (long rest = atLeast(minImpact, rank, count); rest != 0; rest &= rest - 1) {
        int entry = entry(rank + Long.numberOfTrailingZeros(rest));
        batch.docs[filled] = docOf(entry);
        batch.impacts[filled++] = impactOf(entry);
      }
      batch.size = filled;
      rank += count;
    }
    cursor = rank;
    return rank < end ? docOf(entry(rank)) : to;
  }

  /** A bit for each of up to 64 postings from this rank on, set if its impact is at least this. */
  protected long atLeast(int minImpact, int rank, int count) {
    long passing = 0;
    for (int i = 0; i < count; i++) {
      passing |= (minImpact - 1L - impactOf(entry(rank + i))) >>> 63 << i;
    }
    return passing;
  }

  @Override
  public final void addTo(ScoreSums sums) {
    addTo(sums, seek(sums.from()), seek(sums.to()));
  }

  /** Adds the postings from one rank up to another. */
  protected void addTo(ScoreSums sums, int from, int to) {
    for (int rank = from; rank < to; rank++) {
      sums.add(docOf(entry(rank)), impactOf(entry(rank)));
    }
  }

  @Override
  public final void readDocs(int[] docs) {
    for (int rank = 0; rank < size; rank++) {
      docs[rank] = docOf(entry(rank));
    }
  }

  /**
   * The rank of the first posting at or after the document. It gallops from the last one, or else
   * from where it would be if the postings were evenly spread.
   */
  private int seek(int doc) {
    int last = docOf(entry(size - 1));
    if (doc == 0 || doc > last) {
      cursor = doc == 0 ? 0 : size;
      return cursor;
    }
    int guess = (int) ((size - 1) * (doc / (float) last));
    int low = (long) (guess - cursor) * (guess - cursor) > size ? Math.min(guess, size) : cursor;
    int high = low;
    for (int step = 1; high < size && docOf(entry(high)) < doc; step *= 2) {
      low = high + 1;
      high = Math.min(size, high + step);
    }
    for (int step = 1; low > 0 && docOf(entry(low - 1)) >= doc; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (docOf(entry(middle)) < doc) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    cursor = low;
    return low;
  }
}
