package quillstone.search.proximity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.queries.intervals.IntervalIterator;
import org.apache.lucene.queries.intervals.IntervalsSource;
import quillstone.model.search.LuceneIntervals;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Has Lucene find a rule's minimal intervals, over a {@link WordSource} for each word. */
final class IntervalFinder extends RuleFinder {
  /** Two words that every match has, the second at such a distance after the first. */
  private record Pair(WordPositions first, WordPositions second, long least, long most) {}

  /** Most texts that have the words have them far apart, which these show at less cost. */
  private final List<Pair> pairs = new ArrayList<>();

  private final IntervalIterator intervals;
  private final int minLength;
  private final Extents found;
  private int text;

  @SuppressWarnings("NullAway") // No word reads a context.
  IntervalFinder(Query.Proximity query, SearchAccount account) {
    super(new RuleShape(query), account);
    found = new Extents(account);
    IntervalsSource source = new LuceneIntervals(this::sourceOf).of(query.rule());
    account.charge((long) PART_BYTES * LuceneIntervals.countLeaves(source));
    account.poll();
    minLength = source.minExtent();
    try {
      intervals = source.intervals(query.field(), null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    addPairs(query.rule());
  }

  @Override
  public Extents find(RuleFinder.Passages unused, boolean firstOnly) {
    found.clear();
    for (int i = 0; i < pairs.size(); i++) {
      Pair pair = pairs.get(i);
      account.poll(pair.first.count + pair.second.count);
      if (!pair.first.meets(pair.second, pair.least, pair.most)) {
        return found;
      }
    }
    text += WordSource.DOCS_PER_TEXT;
    try {
      boolean goesOn = intervals.advance(text) == text;
      while (goesOn && intervals.nextInterval() != IntervalIterator.NO_MORE_INTERVALS) {
        int end = intervals.end() + 1;
        found.add(intervals.start(), end, Math.max(0, end - intervals.start() - minLength));
        goesOn = !firstOnly;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  private IntervalsSource sourceOf(Query terms) {
    int number = shape().numberOf(terms);
    // To OpenSearch, text with only stop words has no length, and so lowers its rivals' scores.
    int length = terms instanceof Query.Terms any && any.texts().isEmpty() ? 0 : 1;
    return new WordSource(number, length, word(number), account);
  }

  private void addPairs(ProximityRule rule) {
    if (!(RuleShape.unfiltered(rule) instanceof Near near)) {
      return;
    }
    long most = RuleShape.maxLength(near) - 1;
    WordPositions before = null;
    for (ProximityRule part : near.parts()) {
      addPairs(part);
      if (part instanceof Word(Query terms)) {
        WordPositions next = word(shape().numberOf(terms));
        if (before != null) {
          pairs.add(new Pair(before, next, near.order() == Order.ORDERED ? 1 : -most, most));
        }
        before = next;
      }
    }
  }
}
