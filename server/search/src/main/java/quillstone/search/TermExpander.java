package quillstone.search;

import static java.util.Objects.requireNonNullElse;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.TermCursor;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.TermLists;
import quillstone.model.search.WordPattern;
import quillstone.model.search.WordPattern.Variant;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.FittingTerms;
import quillstone.search.match.WindowFilter;
import quillstone.store.Snapshot;

/**
 * Finds each pattern's closest terms that live documents hold, and counts those documents.
 *
 * <p>Invariant: the counts are whole. The last of the closest only ever gets closer, so a term that
 * is kept to the end was kept from the first segment in which it has a live document.
 */
final class TermExpander implements SteppedTask {
  private static final int TERMS_PER_STEP = 1024;

  private final Mapping mapping;
  private final List<WordPattern> patterns;
  private final Iterator<Query.Term> named;
  private final boolean totalsOfMatches;
  private final Snapshot snapshot;
  private final ShardSet shards;
  private final SearchAccount account;
  private final HolderCounter[] segments;
  private final Statistics found = new Statistics(new LinkedHashMap<>(), new LinkedHashMap<>());
  private final @Nullable WindowFilter filter;

  /** Unless it is null, only the terms that would complete these are wanted. */
  private final @Nullable TermLists lists;

  /** So many segments count only the filter's matches by now. */
  private int filtered;

  // Of the pattern that is being expanded.
  private final TreeMap<Variant, Long> closest = new TreeMap<>(Variant.CLOSEST_FIRST);
  private int pattern;
  private int segment;
  private @Nullable FittingTerms fitting;

  TermExpander(
      CollectionSpec collection,
      Task.Expand task,
      @Nullable TermLists lists,
      Snapshot snapshot,
      ShardSet shards,
      SearchAccount account) {
    this.mapping = collection.mapping();
    this.patterns = task.patterns();
    this.lists = lists;
    named = requireNonNullElse(task.named(), List.<Query.Term>of()).iterator();
    totalsOfMatches = task.named() != null;
    this.snapshot = snapshot;
    this.shards = shards;
    this.account = account;
    segments = HolderCounter.of(snapshot, shards);
    Query among = task.among();
    filter =
        among == null
            ? null
            : new WindowFilter.Factory(
                    collection, snapshot.views(), snapshot::documents, shards, account)
                .of(among);
  }

  @Override
  public @Nullable Finding step() {
    if (pattern == patterns.size() && !named.hasNext()) {
      return new Finding.Measured(found);
    }
    if (filter != null && filtered < segments.length) {
      filtered += segments[filtered].narrowSome(filter, account) ? 0 : 1;
      return null;
    }
    if (named.hasNext()) {
      count(named.next());
      return null;
    }
    WordPattern wanted = patterns.get(pattern);
    int number = mapping.numberOf(wanted.field());
    if (number < 0 || segment == segments.length) {
      finish(wanted, number);
      return null;
    }
    if (fitting == null) {
      fitting = new FittingTerms(wanted, account);
    }
    if (!fitting.isOpen()) {
      FieldIndex field = segments[segment].field(number);
      if (field != null) {
        fitting.open(field);
      }
    }
    if (!fitting.isOpen() || !fitting.read(TERMS_PER_STEP, term -> offer(wanted, term))) {
      segment++;
    }
    return null;
  }

  /** False if no term that sorts after it can be among the closest. */
  private boolean offer(WordPattern wanted, TermCursor term) {
    Variant variant = wanted.variant(term.term().utf8ToString());
    if (Float.isNaN(variant.closeness()) || (lists != null && lists.has(wanted, variant))) {
      return true;
    }
    if ((lists != null && lists.isPastCut(wanted, variant))
        || (closest.size() == wanted.limit()
            && Variant.CLOSEST_FIRST.compare(variant, closest.lastKey()) > 0)) {
      return wanted.edits() != WordPattern.PREFIX;
    }
    long holders = segments[segment].count(term.postings());
    account.poll(holders);
    if (holders > 0) {
      closest.merge(variant, holders, Long::sum);
      if (closest.size() > wanted.limit()) {
        closest.pollLastEntry();
      }
    }
    return true;
  }

  private void count(Query.Term term) {
    int number = mapping.numberOf(term.field());
    if (number < 0) {
      return;
    }
    found.fields().computeIfAbsent(term.field(), _ -> totals(number));
    long holders = HolderCounter.count(segments, number, List.of(new BytesRef(term.text())))[0];
    account.poll(holders);
    if (holders > 0) {
      found.documentFrequencies().put(term, holders);
    }
  }

  private Statistics.Field totals(int number) {
    return totalsOfMatches
        ? HolderCounter.totals(segments, number, account)
        : snapshot.totals(number, shards);
  }

  private void finish(WordPattern wanted, int number) {
    if (number >= 0 && lists == null) {
      found.fields().computeIfAbsent(wanted.field(), _ -> totals(number));
    }
    closest.forEach(
        (variant, holders) -> {
          account.charge(Finding.ITEM_BYTES + variant.text().length());
          found.documentFrequencies().put(new Query.Term(wanted.field(), variant.text()), holders);
        });
    closest.clear();
    if (fitting != null) {
      fitting.release();
    }
    fitting = null;
    segment = 0;
    pattern++;
  }
}
