package quillstone.microbench;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/**
 * Fills the blanks of a query with fresh words. {@code <common>} is one common word, and {@code <30
 * x -<common>>} is 30 of what follows the x, joined by spaces, or by commas if it is JSON.
 */
record HuntTemplate(HuntCorpus corpus, List<String> vocabulary, Random random) {
  private static final Pattern REPEAT = Pattern.compile("<(\\d+) x ((?:[^<>]|<[a-z]+\\d*>)*+)>");
  private static final Pattern BLANK = Pattern.compile("<([a-z]+)(\\d*)>");
  private static final List<String> SIGNS = List.of("", "", "", "", "+", "+", "-");
  private static final List<String> BOOSTS = List.of("", "", "", "", "^3", "^0.1", "^0");
  private static final List<String> LEAVES =
      List.of(
          "<stop>",
          "<common>",
          "<middling>",
          "<rare>",
          "title:v",
          "<start4>*",
          "\"<quote2>\"",
          "\"<quote3>\"~4",
          "kind:filing",
          "party:\"<litigant>\"",
          "published:[<day> TO *]",
          "pages:[* TO <pages>]",
          "_exists_:party");

  String fill(String template) {
    String repeated = REPEAT.matcher(template).replaceAll(m -> repeat(m.group(1), m.group(2)));
    return BLANK
        .matcher(repeated)
        .replaceAll(m -> Matcher.quoteReplacement(draw(m.group(1), m.group(2))));
  }

  private static String repeat(String times, String part) {
    return IntStream.range(0, Integer.parseInt(times))
        .mapToObj(_ -> Matcher.quoteReplacement(part))
        .collect(joining(part.startsWith("{") || part.startsWith("'") ? "," : " "));
  }

  private String draw(String kind, String length) {
    return switch (kind) {
      case "stop" -> word(0, 12);
      case "common" -> word(12, 200);
      case "middling" -> word(200, 3000);
      case "rare" -> word(3000, 30_000);
      case "start" -> {
        String word = word(12, 3000);
        yield word.substring(0, Math.min(word.length(), Integer.parseInt(length)));
      }
      case "quote" -> quote(Integer.parseInt(length));
      case "tree" -> tree(Integer.parseInt(length));
      case "id" -> HuntCorpus.id(random.nextInt(corpus.size()));
      case "docket" -> {
        String docket = HuntCorpus.docket(random.nextInt(corpus.size()));
        yield length.isEmpty() ? docket : docket.substring(0, Integer.parseInt(length));
      }
      case "party" -> HuntCorpus.party(random.nextInt(HuntCorpus.PARTIES));
      case "litigant" -> HuntCorpus.party(1 + random.nextInt(5));
      case "day" -> corpus.document(random.nextInt(corpus.size())).path("published").asText("2000");
      case "pages" -> String.valueOf(random.nextInt(5000));
      default -> throw new IllegalArgumentException("no such blank: " + kind);
    };
  }

  /** Any query string at all, with so many levels of brackets. */
  private String tree(int levels) {
    if (levels == 0 || random.nextInt(5) == 0) {
      return fill(oneOf(LEAVES));
    }
    return IntStream.range(0, 2 + random.nextInt(3))
        .mapToObj(_ -> oneOf(SIGNS) + tree(levels - 1) + oneOf(BOOSTS))
        .collect(joining(" ", "(", ")"));
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String word(int fromRank, int toRank) {
    return vocabulary.get(random.nextInt(fromRank, toRank) % vocabulary.size());
  }

  /** Words that follow one another in some document, and in the next ones if it is too short. */
  private String quote(int words) {
    int first = random.nextInt(corpus.size());
    return IntStream.iterate(first, number -> (number + 1) % corpus.size())
        .mapToObj(number -> corpus.document(number).path("body"))
        .map(body -> (body.isArray() ? body.path(0) : body).asText())
        .flatMap(body -> Analyzers.tokens(Mapping.Analysis.FOLDED, body, 1 << 20).stream())
        .map(Analyzers.Token::term)
        .filter(term -> !term.contains(":") && !term.contains("'") && !term.contains("\""))
        .skip(random.nextInt(20))
        .limit(words)
        .collect(joining(" "));
  }
}
