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
import quillstone.store.Snapshot;

/** Counts the live documents that hold each term, a term at a time. */
final class TermSurvey implements SteppedTask {
  private final Mapping mapping;
  private final List<Query.Term> terms;
  private final Snapshot snapshot;
  private final ShardSet shards;
  private final HolderCounter[] segments;
  private final Statistics found = new Statistics(new LinkedHashMap<>(), new LinkedHashMap<>());
  private int next;

  TermSurvey(Mapping mapping, List<Query.Term> terms, Snapshot snapshot, ShardSet shards) {
    this.mapping = mapping;
    this.terms = terms;
    this.snapshot = snapshot;
    this.shards = shards;
    segments = HolderCounter.of(snapshot, shards);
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
      holders = HolderCounter.count(segments, number, new BytesRef(term.text()));
    }
    found.documentFrequencies().put(term, holders);
  }
}
