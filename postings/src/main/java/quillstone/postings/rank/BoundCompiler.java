package quillstone.postings.rank;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Impacts;
import quillstone.postings.segment.Postings;
import quillstone.postings.segment.Segment;

/** Relaxes a scorer into a bound, once its words have been looked up. Everything rounds up. */
final class BoundCompiler {
  /** The units of a query's greatest score. Drift can double them, and rounding adds a few. */
  private static final int ALL_UNITS = 1 << 26;

  /** Well above the error of adding up a hundred floats. */
  private static final double ROUNDING = 1e-4;

  private final Segment[] segments;
  private final double unitsPerScore;
  private final Map<Integer, float[]> driftsByField = new HashMap<>();
  private final List<Leaf> drivers = new ArrayList<>();

  BoundCompiler(Scorer scorer, Segment[] segments) {
    this.segments = segments;
    unitsPerScore = ALL_UNITS / Math.max(Float.MIN_NORMAL, weight(scorer));
    var _ = compile(scorer, 1);
  }

  /** Every leaf but the excluded ones. Through their parents they hold the whole bound. */
  List<Leaf> drivers() {
    return drivers;
  }

  /** No document with at least this score has a bound below the result. */
  int units(float score) {
    return (int) Math.min(-Bound.NONE, score * unitsPerScore * (1 - ROUNDING));
  }

  private static double weight(Scorer scorer) {
    return switch (scorer) {
      case Scorer.Words words -> words.bm25().weight();
      case Scorer.Range range -> range.boost();
      case Scorer.Constant constant -> constant.boost();
      case Scorer.Bool bool -> weight(bool.required()) + weight(bool.optional());
      case Scorer.DisMax disMax -> weight(disMax.clauses());
    };
  }

  private static double weight(Scorer[] clauses) {
    double sum = 0;
    for (Scorer clause : clauses) {
      sum += weight(clause);
    }
    return sum;
  }

  /**
   * @param share the part of the scorer's score to bound
   */
  private Bound compile(Scorer scorer, double share) {
    return switch (scorer) {
      case Scorer.Words words when words.words().length > 1 -> phrase(words, share);
      case Scorer.Words words when words.bm25().hasNorms() ->
          driver(text(words.words()[0]::in, words, share));
      case Scorer.Words keyword ->
          driver(constant(keyword.words()[0]::in, share * keyword.bm25().score(1, 1)));
      case Scorer.Range(int field, long min, long max, float boost) ->
          driver(constant(segment -> segments[segment].range(field, min, max), share * boost));
      case Scorer.Constant(Scorer inner, float boost) when boost == 0 -> compile(inner, 0);
      case Scorer.Constant(Scorer inner, float boost) -> {
        // The outline lets only a term or a set of terms get here.
        var terms = new ArrayList<Leaf>();
        collectTerms(inner, share * boost, terms);
        drivers.addAll(terms);
        yield group(Op.BEST, terms);
      }
      case Scorer.Bool bool -> bool(bool, share);
      case Scorer.DisMax disMax -> disMax(disMax, share);
    };
  }

  private List<Bound> compile(Scorer[] clauses, double share) {
    var bounds = new ArrayList<Bound>(clauses.length + 2);
    for (Scorer clause : clauses) {
      bounds.add(compile(clause, share));
    }
    return bounds;
  }

  /** Asks for one optional clause where the query asks for several, and leaves the rest to it. */
  private Bound bool(Scorer.Bool bool, double share) {
    List<Bound> parts = compile(bool.required(), share);
    if (bool.minimumOptional() > 0 || bool.optional().length > 0) {
      Op op = bool.minimumOptional() > 0 ? Op.ANY : Op.OPTIONAL;
      parts.add(group(op, compile(bool.optional(), share)));
    }
    var excluded = new ArrayList<Leaf>();
    for (Scorer clause : bool.excluded()) {
      collectTerms(clause, 0, excluded);
    }
    if (!excluded.isEmpty()) {
      parts.add(group(Op.WITHOUT, excluded));
    }
    return parts.size() == 1 ? parts.getFirst() : group(Op.ALL, parts);
  }

  /** The best plus t times the others is (1 - t) times the best plus t times all. */
  private Bound disMax(Scorer.DisMax disMax, double share) {
    double tie = disMax.tieBreaker();
    if (tie == 0) {
      return group(Op.BEST, compile(disMax.clauses(), share));
    }
    if (containsTieBreaker(disMax.clauses())) {
      // Doubling the leaves at every level would make too many.
      return group(Op.ANY, compile(disMax.clauses(), share));
    }
    Bound best = group(Op.BEST, compile(disMax.clauses(), share * (1 - tie)));
    return group(Op.ALL, List.of(best, group(Op.OPTIONAL, compile(disMax.clauses(), share * tie))));
  }

  private static boolean containsTieBreaker(Scorer[] clauses) {
    return Arrays.stream(clauses)
        .anyMatch(
            clause ->
                switch (clause) {
                  case Scorer.DisMax inner ->
                      inner.tieBreaker() > 0 || containsTieBreaker(inner.clauses());
                  case Scorer.Bool inner ->
                      containsTieBreaker(inner.required()) || containsTieBreaker(inner.optional());
                  case Scorer.Constant inner -> containsTieBreaker(new Scorer[] {inner.inner()});
                  case Scorer.Words _, Scorer.Range _ -> false;
                });
  }

  /** Collects terms each of which is enough for the scorer to match. There may be other ways. */
  private void collectTerms(Scorer scorer, double score, List<Leaf> terms) {
    switch (scorer) {
      case Scorer.Words words when words.words().length == 1 ->
          terms.add(constant(words.words()[0]::in, score));
      case Scorer.Constant constant -> collectTerms(constant.inner(), score, terms);
      case Scorer.DisMax disMax ->
          Arrays.asList(disMax.clauses()).forEach(clause -> collectTerms(clause, score, terms));
      case Scorer.Bool bool when bool.isDisjunction() ->
          Arrays.asList(bool.optional()).forEach(clause -> collectTerms(clause, score, terms));
      case Scorer.Words _, Scorer.Bool _, Scorer.Range _ -> {}
    }
  }

  /** A phrase with holes, where stop words were, occurs no more often than any of its runs. */
  private Bound phrase(Scorer.Words phrase, double share) {
    Lookup[] words = phrase.words();
    var leaves = new ArrayList<Leaf>(words.length);
    int start = 0;
    for (int end = 1; end <= words.length; end++) {
      if (end == words.length || phrase.distances()[end] > phrase.distances()[end - 1] + 1) {
        for (@Nullable Postings[] part : parts(Arrays.copyOfRange(words, start, end))) {
          leaves.add(driver(text(segment -> part[segment], phrase, share)));
        }
        start = end;
      }
    }
    return group(Op.LEAST, leaves);
  }

  /** For each of some words in a row and each segment, what that word can tell of the run. */
  private @Nullable Postings[][] parts(Lookup[] run) {
    @Nullable Postings[][] parts = new Postings[run.length][segments.length];
    var found = new Postings.OfTerm[run.length];
    for (int segment = 0; segment < segments.length; segment++) {
      int present = 0;
      for (Lookup word : run) {
        Postings.OfTerm postings = word.in(segment);
        if (postings != null) {
          found[present++] = postings;
        }
      }
      for (int i = 0; present == run.length && i < run.length; i++) {
        parts[i][segment] = segments[segment].phrasePart(run[0].field(), found, i);
      }
    }
    return parts;
  }

  private Leaf text(Source source, Scorer.Words words, double share) {
    Bm25 bm25 = words.bm25();
    int unitsPerImpact = (int) Math.ceil(bm25.weight() * share * unitsPerScore / Impacts.MAX);
    float[] drifts =
        driftsByField.computeIfAbsent(words.words()[0].field(), field -> drifts(field, bm25));
    int[] units = new int[segments.length];
    for (int segment = 0; segment < segments.length; segment++) {
      units[segment] = (int) (unitsPerImpact * drifts[segment]) + Integer.signum(unitsPerImpact);
    }
    return new Leaf(gather(source), unitsPerImpact, units);
  }

  private float[] drifts(int field, Bm25 bm25) {
    float[] drifts = new float[segments.length];
    for (int segment = 0; segment < segments.length; segment++) {
      drifts[segment] = segments[segment].impacts(field).drift(bm25.averageLength());
    }
    return drifts;
  }

  private Leaf constant(Source source, double score) {
    int[] units = new int[segments.length];
    Arrays.fill(units, (int) Math.ceil(score * unitsPerScore));
    return new Leaf(gather(source), 0, units);
  }

  private @Nullable Postings[] gather(Source source) {
    @Nullable Postings[] postings = new Postings[segments.length];
    for (int segment = 0; segment < postings.length; segment++) {
      postings[segment] = source.in(segment);
    }
    return postings;
  }

  private Leaf driver(Leaf leaf) {
    drivers.add(leaf);
    return leaf;
  }

  private Group group(Op op, List<? extends Bound> children) {
    return new Group(op, children, segments.length);
  }

  private interface Source {
    @Nullable Postings in(int segment);
  }
}
