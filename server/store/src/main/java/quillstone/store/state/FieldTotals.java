package quillstone.store.state;

import java.util.Arrays;
import java.util.List;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Statistics;

/**
 * For each shard and field, how many live documents have terms in it, and how many terms.
 * Immutable. Neighbouring shards share a page, so that a write copies little and a sum over
 * hundreds of shards meets few cache misses.
 */
public final class FieldTotals {
  private static final int SHARDS_PER_PAGE = 16;

  /** A start counts in cold code, and many short calls get it compiled sooner than one long one. */
  private static final int MAX_RUN = 64;

  private final int fields;

  /** In each page: by field, then by shard, the documents and the terms. */
  private final long[][] pages;

  private FieldTotals(int fields, long[][] pages) {
    this.fields = fields;
    this.pages = pages;
  }

  /** Counts the live documents of these sources. */
  public static FieldTotals of(CollectionSpec collection, List<MaskedSource> sources) {
    int fields = collection.mapping().fields().size();
    int pages = Math.ceilDiv(collection.firstShard() + collection.shardCount(), SHARDS_PER_PAGE);
    var totals = new FieldTotals(fields, new long[pages][2 * SHARDS_PER_PAGE * fields]);
    for (MaskedSource masked : sources) {
      Segment index = masked.source().index();
      for (int from = 0, to; index != null && from < index.size(); from = to) {
        int shard = index.shard(from);
        to =
            index instanceof WrittenSegment written
                ? Math.min(from + MAX_RUN, written.start(shard + 1))
                : from + 1;
        for (int field = 0; field < fields; field++) {
          totals.addRun(shard, field, masked.view(), from, to);
        }
      }
    }
    return totals;
  }

  /** The totals of a text or keyword field, given by its place in the mapping. */
  Statistics.Field sum(int field, ShardSet shards) {
    long documents = 0;
    long terms = 0;
    for (int start = shards.next(0), end; start >= 0 && field < fields; start = shards.next(end)) {
      end = shards.nextAbsent(start);
      for (int shard = start; shard < end; shard++) {
        documents += pages[shard / SHARDS_PER_PAGE][indexOf(shard, field)];
        terms += pages[shard / SHARDS_PER_PAGE][indexOf(shard, field) + 1];
      }
    }
    return new Statistics.Field(documents, terms);
  }

  /** These totals, with room for so many fields at least. */
  FieldTotals widened(int count) {
    if (count <= fields) {
      return this;
    }
    return new FieldTotals(
        count,
        Arrays.stream(pages)
            .map(page -> Arrays.copyOf(page, 2 * SHARDS_PER_PAGE * count))
            .toArray(long[][]::new));
  }

  /** These totals, with the other's for some shards. */
  FieldTotals with(ShardSet shards, FieldTotals other) {
    FieldTotals result = widened(other.fields);
    long[][] theirs = other.widened(fields).pages;
    for (int shard : shards) {
      result = result.copyOfPageOf(shard);
      int page = shard / SHARDS_PER_PAGE;
      for (int field = 0; field < result.fields; field++) {
        int at = indexOf(shard, field);
        System.arraycopy(theirs[page], at, result.pages[page], at, 2);
      }
    }
    return result;
  }

  /** These totals, with a document added (1) or taken away (-1). */
  FieldTotals plus(int shard, Segment index, int doc, int sign) {
    FieldTotals copy = copyOfPageOf(shard);
    copy.add(shard, index, doc, sign);
    return copy;
  }

  /** The sum of these totals and others that have the same fields. */
  public FieldTotals plus(FieldTotals other) {
    long[][] sums = new long[pages.length][2 * SHARDS_PER_PAGE * fields];
    for (int page = 0; page < sums.length; page++) {
      for (int i = 0; i < sums[page].length; i++) {
        sums[page][i] = pages[page][i] + other.pages[page][i];
      }
    }
    return new FieldTotals(fields, sums);
  }

  /** Adds one field of the live ones among some documents of one shard. */
  private void addRun(int shard, int field, SegmentView view, int from, int to) {
    FieldIndex values = view.segment().field(field);
    Deletions dead = view.deletions();
    long documents = 0;
    long terms = 0;
    for (int doc = from; values != null && doc < to; doc++) {
      int length = values.length(doc);
      if (length > 0 && !dead.contains(doc)) {
        documents++;
        terms += length;
      }
    }
    pages[shard / SHARDS_PER_PAGE][indexOf(shard, field)] += documents;
    pages[shard / SHARDS_PER_PAGE][indexOf(shard, field) + 1] += terms;
  }

  private void add(int shard, Segment index, int doc, long sign) {
    long[] page = pages[shard / SHARDS_PER_PAGE];
    for (int field = 0; field < fields; field++) {
      FieldIndex values = index.field(field);
      int length = values == null ? FieldIndex.ABSENT : values.length(doc);
      if (length > 0) {
        page[indexOf(shard, field)] += sign;
        page[indexOf(shard, field) + 1] += sign * length;
      }
    }
  }

  private FieldTotals copyOfPageOf(int shard) {
    long[][] copy = pages.clone();
    copy[shard / SHARDS_PER_PAGE] = copy[shard / SHARDS_PER_PAGE].clone();
    return new FieldTotals(fields, copy);
  }

  private static int indexOf(int shard, int field) {
    return 2 * (field * SHARDS_PER_PAGE + shard % SHARDS_PER_PAGE);
  }
}
