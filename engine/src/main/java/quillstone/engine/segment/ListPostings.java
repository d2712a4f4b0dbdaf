package quillstone.engine.segment;

/** Postings as an ascending list of ints, each with a document above its impact. */
public abstract class ListPostings implements Postings {
  private static final int IMPACT_BITS = 8;

  /** Searching for a document costs as much as stepping over this many entries. */
  private static final int SEARCH_COST = 16;

  private static final ThreadLocal<byte[]> IMPACTS_BY_DOC =
      ThreadLocal.withInitial(() -> new byte[DocWindow.MAX_DOCS]);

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
  public final void impacts(int[] docs, int count, int[] impacts) {
    int start = seek(docs[0]);
    int searchFrom = start + count * SEARCH_COST;
    if (searchFrom < size && docOf(entry(searchFrom)) < docs[count - 1]) {
      for (int i = 0; i < count; i++) {
        int rank = rank(docs[i]);
        impacts[i] = rank < 0 ? 0 : impactOf(entry(rank));
      }
      return;
    }
    // Spreading the postings over a table needs no branch that the processor could not predict.
    byte[] table = IMPACTS_BY_DOC.get();
    for (int i = 0; i < count; i++) {
      table[(char) docs[i]] = 0;
    }
    int rank = start;
    for (int last = entryOf(docs[count - 1], ImpactScale.MAX); rank < size; rank++) {
      int entry = entry(rank);
      if (entry > last) {
        break;
      }
      table[(char) docOf(entry)] = (byte) entry;
    }
    cursor = rank;
    for (int i = 0; i < count; i++) {
      impacts[i] = Byte.toUnsignedInt(table[(char) docs[i]]);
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
  public final void addAllTo(DocWindow found) {
    collect(found, ImpactScale.MIN, found);
  }

  @Override
  public final int read(int from, int to, int[] docs, int[] impacts) {
    int start = seek(from);
    int count = 0;
    for (int most = Math.min(docs.length, size - start); count < most; count++) {
      int entry = entry(start + count);
      if (docOf(entry) >= to) {
        break;
      }
      docs[count] = docOf(entry);
      impacts[count] = impactOf(entry);
    }
    cursor = start + count;
    return count;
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
