package quillstone.testkit.search;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import quillstone.model.search.Query;

/** How often a phrase occurs in a field. */
final class Phrases {
  private static final Similarity SCORE_IS_FREQUENCY =
      new Similarity() {
        @Override
        public SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
          return new SimScorer() {
            @Override
            public float score(float frequency, long norm) {
              return frequency;
            }
          };
        }
      };

  private Phrases() {}

  static float frequency(Query.Phrase phrase, ParsedDocument.Content content) {
    if (!content.terms().containsAll(phrase.terms())) {
      return 0;
    }
    return phrase.slop() == 0 ? exact(phrase, content) : sloppy(phrase, content);
  }

  static PhraseQuery toLucene(Query.Phrase phrase) {
    var builder = new PhraseQuery.Builder().setSlop(phrase.slop());
    for (int i = 0; i < phrase.terms().size(); i++) {
      builder.add(new Term(phrase.field(), phrase.terms().get(i)), phrase.positions().get(i));
    }
    return builder.build();
  }

  private static long exact(Query.Phrase phrase, ParsedDocument.Content content) {
    List<String> terms = phrase.terms();
    List<Integer> offsets = phrase.positions();
    return content.positions(terms.getFirst()).stream()
        .map(position -> position - offsets.getFirst())
        .filter(
            start ->
                IntStream.range(1, terms.size())
                    .allMatch(
                        i -> content.positions(terms.get(i)).contains(start + offsets.get(i))))
        .count();
  }

  /** A sloppy frequency has no definition but what Lucene's matcher counts, so this asks it. */
  private static float sloppy(Query.Phrase phrase, ParsedDocument.Content content) {
    Iterator<Map.Entry<Integer, String>> tokens =
        phrase.terms().stream()
            .distinct()
            .flatMap(term -> content.positions(term).stream().map(at -> Map.entry(at, term)))
            .sorted(Map.Entry.comparingByKey())
            .iterator();
    var index = new MemoryIndex();
    index.setSimilarity(SCORE_IS_FREQUENCY);
    index.addField(phrase.field(), new Replay(tokens));
    return index.search(toLucene(phrase));
  }

  private static final class Replay extends TokenStream {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final Iterator<Map.Entry<Integer, String>> tokens;
    private int position = -1;

    Replay(Iterator<Map.Entry<Integer, String>> tokens) {
      this.tokens = tokens;
    }

    @Override
    public boolean incrementToken() {
      Map.Entry<Integer, String> next = tokens.hasNext() ? tokens.next() : null;
      if (next != null) {
        term.setEmpty().append(next.getValue());
        step.setPositionIncrement(next.getKey() - position);
        position = next.getKey();
      }
      return next != null;
    }
  }
}
