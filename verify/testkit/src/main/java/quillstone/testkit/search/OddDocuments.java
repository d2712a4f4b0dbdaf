package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quillstone.analysis.InvalidValueException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.SourceParser;

/** Seeded mappings, and sources that are valid for them but unlike any prose. */
public final class OddDocuments {
  /** Pieces of text, as JSON spells them. Most hold no word. */
  private static final List<String> PIECES =
      List.of(
          "",
          "",
          " ",
          " ",
          "-",
          "-",
          "...",
          "*",
          "?",
          "_",
          "'",
          ":",
          "\\n",
          "\\t",
          "\\u0000",
          "\\\"",
          "\\\\",
          "\\ud800",
          "\\udc00",
          "\\u00a0",
          "\\u0301",
          "\\u200d",
          "\\ufeff",
          "—",
          "😀",
          "漢字",
          "İ",
          "\\u00ad\\n",
          "`",
          "ー",
          "\\ufdfa",
          "the",
          "of ",
          "court ",
          "order",
          "filed",
          "w1",
          "3.14",
          "a.b",
          "x".repeat(255),
          "y".repeat(700),
          "é".repeat(130),
          "- ".repeat(2100),
          "court ".repeat(300));

  private static final List<String> WHOLES =
      List.of(
          "0", "-0", "1.9", "1e3", "\"7\"", "\"\"", "9223372036854775807", "-9223372036854775808");
  private static final List<String> FRACTIONS =
      List.of("0", "-0.0", "0.25", "4.9e-324", "1.7e308", "-1.7e308", "\"1.5\"", "\"\"");
  private static final List<String> DATES =
      List.of(
          "0",
          "-1",
          "\"\"",
          "\"1970\"",
          "\"0000-01-01\"",
          "\"9999-12-31T23:59:59.999999999Z\"",
          "\"2024-03-01T09:30Europe/Paris\"",
          "\"-9999-01\"");

  private final RandomGenerator random;
  private final Mapping mapping;
  private final SourceParser parser;

  public OddDocuments(RandomGenerator random, Mapping mapping) {
    this.random = random;
    this.mapping = mapping;
    this.parser = new SourceParser(mapping);
  }

  /** A mapping with every type, and with sub-fields and nested objects here and there. */
  public static Mapping mapping(RandomGenerator random) {
    var fields = new ArrayList<Field>();
    for (Mapping.Type type : Mapping.Type.values()) {
      for (int left = random.nextInt(1, 3); left > 0; left--) {
        String path = (random.nextInt(3) == 0 ? "in" + fields.size() + ".f" : "f") + fields.size();
        fields.add(field(random, path, path, type));
        for (int sub = random.nextInt(-2, 4); sub > 0; sub--) {
          Mapping.Type other = random.nextBoolean() ? Mapping.Type.TEXT : Mapping.Type.KEYWORD;
          fields.add(field(random, path + ".s" + sub, path, other));
        }
      }
    }
    Collections.shuffle(fields, random);
    return new Mapping(fields, 1.2f, random.nextInt(3) / 2f);
  }

  /** A source that passes {@link SourceParser#validate}. */
  public byte[] source() {
    while (true) {
      var members = new ArrayList<String>();
      for (Field field : mapping.fields()) {
        if (field.name().equals(field.path()) && random.nextBoolean()) {
          members.add(member(field));
        }
      }
      if (random.nextInt(4) == 0) {
        members.add("\"" + text() + "\":[[{}],{\"\":null}]");
      }
      Collections.shuffle(members, random);
      byte[] source = ("{" + String.join(" ,\n", members) + "}").getBytes(UTF_8);
      try {
        parser.validate(source);
        return source;
      } catch (InvalidValueException _) {
        // A keyword was too long, or a key not allowed.
      }
    }
  }

  private static Field field(RandomGenerator random, String name, String path, Mapping.Type type) {
    List<Analysis> analyses =
        type == Mapping.Type.TEXT
            ? List.of(Analysis.STANDARD, Analysis.ENGLISH, Analysis.FOLDED)
            : List.of(Analysis.STANDARD);
    int ignoreAbove =
        type == Mapping.Type.KEYWORD && random.nextBoolean()
            ? random.nextInt(8)
            : Integer.MAX_VALUE;
    return new Field(name, path, type, analyses.get(random.nextInt(analyses.size())), ignoreAbove);
  }

  private String member(Field field) {
    String[] parts = field.path().split("\\.", -1);
    if (parts.length == 1 || random.nextBoolean()) {
      return "\"" + field.path() + "\":" + value(field.type(), 2);
    }
    return "\"%s\":%s"
        .formatted(parts[0], array(() -> "{\"" + parts[1] + "\":" + value(field.type(), 1) + "}"));
  }

  private String value(Mapping.Type type, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return array(() -> value(type, depth - 1));
    }
    if (random.nextInt(10) == 0) {
      return type.isTextual() ? pick(List.of("null", "true", "-0.0")) : "null";
    }
    return switch (type) {
      case TEXT, KEYWORD -> "\"" + text() + "\"";
      case DATE -> pick(DATES);
      case DATE_NANOS -> pick(List.of("0", "\"2262-04-11\"", "\"2020-02-29T23:59:59.999999999\""));
      case BOOLEAN -> pick(List.of("true", "\"false\"", "\"\""));
      case LONG -> pick(WHOLES);
      case DOUBLE -> pick(FRACTIONS);
    };
  }

  private String array(Supplier<String> item) {
    return Stream.generate(item).limit(random.nextInt(4)).collect(joining(",", "[", "]"));
  }

  private String text() {
    return Stream.generate(() -> pick(PIECES))
        .limit(random.nextInt(random.nextInt(4) == 0 ? 9 : 3))
        .collect(joining());
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
