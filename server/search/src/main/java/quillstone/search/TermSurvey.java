package quillstone.search;

import java.util.ArrayList;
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

/** Counts the live documents that hold each term, a few terms at a time. */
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
    var byField = new LinkedHashMap<String, List<Query.Term>>();
    for (int end = Math.min(terms.size(), next + HolderCounter.TERMS_AT_ONCE); next < end; next++) {
      Query.Term term = terms.get(next);
      byField.computeIfAbsent(term.field(), _ -> new ArrayList<>()).add(term);
      found.documentFrequencies().put(term, 0L);
    }
    byField.forEach(this::measure);
    return next < terms.size() ? null : new Finding.Measured(found);
  }

  private void measure(String field, List<Query.Term> some) {
    int number = mapping.numberOf(field);
    if (number < 0) {
      return;
    }
    found.fields().computeIfAbsent(field, _ -> snapshot.totals(number, shards));
    var texts = new ArrayList<BytesRef>(some.size());
    some.forEach(term -> texts.add(new BytesRef(term.text())));
    long[] holders = HolderCounter.count(segments, number, texts);
    for (int i = 0; i < holders.length; i++) {
      found.documentFrequencies().put(some.get(i), holders[i]);
    }
  }
}
