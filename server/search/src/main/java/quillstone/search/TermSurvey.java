package quillstone.search;

import java.util.LinkedHashMap;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.table.TableView;
import quillstone.search.table.YoungTier;
import quillstone.store.Snapshot;

/** Counts the live documents that hold each term, a term at a time. */
final class TermSurvey implements SteppedTask {
  private final Mapping mapping;
  private final List<Query.Term> terms;
  private final Snapshot snapshot;
  private final ShardSet shards;
  private final @Nullable YoungTier tier;
  private final Statistics found = new Statistics(new LinkedHashMap<>(), new LinkedHashMap<>());
  private HolderCounter @Nullable [] segments;
  private int next;

  TermSurvey(SearchContext context, List<Query.Term> terms, Snapshot snapshot, ShardSet shards) {
    mapping = context.collection().mapping();
    tier = context.youngTier();
    this.terms = terms;
    this.snapshot = snapshot;
    this.shards = shards;
  }

  @Override
  public @Nullable Finding step() {
    if (next < terms.size()) {
      measure(terms.get(next++));
    }
    return next < terms.size() ? null : new Finding.Measured(found);
  }

  private void measure(Query.Term term) {
    int number = mapping.numberOf(term.field());
    long holders = 0;
    if (number >= 0) {
      found.fields().computeIfAbsent(term.field(), _ -> snapshot.totals(number, shards));
      holders = count(number, new BytesRef(term.text()));
    }
    found.documentFrequencies().put(term, holders);
  }

  private long count(int field, BytesRef text) {
    try (TableView view = tier == null || segments != null ? null : tier.open(snapshot.views())) {
      int holders =
          view == null || !view.uncovered().isEmpty() ? -1 : view.countRare(field, text, shards);
      if (holders >= 0) {
        return holders;
      }
    }
    segments = segments == null ? HolderCounter.of(snapshot, shards) : segments;
    return HolderCounter.count(segments, field, text);
  }
}
