package quillstone.testkit.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.queries.intervals.IntervalIterator;
import org.apache.lucene.queries.intervals.Intervals;
import org.apache.lucene.queries.spans.SpanContainingQuery;
import org.apache.lucene.queries.spans.SpanFirstQuery;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanNotQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.queries.spans.SpanWithinQuery;
import quillstone.model.search.LuceneIntervals;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;

/** Asks Lucene's own spans and intervals how often a rule matches in a field. */
final class Proximities {
  private final String field;

  /** Lucene's index has each as one term, which is its number. */
  private final List<Query> words;

  private Proximities(Query.Proximity query) {
    field = query.field();
    words = ProximityRule.wordsOf(query.rule());
  }

  static float frequency(Query.Proximity query, ParsedDocument.Content content) {
    var lucene = new Proximities(query);
    var tokens = new ArrayList<Map.Entry<Integer, String>>();
    for (Query word : lucene.words) {
      content.terms().stream()
          .filter(Scoring.fitting(word))
          .flatMap(term -> content.positions(term).stream())
          .forEach(position -> tokens.add(Map.entry(position, lucene.termOf(word))));
    }
    if (tokens.isEmpty()) {
      return 0;
    }
    tokens.sort(Map.Entry.comparingByKey());
    var index = new MemoryIndex();
    index.setSimilarity(Phrases.SCORE_IS_FREQUENCY);
    index.addField(query.field(), new Phrases.Replay(tokens.iterator()));
    return query.spans()
        ? index.search(lucene.spans(query.rule()))
        : lucene.countIntervals(query.rule(), index);
  }

  private String termOf(Query word) {
    return Integer.toString(words.indexOf(word));
  }

  private float countIntervals(ProximityRule rule, MemoryIndex index) {
    var source = new LuceneIntervals(word -> Intervals.term(termOf(word))).of(rule);
    try {
      var matches =
          source.intervals(field, index.createSearcher().getIndexReader().leaves().getFirst());
      if (matches == null || matches.nextDoc() != 0) {
        return 0;
      }
      float frequency = 0;
      while (matches.nextInterval() != IntervalIterator.NO_MORE_INTERVALS) {
        int length = matches.end() - matches.start() + 1;
        frequency = (float) (frequency + 1.0 / Math.max(1, length - source.minExtent() + 1));
      }
      return frequency;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SpanQuery spans(ProximityRule rule) {
    return switch (rule) {
      case Word word -> new SpanTermQuery(new Term(field, termOf(word.terms())));
      case Near near -> near(near);
      case AnyOf any ->
          new SpanOrQuery(any.parts().stream().map(this::spans).toArray(SpanQuery[]::new));
      case First first -> new SpanFirstQuery(spans(first.rule()), first.end());
      case Filtered(var own, _, Widened other) ->
          new SpanNotQuery(spans(own), spans(other.rule()), other.after(), other.before());
      case Filtered(var own, var relation, var other) ->
          relation == Relation.CONTAINING
              ? new SpanContainingQuery(spans(own), spans(other))
              : new SpanWithinQuery(spans(other), spans(own));
      case Widened _, Chain _ -> throw new IllegalArgumentException("no span query: " + rule);
    };
  }

  private SpanQuery near(Near near) {
    var builder = new SpanNearQuery.Builder(field, near.order() == Order.ORDERED);
    for (ProximityRule part : near.parts()) {
      if (part instanceof Widened beforeGap) {
        builder.addClause(spans(beforeGap.rule())).addGap(beforeGap.after());
      } else {
        builder.addClause(spans(part));
      }
    }
    return builder.setSlop(near.maxGaps()).build();
  }
}
