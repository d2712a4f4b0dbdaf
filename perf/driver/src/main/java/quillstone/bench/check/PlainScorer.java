package quillstone.bench.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.SmallFloat;
import quillstone.bench.check.FieldBounds.Weights;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.Filter;
import quillstone.bench.workload.TextQuery;
import quillstone.model.search.Query;

/** Scores one query against one document at a time, straight from the definition of BM25. */
final class PlainScorer {
  static final double NO_MATCH = Double.NEGATIVE_INFINITY;

  private static final double K1 = 1.2;
  private static final double B = 0.75;

  /** Servers score in floats, and this class in doubles. */
  private static final double ROUNDING = 1e-5;

  /** A document, with the terms of interest counted. */
  record Counted(Document document, TermCounts title, TermCounts body) {
    static Counted of(Document document, TermSlots slots) {
      return new Counted(document, new TermCounts(slots), new TermCounts(slots))
          .reusedFor(document);
    }

    /** Counts another document in this one's tables, which are then no longer this one's. */
    Counted reusedFor(Document other) {
      return new Counted(other, title.read(other.title()), body.read(other.body()));
    }

    private TermCounts field(boolean isTitle) {
      return isTitle ? title : body;
    }
  }

  private interface Node extends ToDoubleFunction<Counted> {}

  private final TextQuery query;
  private final TermSlots slots;
  private final Weights title;
  private final Weights body;
  private final Map<String, Integer> terms = new HashMap<>();
  private final Node root;
  private int constants;
  private double idfSum;

  PlainScorer(TextQuery query, TermSlots slots, Weights title, Weights body) {
    this.query = query;
    this.slots = slots;
    this.title = title;
    this.body = body;
    query.clauses().stream()
        .flatMap(clause -> clause.words().stream())
        .forEach(word -> terms.merge(word.text(), word.term(), Math::max));
    this.root = node(query.analyzed());
  }

  double score(Counted counted) {
    Filter filter = query.filter();
    boolean accepted = filter == null || filter.accepts(counted.document());
    return accepted ? root.applyAsDouble(counted) : NO_MATCH;
  }

  /**
   * How far a server's score may be from this one by rounding alone. Lucene subtracts two floats
   * that are each nearly a term's weight, so a faint match in a long text has few good digits.
   */
  double roundingOf(double score) {
    return ROUNDING * score + 2 * Math.ulp(1f) * TextQuery.TITLE_BOOST * idfSum;
  }

  private Node node(Query part) {
    return switch (part) {
      case Query.Term(String field, String text) -> term(field, text);
      case Query.Phrase phrase -> phrase(phrase);
      case Query.Wildcard(String field, String pattern) -> prefix(field, pattern);
      case Query.MatchAll _ -> _ -> 1;
      case Query.Boost(Query inner, float boost) -> {
        Node node = node(inner);
        yield counted -> boost * node.applyAsDouble(counted);
      }
      case Query.DisMax(List<Query> clauses, float tieBreaker) -> best(nodes(clauses), tieBreaker);
      case Query.Bool bool -> bool(nodes(bool.must()), nodes(bool.should()), nodes(bool.mustNot()));
      default -> throw new IllegalArgumentException("the workload has no " + part);
    };
  }

  private Node[] nodes(List<Query> parts) {
    return parts.stream().map(this::node).toArray(Node[]::new);
  }

  private Node term(String field, String text) {
    boolean isTitle = isTitle(field);
    Weights weights = isTitle ? title : body;
    int slot = slots.ofTerm(termOf(text));
    idfSum += weights.idf()[slot];
    return counted -> {
      TermCounts counts = counted.field(isTitle);
      return bm25(weights.idf()[slot], counts.count(slot), counts, weights);
    };
  }

  private Node phrase(Query.Phrase phrase) {
    boolean isTitle = isTitle(phrase.field());
    Weights weights = isTitle ? title : body;
    int[] words = phrase.terms().stream().mapToInt(this::termOf).toArray();
    int[] wordSlots = Arrays.stream(words).map(slots::ofTerm).toArray();
    double idf = Arrays.stream(wordSlots).mapToDouble(slot -> weights.idf()[slot]).sum();
    idfSum += idf;
    return counted -> {
      TermCounts counts = counted.field(isTitle);
      for (int slot : wordSlots) {
        if (counts.count(slot) == 0) {
          return NO_MATCH;
        }
      }
      return bm25(idf, PhraseFrequency.of(words, phrase.slop(), counts.text()), counts, weights);
    };
  }

  private Node prefix(String field, String pattern) {
    boolean isTitle = isTitle(field);
    int slot = slots.ofPrefix(pattern.substring(0, pattern.length() - 1));
    double score = 1 + title.skew() * Math.sin(++constants);
    return counted -> counted.field(isTitle).count(slot) > 0 ? score : NO_MATCH;
  }

  private static Node best(Node[] clauses, double tieBreaker) {
    return counted -> {
      double best = NO_MATCH;
      double sum = 0;
      for (Node clause : clauses) {
        double score = clause.applyAsDouble(counted);
        best = Math.max(best, score);
        sum += Math.max(0, score);
      }
      return best == NO_MATCH ? NO_MATCH : best + tieBreaker * (sum - best);
    };
  }

  private static Node bool(Node[] must, Node[] should, Node[] mustNot) {
    return counted -> {
      double sum = 0;
      for (Node clause : must) {
        sum += clause.applyAsDouble(counted);
        if (sum == NO_MATCH) {
          return NO_MATCH;
        }
      }
      boolean matches = must.length > 0;
      for (Node clause : should) {
        double score = clause.applyAsDouble(counted);
        matches |= score > NO_MATCH;
        sum += Math.max(0, score);
      }
      for (int i = 0; matches && i < mustNot.length; i++) {
        matches = mustNot[i].applyAsDouble(counted) == NO_MATCH;
      }
      return matches ? sum : NO_MATCH;
    };
  }

  private static double bm25(double idf, double frequency, TermCounts field, Weights weights) {
    if (frequency == 0) {
      return NO_MATCH;
    }
    // Lucene keeps a field's length in one byte, and scores are defined on the rounded length.
    int length = SmallFloat.byte4ToInt(SmallFloat.intToByte4(field.text().length));
    return idf * frequency / (frequency + K1 * (1 - B + B * length / weights.averageLength()));
  }

  private int termOf(String text) {
    return Objects.requireNonNull(terms.get(text));
  }

  private static boolean isTitle(String field) {
    return field.equals("title");
  }
}
