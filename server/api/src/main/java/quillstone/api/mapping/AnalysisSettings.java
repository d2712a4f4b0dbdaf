package quillstone.api.mapping;

import static quillstone.analysis.Revision.OF_PHRASES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.ChainAnalyzer;
import quillstone.analysis.InvalidValueException;
import quillstone.analysis.Revision;
import quillstone.analysis.ThirdReading;
import quillstone.api.input.Options;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Readings;

/** The analyzers, normalizers and parts that an index's settings name. */
final class AnalysisSettings {
  static final String ANALYZER = "analyzer";
  static final String NORMALIZER = "normalizer";
  static final String TOKENIZER = "tokenizer";
  static final List<String> FILTERS = List.of("char_filter", "filter");

  /** Of all definitions together. Every node builds them, and holds one for each field. */
  static final int MAX_CHARS = 4_000_000;

  private static final Pattern KEY =
      Pattern.compile(
          "analysis\\.(analyzer|normalizer|tokenizer|char_filter|filter)\\.(.+)\\.([^.]+)");

  private final ObjectNode defined;

  /** By kind and name, so that all the fields of one analyzer share one definition. */
  private final Map<List<String>, AnalyzerSpec> specs = new HashMap<>();

  private long resolvedChars;

  private final Reading reading;

  private AnalysisSettings(ObjectNode defined, Reading reading) {
    this.defined = defined;
    this.reading = reading;
  }

  /** Takes its own from settings that have dotted names. Their order makes no difference. */
  static AnalysisSettings take(Options settings, Reading reading) {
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
    boolean third = ReadingSetting.isThird(settings, reading.third());
    return new AnalysisSettings(
        defined, new Reading(reading.revises(), third, reading.kept(), reading.isSent()));
  }

  static AnalysisSettings of(Mapping mapping) {
    ObjectNode defined = FieldJson.objectOf(mapping.analysisSettings());
    return new AnalysisSettings(
        defined, new AnalysisSettings(defined, Reading.NEW).readingOf(mapping));
  }

  /** How they are read once these settings, which have dotted names, are laid over them. */
  Reading readingWith(ObjectNode changes) {
    Set<List<String>> sent =
        changes
            .propertyStream()
            .map(change -> KEY.matcher(change.getKey()))
            .filter(Matcher::matches)
            .map(parts -> List.of(parts.group(1), parts.group(2)))
            .collect(Collectors.toSet());
    return new Reading(
        reading.revises(),
        reading.third(),
        reading.kept(),
        (kind, name) -> sent.contains(List.of(kind, name)));
  }

  boolean isThird() {
    return reading.third();
  }

  String defaultOfPhrases() {
    return reading.revises() ? OF_PHRASES : "";
  }

  private Reading readingOf(Mapping mapping) {
    Set<String> kept =
        mapping.declared().stream()
            .flatMap(field -> Stream.of(field.searchAnalyzer(), field.quoteAnalyzer()))
            .filter(Objects::nonNull)
            .distinct()
            .filter(stored -> wasReadOtherwise(ANALYZER, stored))
            .map(AnalyzerSpec::name)
            .collect(Collectors.toSet());
    return new Reading(agreesWith(mapping), !Readings.hasEarlier(mapping), kept, (_, _) -> false);
  }

  private boolean wasReadOtherwise(String kind, AnalyzerSpec stored) {
    return defined.path(kind).get(stored.name()) instanceof ObjectNode given
        && !stored.isRevised()
        && !ThirdReading.unmarked(stored.definition()).equals(whole(kind, given, true));
  }

  private boolean agreesWith(Mapping mapping) {
    var seen = new HashSet<List<String>>();
    for (Mapping.Field field : mapping.declared()) {
      AnalyzerSpec own = field.analyzer();
      String kind = field.type() == Mapping.Type.TEXT ? ANALYZER : NORMALIZER;
      if (kind.equals(ANALYZER) && field.quoteAnalyzer() == null && defines(kind, OF_PHRASES)) {
        return false;
      }
      if (own != null && seen.add(List.of(kind, own.name())) && wasReadOtherwise(kind, own)) {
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

  /**
   * Builds each definition that is sent, and each such part by itself, so that no fault hides
   * another. The stored ones only count toward the limit.
   */
  void check(Faults faults) {
    for (var kind : defined.properties()) {
      for (var named : kind.getValue().properties()) {
        faults.check(() -> check(kind.getKey(), named.getKey()));
      }
    }
  }

  private void check(String kind, String name) {
    if (kind.equals(ANALYZER) || kind.equals(NORMALIZER)) {
      var _ = isSent(kind, name) ? spec(kind, name).definition() : definition(kind, name);
      return;
    }
    ObjectNode alone =
        JsonNodeFactory.instance.objectNode().put(TOKENIZER, "whitespace").put(kind, name);
    String definition = explained(kind, name, () -> resolved(ANALYZER, alone));
    if (reading.isSent().test(kind, name)) {
      explained(kind, name, () -> AnalyzerSpec.build(definition)).close();
    }
  }

  /** Whether the request has this analyzer or normalizer, or any of its parts. */
  private boolean isSent(String kind, String name) {
    Options given = Options.of(kind, definitionOf(kind, name));
    return reading.isSent().test(kind, name)
        || Stream.concat(Stream.of(TOKENIZER), FILTERS.stream())
            .anyMatch(
                parts ->
                    given.nodes(parts).stream()
                        .anyMatch(part -> reading.isSent().test(parts, part.asText())));
  }

  /** The whole definition of an analyzer or normalizer that is defined or built in. */
  String definition(String kind, String name) {
    boolean kept = kind.equals(ANALYZER) && reading.kept().contains(name) && !isSent(kind, name);
    return explained(
        kind, name, () -> resolved(kind, definitionOf(kind, name), reading.revises() && !kept));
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
    return resolved(kind, given, reading.revises());
  }

  private String resolved(String kind, ObjectNode given, boolean revises) {
    String definition = resolvedChars > MAX_CHARS ? "" : whole(kind, given, revises);
    resolvedChars += definition.length();
    if (resolvedChars > MAX_CHARS) {
      throw new InvalidValueException(
          "all definitions together, with their parts, may have at most "
              + MAX_CHARS
              + " characters");
    }
    return reading.third() && kind.equals(ANALYZER) ? ThirdReading.marked(definition) : definition;
  }

  private String whole(String kind, ObjectNode given, boolean revises) {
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
    return (revises ? Revision.of(whole, shortenEdgeGrams(given, whole)) : whole).toString();
  }

  /** OpenSearch's ready-made filter lacks the default of its type. Says whether it is used. */
  private boolean shortenEdgeGrams(ObjectNode given, ObjectNode whole) {
    List<JsonNode> names = Options.of(ANALYZER, given).nodes("filter");
    boolean any = false;
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).asText().equals("edge_ngram") && !defines("filter", "edge_ngram")) {
        ((ObjectNode) whole.get("filter").get(i)).put("max_gram", 1);
        any = true;
      }
    }
    return any;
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
    return JsonNodeFactory.instance.objectNode().put("type", name);
  }

  private static <T> T explained(String kind, String name, Supplier<T> step) {
    try {
      return step.get();
    } catch (InvalidValueException e) {
      throw new InvalidValueException(kind + " [" + name + "]: " + e.getMessage());
    }
  }
}
