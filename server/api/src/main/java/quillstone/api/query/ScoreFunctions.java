package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Query;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;

/** Reads the functions of a {@code function_score}. */
record ScoreFunctions(Context context, QueryParser queries) {
  private static final int MAX_FUNCTIONS = 64;
  private static final String FACTOR = "field_value_factor";
  private static final String RANDOM = "random_score";
  private static final List<String> CURVES = List.of(FACTOR, RANDOM, "gauss", "exp", "linear");

  /** Null if it has none. */
  @Nullable Rescoring parse(Options body) {
    List<JsonNode> listed = body.nodes("functions");
    if (listed.size() > MAX_FUNCTIONS) {
      throw ApiException.badRequest("[function_score] may have " + MAX_FUNCTIONS + " functions");
    }
    var functions = new ArrayList<Rescoring.ScoreFunction>();
    for (JsonNode node : listed) {
      Options options = Options.of("functions", node);
      JsonNode clause = options.node("filter");
      Query filter = clause == null ? Queries.ALL : queries.parseUnscored("filter", clause);
      Rescoring.ScoreFunction function =
          function(options, filter.equals(Queries.ALL) ? null : filter);
      options.finish();
      if (function == null) {
        throw ApiException.malformed(
            "each of the [functions] needs a [weight] or one of " + CURVES);
      }
      functions.add(function);
    }
    Rescoring.ScoreFunction only = listed.isEmpty() ? function(body, null) : null;
    if (only != null) {
      functions.add(only);
    }
    String scoreMode = body.choice("score_mode", "multiply", "sum", "avg", "first", "max", "min");
    String boostMode = body.choice("boost_mode", "multiply", "sum", "avg", "replace", "max", "min");
    float maxBoost =
        SignedOptions.real(body, "max_boost", Float.MAX_VALUE) >= Float.MAX_VALUE
            ? Float.MAX_VALUE
            : body.real("max_boost", 0, Integer.MAX_VALUE);
    // OpenSearch joins a lone function with nothing, so that no mean undoes its weight.
    boolean lone = functions.size() == 1 && functions.getFirst().filter() == null;
    return functions.isEmpty()
        ? null
        : new Rescoring(
            functions,
            named(Rescoring.Mode.class, lone ? "first" : scoreMode),
            named(Rescoring.Mode.class, boostMode.equals("replace") ? "first" : boostMode),
            maxBoost);
  }

  private Rescoring.@Nullable ScoreFunction function(Options options, @Nullable Query filter) {
    float weight = options.real("weight", 1, Queries.MAX_BOOST);
    for (String kind : CURVES) {
      if (options.node(kind) != null) {
        Options curve = options.object(kind);
        return new Rescoring.ScoreFunction(
            filter,
            weight,
            switch (kind) {
              case FACTOR -> factor(curve);
              case RANDOM -> shuffle(curve);
              default -> decay(curve);
            });
      }
    }
    return options.node("weight") == null
        ? null
        : new Rescoring.ScoreFunction(filter, weight, null);
  }

  /** The id stands in for any {@code field}, and the time of a walk's start for a seed. */
  private ScoreCurve shuffle(Options options) {
    var _ = options.text("field");
    if (options.text("seed") == null) {
      queries.noteShuffleByTime();
    }
    String seed = options.text("seed", Long.toString(context.dates().nowMillis()));
    options.finish();
    return new ScoreCurve.Shuffle(seed.hashCode());
  }

  private ScoreCurve factor(Options options) {
    String name = options.required("field");
    if (context.mapping().field(name) == null) {
      UnmappedFields.requireIgnored(context.mapping(), name);
      OpenNames.note(name);
    } else {
      var _ = numberField(options, name);
    }
    String modifier =
        options.choice(
            "modifier",
            "none",
            "log",
            "log1p",
            "log2p",
            "ln",
            "ln1p",
            "ln2p",
            "square",
            "sqrt",
            "reciprocal");
    var curve =
        new ScoreCurve.Factor(
            name,
            (float) SignedOptions.real(options, "factor", 1),
            named(ScoreCurve.Modifier.class, modifier),
            SignedOptions.real(options, "missing", Double.NaN));
    options.finish();
    return curve;
  }

  private ScoreCurve decay(Options wrapper) {
    var _ = wrapper.choice("multi_value_mode", "min");
    String name = wrapper.onlyOtherKey("field");
    Mapping.Field field = numberField(wrapper, name);
    Options options = wrapper.object(name);
    double scale = distance(field, options, "scale");
    double offset = distance(field, options, "offset");
    double decay = SignedOptions.real(options, "decay", 0.5);
    if (scale <= 0 || offset < 0 || decay <= 0 || decay >= 1) {
      throw ApiException.badRequest(
          "[%s] needs a [scale] above 0, an [offset] of 0 or more, and a [decay] between 0 and 1"
              .formatted(wrapper.name()));
    }
    var curve =
        new ScoreCurve.Decay(
            name,
            named(ScoreCurve.Shape.class, wrapper.name()),
            origin(field, options),
            offset,
            scale,
            decay);
    options.finish();
    return curve;
  }

  private static double distance(Mapping.Field field, Options options, String key) {
    return field.type().isDate()
        ? (double) SignedOptions.millis(options, key, 0)
        : SignedOptions.real(options, key, 0);
  }

  private double origin(Mapping.Field field, Options options) {
    if (!field.type().isDate()) {
      var _ = options.required("origin");
      return SignedOptions.real(options, "origin", 0);
    }
    try {
      return NumberSummary.realOf(
          field.type(), context.dates().parse(field, options.text("origin", "now"), false));
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(options.describe("origin") + ": " + e.getMessage());
    }
  }

  private Mapping.Field numberField(Options function, String name) {
    Mapping.Field field = context.mapping().field(name);
    if (field == null || field.type().isTextual()) {
      throw ApiException.badRequest(
          "[%s] needs a date or number field, not [%s]".formatted(function.name(), name));
    }
    return field;
  }

  private static <E extends Enum<E>> E named(Class<E> type, String word) {
    return Enum.valueOf(type, word.toUpperCase(Locale.ROOT));
  }
}
