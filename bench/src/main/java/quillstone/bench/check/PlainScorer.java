package quillstone.bench.check;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import org.apache.lucene.util.SmallFloat;
import quillstone.bench.check.FieldBounds.Weights;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.Filter;
import quillstone.bench.workload.TextQuery;

/** Scores one query against one document at a time, straight from the definition of BM25. */
final class PlainScorer {
  static final double NO_MATCH = Double.NEGATIVE_INFINITY;

  private static final double K1 = 1.2;
  private static final double B = 0.75;

  /** A document, with the terms of interest counted. */
  record Counted(Document document, TermCounts title, TermCounts body) {}

  private record Part(Clause clause, int[] terms, int[] slots) {}

  private final TextQuery query;
  private final Part[] parts;
  private final Weights title;
  private final Weights body;

  PlainScorer(TextQuery query, IntIntHashMap slots, Weights title, Weights body) {
    this.query = query;
    this.parts = query.clauses().stream().map(clause -> part(clause, slots)).toArray(Part[]::new);
    this.title = title;
    this.body = body;
  }

  double score(Counted counted) {
    double sum = 0;
    boolean anyMatched = false;
    for (Part part : parts) {
      double score =
          Math.max(
              Clause.TITLE_BOOST * score(part, counted.title(), title),
              score(part, counted.body(), body));
      boolean matches = score > NO_MATCH;
      if (part.clause().occur() == (matches ? Clause.Occur.MUST_NOT : Clause.Occur.MUST)) {
        return NO_MATCH;
      }
      sum += matches ? score : 0;
      anyMatched |= matches;
    }
    Filter filter = query.filter();
    return anyMatched && (filter == null || filter.accepts(counted.document())) ? sum : NO_MATCH;
  }

  private static double score(Part part, TermCounts field, Weights weights) {
    int held = 0;
    for (int slot : part.slots()) {
      held += Math.min(1, field.count(slot));
    }
    if (held < (part.clause().match() == Clause.Match.ANY ? 1 : part.slots().length)) {
      return NO_MATCH;
    }
    boolean phrase = part.clause().match() == Clause.Match.PHRASE;
    int phrases = phrase ? field.occurrences(part.terms()) : 0;
    if (phrase && phrases == 0) {
      return NO_MATCH;
    }
    // Lucene keeps a field's length in one byte, and scores are defined on the rounded length.
    int length = SmallFloat.byte4ToInt(SmallFloat.intToByte4(field.length()));
    double damping = K1 * (1 - B + B * length / weights.averageLength());
    double sum = 0;
    for (int slot : part.slots()) {
      int frequency = phrase ? phrases : field.count(slot);
      sum += weights.idf()[slot] * frequency / (frequency + damping);
    }
    return sum;
  }

  private static Part part(Clause clause, IntIntHashMap slots) {
    int[] terms = clause.words().stream().mapToInt(Clause.Word::term).toArray();
    return new Part(clause, terms, Arrays.stream(terms).map(slots::get).toArray());
  }
}
