package quillstone.index.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Row;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

/**
 * For each shard and field, how many live documents have terms in it, and how many terms.
 * Immutable. Neighbouring shards share a page, so that a write copies little and a sum over
 * hundreds of shards meets few cache misses.
 */
public final class FieldTotals {
  private static final int SHARDS_PER_PAGE = 16;

  /** In each page: by field, then by shard, the documents and the terms. */
  private final long[][] pages;

  private FieldTotals(long[][] pages) {
    this.pages = pages;
  }

  static FieldTotals none(Archive archive) {
    long[][] pages = new long[Math.ceilDiv(archive.shardCount(), SHARDS_PER_PAGE)][];
    Arrays.fill(pages, new long[2 * SHARDS_PER_PAGE * archive.mapping().fields().size()]);
    return new FieldTotals(pages);
  }

  /** One shard's, by field: Lucene's totals, less those of the superseded documents in them. */
  static List<Statistics.Field> count(Mapping mapping, List<MaskedSegment> segments)
      throws IOException {
    long[] documents = new long[mapping.fields().size()];
    long[] lengths = new long[documents.length];
    for (MaskedSegment masked : segments) {
      LeafReader reader = masked.segment().reader();
      for (int field = 0; reader != null && field < documents.length; field++) {
        Terms terms = Terms.getTerms(reader, mapping.fields().get(field).name());
        documents[field] += terms.getDocCount();
        lengths[field] += terms.getSumTotalTermFreq();
      }
      Mask mask = masked.current();
      for (int row = mask.next(0); row < masked.segment().documents(); row = mask.next(row + 1)) {
        int[] hidden = masked.segment().rows().get(row).row().lengths();
        for (int field = 0; field < hidden.length; field++) {
          documents[field] -= Integer.signum(hidden[field]);
          lengths[field] -= hidden[field];
        }
      }
    }
    return IntStream.range(0, documents.length)
        .mapToObj(field -> new Statistics.Field(documents[field], lengths[field]))
        .toList();
  }

  /** The totals of a text or keyword field, given by its place in the mapping. */
  public Statistics.Field sum(int field, ShardSet shards) {
    long documents = 0;
    long terms = 0;
    for (int start = shards.next(0), end; start >= 0; start = shards.next(end)) {
      end = shards.nextAbsent(start);
      for (int shard = start; shard < end; shard++) {
        documents += pages[shard / SHARDS_PER_PAGE][indexOf(shard, field)];
        terms += pages[shard / SHARDS_PER_PAGE][indexOf(shard, field) + 1];
      }
    }
    return new Statistics.Field(documents, terms);
  }

  FieldTotals with(int shard, List<Statistics.Field> byField) {
    FieldTotals copy = copyOfPageOf(shard);
    long[] page = copy.pages[shard / SHARDS_PER_PAGE];
    for (int field = 0; field < byField.size(); field++) {
      page[indexOf(shard, field)] = byField.get(field).documents();
      page[indexOf(shard, field) + 1] = byField.get(field).terms();
    }
    return copy;
  }

  FieldTotals replacing(int shard, Row old, Row row) {
    FieldTotals copy = copyOfPageOf(shard);
    copy.add(shard, old, -1);
    copy.add(shard, row, 1);
    return copy;
  }

  private void add(int shard, Row row, long sign) {
    long[] page = pages[shard / SHARDS_PER_PAGE];
    for (int field = 0; field < row.lengths().length; field++) {
      page[indexOf(shard, field)] += sign * Integer.signum(row.lengths()[field]);
      page[indexOf(shard, field) + 1] += sign * row.lengths()[field];
    }
  }

  private FieldTotals copyOfPageOf(int shard) {
    long[][] copy = pages.clone();
    copy[shard / SHARDS_PER_PAGE] = copy[shard / SHARDS_PER_PAGE].clone();
    return new FieldTotals(copy);
  }

  private static int indexOf(int shard, int field) {
    return 2 * (field * SHARDS_PER_PAGE + shard % SHARDS_PER_PAGE);
  }
}
