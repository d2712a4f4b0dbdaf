package quillstone.testkit.search;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.model.document.Change;

/** Seeded runs of words from the {@link RealText}, and ways in which a page may show them. */
public final class RealPassages {
  /** Plain prose finds few faults, so most passages are cut around one of these. */
  private static final List<Pattern> SPOTS =
      List.of(
          Pattern.compile("\\S"),
          Pattern.compile("U\\. ?S\\. ?C|USC|C\\. ?F\\. ?R|CFR"),
          Pattern.compile("(?:U\\.S\\.C\\.|CFR),? [Ss]ec"),
          Pattern.compile("\\bUS\\b|\\bus\\b|U\\. ?S\\. \\d|S\\. ?Ct"),
          Pattern.compile("\\p{L}['’`]\\p{L}"),
          Pattern.compile("\\d[,:-]0"),
          Pattern.compile("[^\\p{ASCII}]"));

  private static final List<String> APOSTROPHES = List.of("'", "’", "ʼ", "´", "`", "ʻ", "ʿ", "ʾ");
  private static final List<String> LINE_ENDS =
      List.of("", "\n", "\r\n", "\n     ", " \n", " \r\n\t", "\n\f  ", "\u2028\u00A0");
  private static final Pattern INNER_APOSTROPHE = Pattern.compile("(?<=[a-zA-Z])'(?=[a-zA-Z])");
  private static final Pattern SYLLABLE = Pattern.compile("[a-z]{4}(?=[a-z]{3})");
  private static final int REACH_CHARS = 400;

  private final List<String> bodies = new ArrayList<>();

  /** Reads all the text, which takes a second or two. */
  public RealPassages() throws IOException {
    var json = new ObjectMapper();
    for (Change document : RealText.documents(1)) {
      bodies.add(json.readTree(document.body()).path("body").asText());
    }
  }

  /** So many words in a row, as spaces part them, without the invisible signs of their page. */
  public List<String> words(RandomGenerator random, int count) {
    Pattern spot = any(random, SPOTS);
    while (true) {
      String body = any(random, bodies);
      Matcher found = spot.matcher(body);
      if (found.find(random.nextInt(body.length() + 1))) {
        List<String> before = cut(body, found.start() - REACH_CHARS, found.start() + 1);
        List<String> all = cut(body, found.start() - REACH_CHARS, found.start() + REACH_CHARS);
        int first = before.size() - 1 - random.nextInt(count);
        if (first > 0 && first + count < all.size()) {
          return all.subList(first, first + count);
        }
      }
    }
  }

  /**
   * The same words to a reader, but with other apostrophes, ligatures, broken lines or capitals.
   */
  public static List<String> typeset(RandomGenerator random, List<String> words) {
    boolean capitals = random.nextInt(5) == 0;
    var shown = new ArrayList<String>();
    for (String word : words) {
      String set = INNER_APOSTROPHE.matcher(word).replaceAll(_ -> any(random, APOSTROPHES));
      if (random.nextInt(3) == 0) {
        set = SYLLABLE.matcher(set).replaceFirst("$0\u00AD" + any(random, LINE_ENDS));
      }
      if (random.nextBoolean()) {
        set = set.replace("fi", "ﬁ").replace("fl", "ﬂ");
      }
      shown.add(capitals ? set.toUpperCase(Locale.ROOT) : set);
    }
    return shown;
  }

  /** The text as the content of a JSON string, with an escape for each quote of either kind. */
  public static String escaped(String text) {
    var json = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      boolean special = each < ' ' || each == '"' || each == '\'' || each == '\\';
      json.append(special ? "\\u%04x".formatted((int) each) : each);
    }
    return json.toString();
  }

  private static List<String> cut(String body, int from, int to) {
    String part = body.substring(Math.max(0, from), Math.min(body.length(), to));
    return List.of(part.replaceAll("\u00AD\\s*", "").split("\\s+", -1));
  }

  private static <T> T any(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
