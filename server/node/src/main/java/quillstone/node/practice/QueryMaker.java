package quillstone.node.practice;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes the JSON of queries from the words of recent passages. The mix is wide, since compiled
 * code is thrown away at the first branch that it has never taken. Not thread-safe.
 */
final class QueryMaker {
  private static final int PASSAGES = 64;

  private final SplittableRandom random;
  private final List<Passage> passages = new ArrayList<>();

  QueryMaker(SplittableRandom random) {
    this.random = random;
  }

  void learn(Passage passage) {
    if (passages.size() < PASSAGES) {
      passages.add(passage);
    } else {
      passages.set(random.nextInt(PASSAGES), passage);
    }
  }

  boolean hasWords() {
    return !passages.isEmpty();
  }

  /** It must have words. */
  String next() {
    return new Draft(anyOf(passages), random.nextInt(8)).query();
  }

  private <T> T anyOf(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  private String some(int least, int most, String between, Supplier<String> item) {
    return Stream.generate(item).limit(random.nextInt(least, most + 1)).collect(joining(between));
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  /** One query, of the title alone, of the body alone, or of both. */
  private final class Draft {
    private final Passage passage;
    private final boolean inBoth;
    private final Passage.Text text;

    Draft(Passage passage, int where) {
      this.passage = passage;
      inBoth = where > 2;
      text = where == 0 || where == 7 ? passage.title() : passage.body();
    }

    String query() {
      String filters = random.nextInt(5) < 2 ? some(1, oneIn(4) ? 2 : 1, ",", this::filter) : "";
      String occurs =
          switch (random.nextInt(16)) {
            case 0, 1 -> queryString();
            case 2 -> list("should", 1, 3) + ",\"minimum_should_match\":1" + exclusion();
            case 3 -> list("must", 1, 2) + "," + list("should", 1, 2) + exclusion();
            case 4 -> "\"must\":[" + some(2, 3, ",", this::group) + "]" + exclusion();
            case 5 -> list("must", 1, 3) + exclusion();
            default -> "";
          };
      if (occurs.isEmpty() && filters.isEmpty()) {
        return wholeText();
      }
      return "{\"bool\":{"
          + (occurs.isEmpty() ? "\"must\":[" + wholeText() + "]" : occurs)
          + (filters.isEmpty() ? "" : ",\"filter\":[" + filters + "]")
          + "}}";
    }

    private String wholeText() {
      return switch (random.nextInt(40)) {
        case 0 -> match(run(random.nextInt(30, 120)), "");
        case 1, 2, 3 -> match(some(4, 10, " ", this::word), operator());
        case 4, 5 -> phrase(random.nextInt(3, 7));
        default -> clause();
      };
    }

    private String list(String occur, int least, int most) {
      return quoted(occur) + ":[" + some(least, most, ",", this::clause) + "]";
    }

    private String group() {
      return "{\"bool\":{" + list("should", 2, 3) + "}}";
    }

    private String exclusion() {
      return oneIn(2) ? ",\"must_not\":[" + match(strangeWord(), "") + "]" : "";
    }

    private String clause() {
      return oneIn(4) ? phrase(oneIn(3) ? 3 : 2) : match(some(1, 3, " ", this::word), operator());
    }

    private String operator() {
      return random.nextInt(5) < 2 ? ",\"operator\":\"and\"" : "";
    }

    private String match(String words, String options) {
      if (inBoth) {
        return "{\"multi_match\":{\"query\":" + quoted(words) + fields() + options + "}}";
      }
      return options.isEmpty() && oneIn(2)
          ? "{\"match\":{" + quoted(text.field()) + ":" + quoted(words) + "}}"
          : inField("match", words, options);
    }

    private String phrase(int length) {
      String slop = oneIn(5) ? ",\"slop\":" + random.nextInt(1, 20) : "";
      String words = slop.isEmpty() ? run(length) : run(length + 2).replaceFirst(" \\S+", "");
      return inBoth
          ? match(words, ",\"type\":\"phrase\"" + slop)
          : inField("match_phrase", words, slop);
    }

    private String inField(String kind, String words, String options) {
      String query = "{\"query\":" + quoted(words) + options + "}";
      return "{" + quoted(kind) + ":{" + quoted(text.field()) + ":" + query + "}}";
    }

    private String fields() {
      return inBoth
          ? ",\"fields\":["
              + quoted(passage.title().field() + "^2")
              + ","
              + quoted(passage.body().field())
              + "]"
          : ",\"fields\":[" + quoted(text.field()) + "]";
    }

    private String queryString() {
      boolean simple = oneIn(2);
      String or = simple ? " | " : " OR ";
      Supplier<String> part =
          () ->
              (oneIn(5) ? "+" : "")
                  + (oneIn(4) ? "(" + some(1, 3, oneIn(3) ? " " : or, this::typed) + ")" : typed());
      String typed =
          some(1, 4, oneIn(2) ? " " : simple ? " + " : " AND ", part)
              + (oneIn(5)
                  ? (simple || oneIn(2) ? " -" : oneIn(2) ? " NOT " : " AND NOT ") + strangeWord()
                  : "");
      return "\"must\":[{"
          + quoted(simple ? "simple_query_string" : "query_string")
          + ":{\"query\":"
          + quoted(typed)
          + fields()
          + (oneIn(2) ? ",\"default_operator\":\"and\"}}]" : "}}]");
    }

    private String typed() {
      String word = word();
      return switch (random.nextInt(8)) {
        case 0 -> '"' + run(2) + '"' + (oneIn(3) ? "~" + random.nextInt(1, 10) : "");
        case 1, 2 -> word.length() < 5 ? word : word.substring(0, random.nextInt(3, 6)) + "*";
        default -> word;
      };
    }

    private String filter() {
      Passage other = oneIn(4) ? anyOf(passages) : passage;
      if (!other.dates().isEmpty() && oneIn(2)) {
        Passage.Value date = anyOf(other.dates());
        int year = Integer.parseInt(date.value().substring(0, 4));
        String from = Math.max(1000, year - random.nextInt(1 << random.nextInt(6))) + "-01-01";
        String range = "{\"gte\":" + quoted(from) + ",\"lte\":" + quoted(date.value()) + "}";
        return "{\"range\":{" + quoted(date.field()) + ":" + range + "}}";
      }
      if (other.keywords().isEmpty()) {
        return "{\"exists\":{\"field\":" + quoted(text.field()) + "}}";
      }
      Passage.Value keyword = anyOf(other.keywords());
      return oneIn(8)
          ? "{\"terms\":{" + quoted(keyword.field()) + ":[" + quoted(keyword.value()) + ",\"x\"]}}"
          : "{\"term\":{" + quoted(keyword.field()) + ":" + quoted(keyword.value()) + "}}";
    }

    /** People choose the rarer words, which are the longer ones. A few they misspell. */
    private String word() {
      String one = anyOf(text.words());
      String other = oneIn(4) ? one : anyOf(text.words());
      return (one.length() > other.length() ? one : other) + (oneIn(60) ? "q" : "");
    }

    private String strangeWord() {
      return anyOf(anyOf(passages).body().words());
    }

    private String run(int length) {
      List<String> words = text.words();
      int from = random.nextInt(Math.max(1, words.size() - length + 1));
      return String.join(" ", words.subList(from, Math.min(words.size(), from + length)));
    }
  }
}
