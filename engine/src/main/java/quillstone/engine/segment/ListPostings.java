package quillstone.engine.segment;

import java.util.Arrays;

/** Postings as an ascending list of ints, each with a document above its impact. */
public abstract class ListPostings implements Postings {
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
  public final int impact(int doc) {
    int rank = rank(doc);
    return rank < 0 ? 0 : impactOf(entry(rank));
  }

  @Override
  public final void impacts(int[] docs, int count, int[] impacts) {
    int end = seek(docs[count - 1] + 1);
    int rank = seek(docs[0]);
    if (end - rank > count * SEARCH_COST) {
      for (int i = 0; i < count; i++) {
        impacts[i] = impact(docs[i]);
      }
      return;
    }
    int i = 0;
    // A merge with no branch on the entries, which the processor could not predict.
    while (rank < end) {
      int entry = entry(rank);
      int ahead = docOf(entry) - docs[i];
      impacts[i] = ahead == 0 ? impactOf(entry) : 0;
      i += ~ahead >>> 31;
      rank += (ahead - 1) >>> 31;
    }
    Arrays.fill(impacts, i, count, 0);
  }

  @Override
  public final void collect(DocWindow among, int minImpact, DocWindow found) {
    int start = seek(found.from());
    int end = seek(found.to());
    long[] bits = found.bits();
    int firstWord = found.firstWord();
    for (int rank = start; rank < end; rank++) {
      int entry = entry(rank);
      long passes = (minImpact - 1 - impactOf(entry)) >>> 31;
      bits[(docOf(entry) >> 6) - firstWord] |= passes << docOf(entry);
    }
  }

  @Override
  public final void addAllTo(DocWindow found) {
    collect(found, ImpactScale.MIN, found);
  }

  @Override
  public final void readDocs(int[] docs) {
    for (int rank = 0; rank < size; rank++) {
      docs[rank] = docOf(entry(rank));
    }
  }

  /** The rank of the first posting at or after the document. It gallops from the last one. */
  private int seek(int doc) {
    int low = cursor;
    int high = cursor;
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
