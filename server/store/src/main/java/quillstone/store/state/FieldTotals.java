package quillstone.store.state;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

/**
 * For each shard and field, how many live documents have terms in it, and how many terms.
 * Immutable. A shard takes heap only for the fields that its documents use.
 */
public final class FieldTotals {
  /** So that a write copies little, however many shards there are. */
  private static final int SHARDS_PER_PAGE = 64;

  /** A start counts in cold code, and many short calls get it compiled sooner than one long one. */
  private static final int MAX_RUN = 64;

  private static final int DOCUMENT_BITS = 40;
  private static final long DOCUMENTS = (1L << DOCUMENT_BITS) - 1;
  private static final long[] NO_FIELDS = new long[0];
  private static final long[][] EMPTY_PAGE =
      Collections.nCopies(SHARDS_PER_PAGE, NO_FIELDS).toArray(long[][]::new);

  /**
   * A page has a <em>row</em> for each shard. That has two longs for each field in use, in order:
   * its number above its documents, and then its terms.
   */
  private final long[][][] pages;

  /** It changes, as the pages do, only until the totals are returned. */
  private long heapBytes;

  private FieldTotals(long[][][] pages, long heapBytes) {
    this.pages = pages;
    this.heapBytes = heapBytes;
  }

  /** Counts the live documents of these sources. */
  public static FieldTotals of(CollectionSpec collection, List<MaskedSource> sources) {
    int shards = collection.firstShard() + collection.shardCount();
    long[][][] pages = new long[Math.ceilDiv(shards, SHARDS_PER_PAGE)][][];
    Arrays.fill(pages, EMPTY_PAGE);
    var totals = new FieldTotals(pages, 0);
    sources.forEach(source -> totals.count(source, collection.mapping()));
    return totals;
  }

  /**
   * Adds a source's live documents to totals that nobody reads yet. Several threads may call it. A
   * start could not afford a copy for each segment.
   */
  public void count(MaskedSource source, Mapping mapping) {
    Segment index = source.source().index();
    if (index == null) {
      return;
    }
    @Nullable FieldIndex[] fields = textualFields(index, mapping);
    for (int from = 0, to; from < index.size(); from = to) {
      int shard = index.shard(from);
      to =
          index instanceof WrittenSegment written
              ? Math.min(from + MAX_RUN, written.start(shard + 1))
              : from + 1;
      long[] run = rowOf(fields, source.deletions(), from, to);
      synchronized (this) {
        set(shard, joined(row(shard), run, 1));
      }
    }
  }

  /** The totals of a text or keyword field, given by its place in the mapping. */
  Statistics.Field sum(int field, ShardSet shards) {
    long documents = 0;
    long terms = 0;
    int at = 0;
    for (int start = shards.next(0), end; start >= 0; start = shards.next(end)) {
      end = shards.nextAbsent(start);
      for (int shard = start; shard < end; shard++) {
        long[] row = row(shard);
        // Most shards use the same fields.
        if (!has(row, at, field)) {
          at = 2 * Bisection.first(0, row.length / 2, i -> fieldAt(row, 2 * i) >= field);
        }
        if (has(row, at, field)) {
          documents += row[at] & DOCUMENTS;
          terms += row[at + 1];
        }
      }
    }
    return new Statistics.Field(documents, terms);
  }

  long heapBytes() {
    return heapBytes;
  }

  /** These totals, with the other's for some shards. */
  FieldTotals with(ShardSet shards, FieldTotals other) {
    var result = new FieldTotals(pages.clone(), heapBytes);
    for (int shard : shards) {
      result.set(shard, other.row(shard));
    }
    return result;
  }

  /** These totals, with a document added (1) or taken away (-1). */
  FieldTotals plus(int shard, Segment index, Mapping mapping, int doc, int sign) {
    long[] own = rowOf(textualFields(index, mapping), Deletions.NONE, doc, doc + 1);
    var result = new FieldTotals(pages.clone(), heapBytes);
    result.set(shard, joined(row(shard), own, sign));
    return result;
  }

  private long[] row(int shard) {
    return pages[shard / SHARDS_PER_PAGE][shard % SHARDS_PER_PAGE];
  }

  /** Other totals may share the page. */
  private void set(int shard, long[] row) {
    heapBytes += (long) Long.BYTES * (row.length - row(shard).length);
    long[][] page = pages[shard / SHARDS_PER_PAGE].clone();
    page[shard % SHARDS_PER_PAGE] = row;
    pages[shard / SHARDS_PER_PAGE] = page;
  }

  private static @Nullable FieldIndex[] textualFields(Segment index, Mapping mapping) {
    @Nullable FieldIndex[] fields = new FieldIndex[mapping.fields().size()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = mapping.fields().get(i).type().isTextual() ? index.field(i) : null;
    }
    return fields;
  }

  /** That of the live ones among some documents. */
  private static long[] rowOf(@Nullable FieldIndex[] fields, Deletions dead, int from, int to) {
    var row = new LongArrayList(8);
    for (int field = 0; field < fields.length; field++) {
      FieldIndex values = fields[field];
      long documents = 0;
      long terms = 0;
      for (int doc = from; values != null && doc < to; doc++) {
        int length = values.length(doc);
        if (length > 0 && !dead.contains(doc)) {
          documents++;
          terms += length;
        }
      }
      if (documents > 0) {
        row.add((long) field << DOCUMENT_BITS | documents, terms);
      }
    }
    return row.toArray();
  }

  /** One row, with another added (1) or taken away (-1). */
  private static long[] joined(long[] row, long[] other, int sign) {
    long[] sum = new long[row.length + other.length];
    int size = 0;
    for (int i = 0, k = 0; i < row.length || k < other.length; ) {
      int field = Math.min(fieldAt(row, i), fieldAt(other, k));
      long documents = 0;
      long terms = 0;
      if (has(row, i, field)) {
        documents += row[i++] & DOCUMENTS;
        terms += row[i++];
      }
      if (has(other, k, field)) {
        documents += sign * (other[k++] & DOCUMENTS);
        terms += sign * other[k++];
      }
      if (documents > 0) {
        sum[size++] = (long) field << DOCUMENT_BITS | documents;
        sum[size++] = terms;
      }
    }
    return Arrays.copyOf(sum, size);
  }

  private static boolean has(long[] row, int at, int field) {
    return fieldAt(row, at) == field;
  }

  private static int fieldAt(long[] row, int at) {
    return at < row.length ? (int) (row[at] >>> DOCUMENT_BITS) : Integer.MAX_VALUE;
  }
}
