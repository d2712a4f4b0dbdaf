package quillstone.engine.search;

import java.util.LinkedHashMap;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.match.QueryPlan;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.SegmentView;
import quillstone.engine.store.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** Counts the live documents that hold each term, a term at a time. */
final class TermSurvey implements SteppedTask {
  /** Checking one posting costs about as much as counting among this many documents as bits. */
  private static final int DOCS_PER_POSTING = 128;

  private final Archive archive;
  private final List<Query.Term> terms;
  private final Snapshot snapshot;
  private final ShardSet shards;
  private final boolean allHeld;
  private final double shareOfHeld;
  private final Statistics found = new Statistics(new LinkedHashMap<>(), new LinkedHashMap<>());
  private int next;

  TermSurvey(Archive archive, List<Query.Term> terms, Snapshot snapshot, ShardSet shards) {
    this.archive = archive;
    this.terms = terms;
    this.snapshot = snapshot;
    this.shards = shards;
    allHeld = shards.containsAll(snapshot.held());
    shareOfHeld = shards.size() / (double) snapshot.held().size();
  }

  @Override
  public @Nullable Finding step() {
    if (next < terms.size()) {
      measure(terms.get(next++));
    }
    return next < terms.size() ? null : new Finding.Measured(found);
  }

  private void measure(Query.Term term) {
    int number = archive.mapping().numberOf(term.field());
    long holders = 0;
    if (number >= 0) {
      found.fields().computeIfAbsent(term.field(), _ -> snapshot.totals(number, shards));
      var text = new BytesRef(term.text());
      for (SegmentView view : snapshot.views()) {
        FieldIndex field = view.segment().field(number);
        Postings postings = field == null ? null : field.postings(text);
        holders += postings == null ? 0 : liveHolders(term, view, postings);
      }
    }
    found.documentFrequencies().put(term, holders);
  }

  private long liveHolders(Query.Term term, SegmentView view, Postings postings) {
    if (allHeld && view.deletions().count() == 0) {
      return postings.size();
    }
    if (postings.size() > Long.SIZE + shareOfHeld * view.segment().size() / DOCS_PER_POSTING) {
      var plan = new QueryPlan(archive, term, Statistics.NONE, () -> false);
      return new SegmentSearch(plan, view, shards).count();
    }
    int[] docs = new int[postings.size()];
    postings.readDocs(docs);
    int live = 0;
    for (int doc : docs) {
      boolean wanted = allHeld || shards.contains(view.segment().shard(doc));
      live += wanted && !view.deletions().contains(doc) ? 1 : 0;
    }
    return live;
  }
}
