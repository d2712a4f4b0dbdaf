package quillstone.microbench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.schema.Mapping;

/**
 * Real text, with the fields of a court's archive added: a docket of its own for each document,
 * several of 50,000 parties, and a page count that some lack.
 *
 * @param lines the documents that the text comes from, as JSON
 */
record HuntCorpus(Shape shape, List<String> lines) {
  /** What is done to the text. */
  enum Shape {
    /** Nothing. */
    PLAIN,
    /** Nine in ten are one of 20 form letters with another number, so scores tie in masses. */
    FORMS,
    /** Most are a few words, one in 500 is a hundred documents long, and some repeat a table. */
    SKEWED,
    /** Roll calls, made of five words, with two values for the body. */
    VOTES,
    /** Two in three are deleted after the load. */
    DELETED
  }

  static final ObjectMapper JSON = new ObjectMapper();
  static final int PARTIES = 50_000;
  static final Mapping MAPPING =
      new Mapping(
          Stream.concat(
                  Mapping.DEFAULT.fields().stream(),
                  Stream.of(
                      Mapping.Field.of("docket", Mapping.Type.KEYWORD),
                      Mapping.Field.of("party", Mapping.Type.KEYWORD),
                      Mapping.Field.of("pages", Mapping.Type.LONG)))
              .toList(),
          Mapping.DEFAULT.k1(),
          Mapping.DEFAULT.b());

  private static final List<String> VOTES = List.of("aye", "no", "absent", "paired", "present");

  static HuntCorpus read(Shape shape, Path file, int limit) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return new HuntCorpus(shape, lines.limit(limit).toList());
    }
  }

  /** Ids sort as their numbers do. */
  static String id(int number) {
    return "d" + (10_000_000 + number);
  }

  static String docket(int number) {
    return "cv-" + (10_000_000 + number * 7_919L % 9_999_991);
  }

  static String party(int rank) {
    return "party " + (PARTIES * 2 + rank);
  }

  int size() {
    return lines.size();
  }

  boolean isLive(int number) {
    return shape != Shape.DELETED || number % 3 == 0;
  }

  byte[] source(int number) {
    try {
      return JSON.writeValueAsBytes(document(number));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ObjectNode document(int number) {
    var random = new SplittableRandom(number);
    ObjectNode document = original(number);
    String body = document.path("body").asText();
    if (shape == Shape.FORMS && random.nextInt(10) > 0) {
      ObjectNode form = original(random.nextInt(20) * (size() / 20));
      document.put("title", form.path("title").asText());
      document.put("body", form.path("body").asText() + " No. " + number);
      document.put("published", LocalDate.of(2020, 1, 1 + random.nextInt(3)).toString());
    } else if (shape == Shape.SKEWED) {
      document.put("body", skewed(body, random));
    } else if (shape == Shape.VOTES) {
      Stream<String> votes =
          random.ints(1 + random.nextInt(30), 0, VOTES.size()).mapToObj(VOTES::get);
      document
          .putArray("body")
          .add(String.join(" ", votes.toList()))
          .add(VOTES.get(number % VOTES.size()));
    }
    document.put("docket", docket(number));
    var parties = document.putArray("party");
    for (int i = random.nextInt(6); i > 0; i--) {
      parties.add(party((int) Math.pow(PARTIES, random.nextDouble())));
    }
    if (random.nextInt(10) > 0) {
      document.put("pages", (long) Math.pow(5000, random.nextDouble()));
    }
    return document;
  }

  private String skewed(String body, SplittableRandom random) {
    return switch (random.nextInt(500)) {
      case 0 ->
          String.join(
              " ",
              IntStream.range(0, 100)
                  .mapToObj(_ -> original(random.nextInt(size())).path("body").asText())
                  .toList());
      case 1 -> body + " 0 0 0 1 of the 0 0 total".repeat(1 + random.nextInt(1000));
      default -> body.substring(0, Math.min(body.length(), 1 << (3 + random.nextInt(8))));
    };
  }

  private ObjectNode original(int number) {
    try {
      return (ObjectNode) JSON.readTree(lines.get(number));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
