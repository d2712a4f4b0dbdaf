package quillstone.api.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.ClassicSimilarity;
import org.apache.lucene.util.PriorityQueue;
import quillstone.api.input.Options;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.Query;

/** Chooses the words that say most about some texts: those frequent there and rare elsewhere. */
final class TellingTerms {
  private static final ClassicSimilarity TF_IDF = new ClassicSimilarity();

  /** The options of a {@code more_like_this} that bear on the choice. */
  record Rules(
      int maxTerms,
      int minFrequency,
      int minHolders,
      long maxHolders,
      int minLength,
      int maxLength,
      StopWords stopWords,
      float boost) {
    static Rules of(Options options) {
      int maxLength = options.count("max_word_length", 0, Integer.MAX_VALUE);
      return new Rules(
          (int) options.number("max_query_terms", 25, 1, IndexSearcher.getMaxClauseCount()),
          options.count("min_term_freq", 2, Integer.MAX_VALUE),
          Math.max(1, options.count("min_doc_freq", 5, Integer.MAX_VALUE)),
          options.number("max_doc_freq", Long.MAX_VALUE, 0, Long.MAX_VALUE),
          options.count("min_word_length", 0, Integer.MAX_VALUE),
          maxLength == 0 ? Integer.MAX_VALUE : maxLength,
          new StopWords(options.texts("stop_words")),
          options.real("boost_terms", 0, Queries.MAX_BOOST));
    }

    boolean admits(String word) {
      return word.length() >= minLength && word.length() <= maxLength;
    }
  }

  /** Terms that are never chosen. Each field spells them as it does those of {@code terms}. */
  static final class StopWords {
    private final List<String> given;
    private final Map<TermSpelling, Set<String>> spelled = new HashMap<>();

    private StopWords(List<String> given) {
      this.given = given;
    }

    Set<String> in(Field field, FieldExpansion expansion) {
      return spelled.computeIfAbsent(
          TermSpelling.exact(field),
          spelling -> {
            expansion.count(1, given.stream().mapToInt(String::length).sum());
            return given.stream().map(spelling::term).collect(Collectors.toSet());
          });
    }
  }

  private record Weighed(Query.Term term, float weight) {}

  private final Rules rules;
  private final List<String> fields;

  /** Its order breaks ties as OpenSearch does, and is the same in every process. */
  private final Map<String, Integer> frequencies = new HashMap<>();

  /** Each word will be sought in the one of these fields where it is commonest. */
  TellingTerms(Rules rules, List<String> fields) {
    this.rules = rules;
    this.fields = fields;
  }

  void add(String word, int times) {
    if (rules.admits(word)) {
      frequencies.put(word, frequencies.getOrDefault(word, 0) + times);
    }
  }

  /** Those whose counts the choice needs. */
  Stream<Query.Term> candidates() {
    return frequentWords().flatMap(this::termsOf);
  }

  List<Query> choose(LikenessSource.Counts counts) {
    var best =
        new PriorityQueue<Weighed>(Math.min(rules.maxTerms, frequencies.size())) {
          @Override
          protected boolean lessThan(Weighed a, Weighed b) {
            return a.weight < b.weight;
          }
        };
    for (String word : frequentWords().toList()) {
      Query.Term term =
          termsOf(word)
              .reduce((a, b) -> holders(counts, b) > holders(counts, a) ? b : a)
              .orElseThrow();
      long holders = holders(counts, term);
      if (holders >= rules.minHolders && holders <= rules.maxHolders) {
        float idf = TF_IDF.idf(holders, Math.max(holders, counts.documents()));
        best.insertWithOverflow(new Weighed(term, frequencies.getOrDefault(word, 0) * idf));
      }
    }
    var clauses = new ArrayList<Query>();
    for (Weighed each : best) {
      float boost = rules.boost == 0 ? 1 : rules.boost * each.weight / best.top().weight;
      clauses.add(Queries.boosted(each.term, boost));
    }
    return clauses;
  }

  private Stream<String> frequentWords() {
    return frequencies.entrySet().stream()
        .filter(word -> word.getValue() >= rules.minFrequency)
        .map(Map.Entry::getKey);
  }

  private Stream<Query.Term> termsOf(String word) {
    return fields.stream().map(field -> new Query.Term(field, word));
  }

  private static long holders(LikenessSource.Counts counts, Query.Term term) {
    return counts.holders().getOrDefault(term, 0L);
  }
}
