package quillstone.api.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.api.input.Options;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.analysis.AnalyzerSpec;
import quillstone.model.schema.analysis.ChainAnalyzer;
import quillstone.model.schema.analysis.Revision;

/** The analyzers, normalizers and parts that an index's settings name. */
final class AnalysisSettings {
  static final String ANALYZER = "analyzer";
  static final String NORMALIZER = "normalizer";
  static final String TOKENIZER = "tokenizer";
  static final List<String> FILTERS = List.of("char_filter", "filter");

  /** Of all definitions together. Every node builds them, and holds one for each field. */
  static final int MAX_CHARS = 4_000_000;

  private static final String OF_PHRASES = "default_search_quoted";

  private static final Pattern KEY =
      Pattern.compile(
          "analysis\\.(analyzer|normalizer|tokenizer|char_filter|filter)\\.(.+)\\.([^.]+)");

  private final ObjectNode defined;

  /** By kind and name, so that all the fields of one analyzer share one definition. */
  private final Map<List<String>, AnalyzerSpec> specs = new HashMap<>();

  private long resolvedChars;

  /** False for an index that release 5c2822c0 read otherwise. It keeps that reading. */
  private final boolean revises;

  private AnalysisSettings(ObjectNode defined, boolean revises) {
    this.defined = defined;
    this.revises = revises;
  }

  /** Takes its own from settings that have dotted names. Their order makes no difference. */
  static AnalysisSettings take(Options settings, boolean revises) {
    ObjectNode defined = JsonNodeFactory.instance.objectNode();
    for (String key : new TreeSet<>(settings.otherKeys())) {
      Matcher parts = KEY.matcher(key);
      if (parts.matches()) {
        defined
            .withObjectProperty(parts.group(1))
            .withObjectProperty(parts.group(2))
            .set(parts.group(3), settings.node(key));
      }
    }
    return new AnalysisSettings(defined, revises);
  }

  static AnalysisSettings of(Mapping mapping) {
    ObjectNode defined = FieldJson.objectOf(mapping.analysisSettings());
    return new AnalysisSettings(defined, new AnalysisSettings(defined, true).agreesWith(mapping));
  }

  boolean revises() {
    return revises;
  }

  String defaultOfPhrases() {
    return revises ? OF_PHRASES : "";
  }

  private boolean agreesWith(Mapping mapping) {
    var seen = new HashSet<List<String>>();
    for (Mapping.Field field : mapping.declared()) {
      AnalyzerSpec own = field.analyzer();
      String kind = field.type() == Mapping.Type.TEXT ? ANALYZER : NORMALIZER;
      if (kind.equals(ANALYZER) && field.quoteAnalyzer() == null && defines(kind, OF_PHRASES)) {
        return false;
      }
      if (own != null
          && defines(kind, own.name())
          && seen.add(List.of(kind, own.name()))
          && !own.definition().equals(definition(kind, own.name()))) {
        return false;
      }
    }
    return true;
  }

  /** What {@link #of} reads back. */
  String json() {
    return defined.isEmpty() ? "" : defined.toString();
  }

  boolean defines(String kind, String name) {
    return defined.path(kind).has(name);
  }

  /** Builds each definition, and each part by itself, so that no fault hides another. */
  void check(Faults faults) {
    for (var kind : defined.properties()) {
      for (var named : kind.getValue().properties()) {
        faults.check(() -> check(kind.getKey(), named.getKey()));
      }
    }
  }

  private void check(String kind, String name) {
    if (kind.equals(ANALYZER) || kind.equals(NORMALIZER)) {
      var _ = spec(kind, name);
    } else {
      ObjectNode alone =
          JsonNodeFactory.instance.objectNode().put(TOKENIZER, "whitespace").put(kind, name);
      explained(kind, name, () -> AnalyzerSpec.build(resolved(ANALYZER, alone))).close();
    }
  }

  /** The whole definition of an analyzer or normalizer that is defined or built in. */
  String definition(String kind, String name) {
    return explained(kind, name, () -> resolved(kind, definitionOf(kind, name)));
  }

  /** The same once it has been built, and so is known to be sound. */
  AnalyzerSpec spec(String kind, String name) {
    return specs.computeIfAbsent(
        List.of(kind, name),
        _ -> {
          var spec = new AnalyzerSpec(name, definition(kind, name));
          var _ = explained(kind, name, spec::analyzer);
          return spec;
        });
  }

  /**
   * The definition of an analyzer or normalizer, with those of its parts in place of their names.
   */
  String resolved(String kind, ObjectNode given) {
    ObjectNode whole = given.deepCopy();
    if (whole.has(TOKENIZER)) {
      whole.putIfAbsent("type", whole.textNode("custom"));
      whole.set(TOKENIZER, part(TOKENIZER, whole.get(TOKENIZER)));
    }
    if (kind.equals(NORMALIZER) && whole.path("type").asText("custom").equals("custom")) {
      whole.put("type", AnalyzerSpec.NORMALIZER);
    }
    for (String filters : FILTERS) {
      if (given.has(filters)) {
        List<JsonNode> names = Options.of(kind, given).nodes(filters);
        if (names.size() > ChainAnalyzer.MAX_PARTS) {
          throw new InvalidValueException(
              "[" + filters + "] may have at most " + ChainAnalyzer.MAX_PARTS + " entries");
        }
        whole.putArray(filters).addAll(names.stream().map(name -> part(filters, name)).toList());
      }
    }
    String definition =
        resolvedChars > MAX_CHARS ? "" : (revises ? Revision.of(whole) : whole).toString();
    resolvedChars += definition.length();
    if (resolvedChars > MAX_CHARS) {
      throw new InvalidValueException(
          "all definitions together, with their parts, may have at most "
              + MAX_CHARS
              + " characters");
    }
    return definition;
  }

  private ObjectNode definitionOf(String kind, String name) {
    if (defined.path(kind).get(name) instanceof ObjectNode own) {
      return own;
    }
    if (kind.equals(NORMALIZER) && !name.equals("lowercase")) {
      throw new InvalidValueException("it is not defined in the settings");
    }
    return JsonNodeFactory.instance
        .objectNode()
        .put(kind.equals(NORMALIZER) ? "filter" : "type", name);
  }

  private JsonNode part(String kind, JsonNode given) {
    if (given.isObject()) {
      return given;
    }
    String name = given.asText();
    if (defines(kind, name)) {
      return defined.get(kind).get(name);
    }
    ObjectNode builtIn = JsonNodeFactory.instance.objectNode().put("type", name);
    // OpenSearch's ready-made filter of this name lacks the default of its type.
    return revises && kind.equals("filter") && name.equals("edge_ngram")
        ? builtIn.put("max_gram", 1)
        : builtIn;
  }

  private static <T> T explained(String kind, String name, Supplier<T> step) {
    try {
      return step.get();
    } catch (InvalidValueException e) {
      throw new InvalidValueException(kind + " [" + name + "]: " + e.getMessage());
    }
  }
}
