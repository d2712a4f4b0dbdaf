package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.api.mapping.AnalysisSettings.ANALYZER;
import static quillstone.api.mapping.AnalysisSettings.NORMALIZER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.Numbers;
import quillstone.model.schema.SourceParser;

/** Reads and writes the type and options of one field. */
final class FieldJson {
  private static final String DEFAULT_FORMAT = "strict_date_optional_time||epoch_millis";
  private static final String WILDCARD = "wildcard";
  static final String PERCOLATOR = "percolator";

  /** What the search for faults goes on with. */
  private static final AnalyzerSpec UNSOUND = new AnalyzerSpec("", "{\"type\":\"keyword\"}");

  /** These change no answer here, where every indexed field can be searched, sorted and counted. */
  private static final List<String> TUNING_FLAGS =
      List.of(
          "index", "doc_values", "store", "eager_global_ordinals", "index_phrases", "fielddata");

  private static final List<String> TUNING_OBJECTS =
      List.of("meta", "index_prefixes", "fielddata_frequency_filter");

  private final Options options;
  private final AnalysisSettings settings;
  private final Faults faults;

  /** The names of those that the settings define. */
  private final Set<String> similarities;

  private final ObjectNode tuning = JsonNodeFactory.instance.objectNode();

  FieldJson(Options options, AnalysisSettings settings, Set<String> similarities, Faults faults) {
    this.similarities = similarities;
    this.settings = settings;
    this.options = options;
    this.faults = faults;
  }

  /** Throws only for a field of no known type, whose other options mean nothing. */
  Field read(String path, boolean ignoresMalformedByDefault) {
    String typeName = options.required("type");
    if (typeName.equals(PERCOLATOR)) {
      if (!path.equals(options.name()) || options.node("fields") != null) {
        faults.add(
            "[" + options.name() + "] is a percolator, so it can neither be nor have a sub-field");
      }
      return new Field(options.name(), path, Mapping.Type.KEYWORD, Analysis.QUERY);
    }
    Mapping.Type type = typeOf(typeName);
    readTuning(type);
    boolean isText = type == Mapping.Type.TEXT;
    String analyzer = isText ? analyzerName(ANALYZER, "default") : null;
    Analysis analysis = analyzer == null ? Analysis.STANDARD : analysisOf(analyzer);
    boolean named = isText && options.node(ANALYZER) != null;
    String ofQueries =
        isText ? analyzerName("search_analyzer", named ? "" : "default_search") : null;
    String ofPhrases =
        isText ? analyzerName("search_quote_analyzer", settings.defaultOfPhrases()) : null;
    if (named
        && analysis == Analysis.STANDARD
        && (settings.defines(ANALYZER, "default")
            || settings.defines(ANALYZER, "default_search"))) {
      keep(ANALYZER); // It is shown only where it is not the default.
    }
    String normalizer = type == Mapping.Type.KEYWORD ? analyzerName(NORMALIZER, "") : null;
    var field =
        new Field(
            options.name(),
            path,
            type,
            analysis,
            type == Mapping.Type.KEYWORD ? faults.orElse(0, this::ignoreAbove) : Integer.MAX_VALUE,
            type.isDate() ? faults.orElse("", this::format) : "",
            !type.isTextual() && flag("ignore_malformed", ignoresMalformedByDefault),
            type == Mapping.Type.TEXT ? null : nullValue(),
            path.equals(options.name()) ? copyTo() : List.of(),
            typeName.equals(WILDCARD),
            tuning.isEmpty() ? "" : tuning.toString(),
            analysis == Analysis.CUSTOM ? spec(ANALYZER, analyzer) : spec(NORMALIZER, normalizer),
            spec(ANALYZER, ofQueries),
            spec(ANALYZER, ofPhrases),
            isText && tuning.path("index_options").asText().equalsIgnoreCase("docs"));
    try {
      SourceParser.checkNullValue(field);
    } catch (InvalidValueException e) {
      faults.add(options.describe("null_value") + ": " + e.getMessage());
    }
    return field;
  }

  /** As in OpenSearch, any field but a text can be searched by its column alone. */
  boolean isIndexed(Field field) {
    return field.holdsQueries()
        || flag("index", true)
        || (field.type() != Mapping.Type.TEXT && flag("doc_values", true));
  }

  static String typeName(Field field) {
    return field.holdsQueries()
        ? PERCOLATOR
        : field.leadingWildcards() ? WILDCARD : lower(field.type());
  }

  static void write(Field field, ObjectNode node) {
    node.put("type", typeName(field));
    if (!List.of(Analysis.STANDARD, Analysis.CUSTOM, Analysis.QUERY).contains(field.analysis())) {
      node.put(ANALYZER, nameOf(field.analysis()));
    }
    writeName(field.analyzer(), field.type() == Mapping.Type.TEXT ? ANALYZER : NORMALIZER, node);
    writeName(field.searchAnalyzer(), "search_analyzer", node);
    writeName(field.quoteAnalyzer(), "search_quote_analyzer", node);
    if (!field.format().isEmpty()) {
      node.put("format", field.format());
    }
    if (field.ignoreAbove() != Integer.MAX_VALUE) {
      node.put("ignore_above", field.ignoreAbove());
    }
    if (field.ignoreMalformed()) {
      node.put("ignore_malformed", true);
    }
    String nullValue = field.nullValue();
    if (nullValue != null) {
      switch (field.type()) {
        case BOOLEAN -> node.put("null_value", nullValue.equals("true"));
        case LONG, DOUBLE -> node.put("null_value", Numbers.decimal(nullValue));
        case TEXT, KEYWORD, DATE, DATE_NANOS -> node.put("null_value", nullValue);
      }
    }
    field.copyTo().forEach(target -> node.withArrayProperty("copy_to").add(target));
    node.setAll(objectOf(field.tuning()));
  }

  /** JSON that a mapping holds as text, which is empty for an empty object. */
  static ObjectNode objectOf(String json) {
    return objectOf(Options.parse("mapping", json.getBytes(UTF_8)));
  }

  static ObjectNode objectOf(Options read) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    read.otherKeys().forEach(key -> object.set(key, read.node(key)));
    return object;
  }

  private static void writeName(@Nullable AnalyzerSpec spec, String key, ObjectNode node) {
    if (spec != null) {
      node.put(key, spec.name());
    }
  }

  private Mapping.Type typeOf(String name) {
    return switch (name) {
      case "text" -> Mapping.Type.TEXT;
      case "keyword", WILDCARD -> Mapping.Type.KEYWORD;
      case "boolean" -> Mapping.Type.BOOLEAN;
      case "date" -> Mapping.Type.DATE;
      case "date_nanos" -> Mapping.Type.DATE_NANOS;
      case "long", "integer", "short", "byte" -> Mapping.Type.LONG;
      case "double", "float" -> Mapping.Type.DOUBLE;
      default ->
          throw ApiException.badRequest(
              "[%s] has the [type] [%s], which is not supported"
                  .formatted(options.name(), name.length() > 40 ? name.substring(0, 40) : name));
    };
  }

  private void readTuning(Mapping.Type type) {
    TUNING_FLAGS.forEach(key -> flag(key, true));
    TUNING_OBJECTS.forEach(key -> faults.object(options, key));
    Stream.concat(TUNING_FLAGS.stream(), TUNING_OBJECTS.stream()).forEach(this::keep);
    take("boost", "1", "1.0");
    if (similarities.contains(faults.orElse("", () -> options.text("similarity", "")))) {
      keep("similarity");
    } else {
      take("similarity", "bm25", "default");
    }
    if (type == Mapping.Type.TEXT) {
      take("norms", "true");
      take("index_options", "positions", "offsets", "freqs", "docs");
      take("position_increment_gap", Integer.toString(Analyzers.POSITION_GAP));
      take(
          "term_vector",
          "no",
          "yes",
          "with_positions",
          "with_offsets",
          "with_positions_offsets",
          "with_positions_payloads",
          "with_positions_offsets_payloads");
    } else if (type == Mapping.Type.KEYWORD) {
      take("norms", "false");
      take("index_options", "docs");
      take("split_queries_on_whitespace", "false");
    } else {
      take("coerce", "true");
    }
  }

  /** Any other value would change an answer. */
  private void take(String key, String... allowed) {
    faults.requireOneOf(options, key, allowed);
    keep(key);
  }

  private void keep(String key) {
    JsonNode value = options.node(key);
    if (value != null) {
      tuning.set(key, value);
    }
  }

  private boolean flag(String key, boolean ifAbsent) {
    return faults.orElse(ifAbsent, () -> options.flag(key, ifAbsent));
  }

  /** A name that the settings define hides the one that is built in. */
  private Analysis analysisOf(String name) {
    return settings.defines(ANALYZER, name)
        ? Analysis.CUSTOM
        : switch (name) {
          case "standard" -> Analysis.STANDARD;
          case "english" -> Analysis.ENGLISH;
          case "folded" -> settings.isThird() ? Analysis.FOLDED : Analysis.EARLIER_FOLDED;
          default -> Analysis.CUSTOM;
        };
  }

  /** The name under the key, or else this one if the settings define it. */
  private @Nullable String analyzerName(String key, String usual) {
    if (options.node(key) != null) {
      return faults.orElse("standard", () -> options.required(key));
    }
    return settings.defines(ANALYZER, usual) ? usual : null;
  }

  private @Nullable AnalyzerSpec spec(String kind, @Nullable String name) {
    return name == null ? null : faults.orElse(UNSOUND, () -> settings.spec(kind, name));
  }

  private int ignoreAbove() {
    return options.count("ignore_above", Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private String format() {
    String format = options.text("format", DEFAULT_FORMAT);
    try {
      var _ = DateFormat.of(format);
    } catch (InvalidValueException e) {
      throw new InvalidValueException(options.describe("format") + ": " + e.getMessage());
    }
    // OpenSearch shows it in every mapping that has a format.
    String first = format.split("\\|\\|", 2)[0];
    if (!options.text("print_format", first).equals(first)) {
      throw options.invalid("print_format", "the first of its formats");
    }
    return format.equals(DEFAULT_FORMAT) ? "" : format;
  }

  private @Nullable String nullValue() {
    return options.node("null_value") == null
        ? null
        : faults.orElse("", () -> options.required("null_value"));
  }

  private List<String> copyTo() {
    return faults.orElse(List.of(), () -> options.texts("copy_to"));
  }

  static String nameOf(Analysis builtIn) {
    return lower(builtIn.folds() ? Analysis.FOLDED : builtIn);
  }

  static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
