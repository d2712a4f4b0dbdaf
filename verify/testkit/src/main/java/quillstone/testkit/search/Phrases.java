package quillstone.testkit.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.store.ByteBuffersDirectory;
import quillstone.model.search.Query;

/** How often a phrase occurs in a field. */
final class Phrases {
  static final Similarity SCORE_IS_FREQUENCY =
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
    List<String> words = phrase.terms().stream().distinct().toList();
    var text =
        new Replay(
            words.stream()
                .flatMap(term -> content.positions(term).stream().map(at -> Map.entry(at, term)))
                .sorted(Map.Entry.comparingByKey())
                .iterator());
    if (repeatedWordsStartTogether(phrase, content)) {
      var apart = words.stream().map(word -> Map.entry(words.indexOf(word), word));
      return inSecondText(phrase, new Replay(apart.iterator()), text);
    }
    var index = new MemoryIndex();
    index.setSimilarity(SCORE_IS_FREQUENCY);
    index.addField(phrase.field(), text);
    return index.search(toLucene(phrase));
  }

  /** Lucene takes such words for one, if the document is the first that its matcher sees. */
  private static boolean repeatedWordsStartTogether(
      Query.Phrase phrase, ParsedDocument.Content content) {
    List<Integer> starts =
        phrase.terms().stream()
            .distinct()
            .filter(word -> Collections.frequency(phrase.terms(), word) > 1)
            .map(word -> Collections.min(content.positions(word)))
            .toList();
    return starts.stream().distinct().count() < starts.size();
  }

  private static float inSecondText(Query.Phrase phrase, TokenStream first, TokenStream second) {
    try (var directory = new ByteBuffersDirectory();
        var writer = new IndexWriter(directory, new IndexWriterConfig().setCommitOnClose(false))) {
      writer.addDocument(List.of(new TextField(phrase.field(), first)));
      writer.addDocument(List.of(new TextField(phrase.field(), second)));
      try (var reader = DirectoryReader.open(writer)) {
        var searcher = new IndexSearcher(reader);
        searcher.setSimilarity(SCORE_IS_FREQUENCY);
        // The first text has no word twice, so it is no hit.
        ScoreDoc[] hits = searcher.search(toLucene(phrase), 1).scoreDocs;
        return hits.length == 0 ? 0 : hits[0].score;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static final class Replay extends TokenStream {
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
