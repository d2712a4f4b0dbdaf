package quillstone.system.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.analysis.InvalidValueException;
import quillstone.api.mapping.MappingJson;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.system.harness.Http;

/** Indices and writes that are ordinary, except that they reach some limits. */
record Extremes(Set<Limit> limits) {
  enum Limit {
    /** 1,000, which are written to in turn. */
    INDICES,
    /** 16,384 in an index, or 65,536 in all. */
    SHARDS,
    /** 1,000 in a mapping, of which a document uses one. */
    FIELDS,
    /** The same, and a document uses them all. */
    FILLED_FIELDS,
    /** 100,000 in a document. */
    VALUES,
    /** The text goes to 400 more fields. */
    COPIES,
    /** The text is cut into grams of 3 to 50 characters. */
    GRAMS,
    /** The longest text that is taken. */
    SIZE,
    /** Many, with the longest ids and reasons. */
    TAKEDOWNS
  }

  /** About so many terms are written, which would take several small heaps. */
  private static final int TERMS = 3_000_000;

  /** Takes names such as {@code GRAMS+SIZE}. */
  static Extremes parse(String names) {
    return new Extremes(EnumSet.copyOf(Stream.of(names.split("\\+")).map(Limit::valueOf).toList()));
  }

  /** Each limit alone, and with each other. */
  static List<Extremes> all() {
    var all = new ArrayList<Extremes>();
    for (Limit one : Limit.values()) {
      EnumSet.range(one, Limit.TAKEDOWNS)
          .forEach(other -> all.add(new Extremes(EnumSet.of(one, other))));
    }
    return all;
  }

  /** Those that {@code -Dlimits} names, or else these. */
  static Stream<Extremes> chosen(String usual) {
    String names = System.getProperty("limits", usual);
    return names.equals("all") ? all().stream() : Stream.of(names.split(",")).map(Extremes::parse);
  }

  /** It leaves room for the cluster's first. */
  int indices() {
    return has(Limit.INDICES) ? 999 : 1;
  }

  int shards() {
    return has(Limit.SHARDS) ? Math.min(16_384, 65_500 / indices()) : 1;
  }

  int takedowns() {
    return has(Limit.TAKEDOWNS) ? 100_000 : 3;
  }

  String takedownId(int number) {
    return (number + "-".repeat(512)).substring(0, 512);
  }

  String reason() {
    return "r".repeat(4096);
  }

  /** The body that creates an index. */
  String definition() {
    ObjectNode index = fieldsAndAnalyzers();
    index.withObject("settings").put("number_of_shards", shards());
    return index.toString();
  }

  private ObjectNode fieldsAndAnalyzers() {
    ObjectNode index = Http.JSON.createObjectNode();
    ObjectNode settings = index.putObject("settings");
    ObjectNode fields = index.putObject("mappings").putObject("properties");
    ObjectNode body = fields.putObject("body").put("type", "text");
    fields.putObject("tags").put("type", "keyword");
    if (has(Limit.GRAMS)) {
      ObjectNode analysis = settings.putObject("analysis");
      analysis
          .putObject("tokenizer")
          .putObject("grams")
          .put("type", "ngram")
          .put("min_gram", 3)
          .put("max_gram", 50);
      analysis.putObject("analyzer").putObject("default").put("tokenizer", "grams");
    }
    for (int i = 0; i < copies(); i++) {
      fields.putObject("c" + i).put("type", "text");
      body.withArray("copy_to").add("c" + i);
    }
    for (int i = 0; i < keywordFields(); i++) {
      fields.putObject("f" + i).put("type", "keyword");
    }
    return index;
  }

  Mapping mapping() {
    return MappingJson.parseCreated(fieldsAndAnalyzers().toString().getBytes(UTF_8));
  }

  /** Sources that a coordinator with so much heap takes. */
  List<String> sources(long heapBytes, long seed) {
    var random = new Random(seed);
    var parser = new SourceParser(mapping());
    var sources = new ArrayList<String>();
    int words = has(Limit.SIZE) ? (int) (heapBytes / 40 / 5) : has(Limit.INDICES) ? 2000 : 200;
    for (long terms = 0; sources.size() < 3 || terms < TERMS; ) {
      String source = source(words, random);
      try {
        parser.validate(source.getBytes(UTF_8), heapBytes);
        sources.add(source);
        terms += (1L + copies()) * words * (has(Limit.GRAMS) ? 240 : 1) + tags() + filledFields();
      } catch (InvalidValueException e) {
        if (words == 0) {
          throw e;
        }
        words = words * 7 / 8;
      }
    }
    return sources;
  }

  @Override
  public String toString() {
    return limits.stream().map(Limit::name).collect(joining("+"));
  }

  private String source(int words, Random random) {
    ObjectNode source = Http.JSON.createObjectNode();
    source.put("body", Stream.generate(() -> word(random)).limit(words).collect(joining(" ")));
    for (int i = 0; i < tags(); i++) {
      source.withArray("tags").add(word(random));
    }
    int first = random.nextInt(1 + keywordFields() - filledFields());
    for (int i = 0; i < filledFields(); i++) {
      source.put("f" + (first + i), word(random));
    }
    return source.toString();
  }

  /** One of 100,000, of four characters. */
  private static String word(Random random) {
    return Integer.toString(500_000 + random.nextInt(100_000), Character.MAX_RADIX);
  }

  private int copies() {
    return has(Limit.COPIES) ? 400 : 0;
  }

  private int keywordFields() {
    return has(Limit.FIELDS) || has(Limit.FILLED_FIELDS) ? 998 - copies() : 0;
  }

  private int filledFields() {
    return has(Limit.FILLED_FIELDS) ? keywordFields() : Math.min(1, keywordFields());
  }

  private int tags() {
    return has(Limit.VALUES) ? SourceParser.MAX_VALUES - 1 - copies() - filledFields() : 1;
  }

  private boolean has(Limit limit) {
    return limits.contains(limit);
  }
}
