package quillstone.model.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * Changes each match's score by functions of its document. Their values are joined into one
 * <em>boost</em>, and that with the query's score. A final score never falls as the query's or any
 * function's value rises, which is what lets a search skip matches.
 *
 * @param scored stands in for the query's score, if functions change that of some of its clauses
 */
public record Rescoring(
    List<ScoreFunction> functions,
    Mode scoreMode,
    Mode boostMode,
    float maxBoost,
    @Added(1) @Nullable Part scored) {
  /** It changes no score. */
  public static final Rescoring NONE =
      new Rescoring(List.of(), Mode.FIRST, Mode.MULTIPLY, Float.MAX_VALUE);

  public Rescoring(List<ScoreFunction> functions, Mode scoreMode, Mode boostMode, float maxBoost) {
    this(functions, scoreMode, boostMode, maxBoost, null);
  }

  /** A clause's share of a score. Where its query does not match, it has none. */
  public sealed interface Part {
    Query query();

    /** The query's own score. */
    @Tag(1)
    record Plain(Query query) implements Part {}

    /** The best of these, plus the others times the tie breaker, which is 1 for a sum. */
    @Tag(2)
    record Joined(Query query, List<Part> parts, float tieBreaker) implements Part {}

    /** What the functions make of their {@link Rescoring#scored} part. */
    @Tag(3)
    record Changed(Rescoring functions) implements Part {
      public Part inner() {
        return requireNonNull(functions.scored);
      }

      @Override
      public Query query() {
        return inner().query();
      }
    }

    default Part withQueries(UnaryOperator<Query> change) {
      return changed(change, UnaryOperator.identity());
    }

    private Part changed(UnaryOperator<Query> queries, UnaryOperator<ScoreCurve> curves) {
      return switch (this) {
        case Plain(Query query) -> new Plain(queries.apply(query));
        case Joined(Query query, List<Part> parts, float tieBreaker) ->
            new Joined(
                queries.apply(query),
                parts.stream().map(part -> part.changed(queries, curves)).toList(),
                tieBreaker);
        case Changed(Rescoring functions) -> new Changed(functions.changed(queries, curves));
      };
    }
  }

  /** The same functions of this part's score. */
  public Rescoring of(Part other) {
    return new Rescoring(functions, scoreMode, boostMode, maxBoost, other);
  }

  /**
   * A weight, times a curve if there is one.
   *
   * @param filter the only documents that it applies to; null for all
   */
  public record ScoreFunction(@Nullable Query filter, float weight, @Nullable ScoreCurve curve) {}

  /** How numbers are joined. As a boost mode, {@code FIRST} takes the boost alone. */
  public enum Mode {
    @Tag(0)
    MULTIPLY,
    @Tag(1)
    SUM,
    @Tag(2)
    AVG,
    @Tag(3)
    FIRST,
    @Tag(4)
    MAX,
    @Tag(5)
    MIN;

    /** A mean is still to be divided. */
    private double join(double first, double second) {
      return switch (this) {
        case MULTIPLY -> Math.min(first * second, Double.MAX_VALUE);
        case SUM, AVG -> first + second;
        case FIRST -> first;
        case MAX -> Math.max(first, second);
        case MIN -> Math.min(first, second);
      };
    }
  }

  /** Joins the functions' values before their weights, where NaN is one that does not apply. */
  public double boost(double[] values) {
    double boost = Double.NaN;
    double weights = 0;
    for (int i = 0; i < values.length; i++) {
      if (!Double.isNaN(values[i])) {
        double weight = functions.get(i).weight;
        boost =
            Double.isNaN(boost) ? weight * values[i] : scoreMode.join(boost, weight * values[i]);
        weights += weight;
      }
    }
    boolean adds = scoreMode == Mode.SUM || scoreMode == Mode.AVG;
    if (Double.isNaN(boost) || (adds && weights == 0)) {
      return 1;
    }
    return scoreMode == Mode.AVG ? boost / weights : boost;
  }

  /** No boost is higher, if no value is higher than these, whichever filters match. */
  public double highestBoost(double[] highest) {
    double boost = scoreMode == Mode.MULTIPLY ? 1 : 0;
    boolean mayBeOne = true;
    for (int i = 0; i < highest.length; i++) {
      ScoreFunction function = functions.get(i);
      double value = function.weight * highest[i];
      boost =
          switch (scoreMode) {
            case MULTIPLY -> boost * (function.filter == null ? value : Math.max(1, value));
            case SUM -> boost + value;
            case AVG -> Math.max(boost, highest[i]);
            case FIRST, MAX, MIN -> Math.max(boost, value);
          };
      mayBeOne &= function.filter != null || function.weight == 0;
    }
    return mayBeOne ? Math.max(1, boost) : boost;
  }

  /** Adding zero leaves no negative zero, which would sort apart. */
  public float score(float queryScore, double boost) {
    double score = boostMode.join(Math.min(boost, maxBoost), queryScore);
    return (float) Math.min(boostMode == Mode.AVG ? score / 2 : score, Float.MAX_VALUE) + 0f;
  }

  Rescoring withQueries(UnaryOperator<Query> change) {
    return changed(change, UnaryOperator.identity());
  }

  /** The same, but no document fails the search: see {@link ScoreCurve.Factor#forgiving}. */
  Rescoring forgiving() {
    return changed(
        UnaryOperator.identity(),
        curve -> curve instanceof ScoreCurve.Factor factor ? factor.forgiving() : curve);
  }

  private Rescoring changed(UnaryOperator<Query> queries, UnaryOperator<ScoreCurve> curves) {
    var changed = new ArrayList<>(functions);
    changed.replaceAll(
        each ->
            new ScoreFunction(
                each.filter == null ? null : queries.apply(each.filter),
                each.weight,
                each.curve == null ? null : curves.apply(each.curve)));
    return new Rescoring(
        changed,
        scoreMode,
        boostMode,
        maxBoost,
        scored == null ? null : scored.changed(queries, curves));
  }
}
