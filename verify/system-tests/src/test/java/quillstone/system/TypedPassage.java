package quillstone.system;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Some words of real text, and what a person may type into a search box to find them. */
record TypedPassage(List<String> words, Random random) {
  /** These mean more than text, as they should. */
  private static final Pattern OPERATOR =
      Pattern.compile(
          "(?U)(?:^|[\\s(\"“”])(?:[-%]|NOT\\b|OR\\b|[/+][\\dsp])|\\||\\w:\\S|\\w[*?]+\\w");

  /** And these after a field's name. */
  private static final Pattern FIELD_OPERATOR = Pattern.compile("[\\[{()<>!?*~^]");

  private static final Pattern WORD =
      Pattern.compile("(?U)\\W*+(\\p{L}++(?:[-.'’]\\p{L}++)*+)\\W*+");
  private static final Pattern PIECE = Pattern.compile("[\\p{L}\\p{N}]");
  private static final Pattern SPACED_PIECE = Pattern.compile("[a-zA-Z]++|[^\\s\\p{Punct}]");
  private static final List<String> SIGNS = List.of("", "", "§ ", "§§ ", "¶ ", "$ ", "§");

  /** More words than any connector reaches over. */
  private static final String GULF = ".\n\n" + "Zzq ".repeat(401) + "zzq.\n\n";

  String text() {
    return String.join(" ", words);
  }

  /** The whole of it, pasted or quoted, with and without its field's name. */
  List<String> pasted() {
    String quoted = '"' + text().replaceAll("[\"\\\\]", "\\\\$0") + '"';
    var forms = new ArrayList<>(List.of(quoted, "body:" + quoted));
    if (!OPERATOR.matcher(text()).find()) {
      forms.add(text());
      if (!FIELD_OPERATOR.matcher(text()).find()) {
        forms.add("body:(" + text() + ")");
      }
    }
    return forms;
  }

  /** The places of the words that are long enough for an operator. */
  List<Integer> places() {
    return IntStream.range(0, words.size())
        .filter(place -> WORD.matcher(words.get(place)).matches())
        .filter(place -> word(place).matches(".*[a-z]{5}"))
        .boxed()
        .toList();
  }

  /** Spellings that find this word only if their operator takes effect. */
  List<String> operated(int place) {
    String word = word(place);
    String start = word.substring(0, word.length() - 2);
    String last = word.substring(word.length() - 1);
    return List.of(
        start + "*",
        start + "*,",
        start + "?" + last,
        start + "*" + last,
        start + "q" + last + "~",
        start + "q" + last + "~1;",
        "*" + word.substring(PIECE.matcher(word.substring(1, 2)).matches() ? 1 : 2));
  }

  /** Ways to ask for two of its words near each other. */
  List<String> joined(int first, int second, String field) {
    String between = String.join(" ", words.subList(first, second + 1));
    long most = SPACED_PIECE.matcher(between).results().count();
    var forms = new ArrayList<String>();
    for (String connector : List.of("/" + most, "+" + most, "w/" + most, "pre/" + most)) {
      String chain = String.join(" ", side(first), connector, side(second));
      forms.add(random.nextBoolean() ? chain : field + ":(" + chain + ")");
    }
    return forms;
  }

  /** A text with the same words, no two of which are near each other. */
  String scattered() {
    return places().stream().map(words::get).collect(joining(GULF));
  }

  private String side(int place) {
    var spellings = new ArrayList<>(operated(place));
    spellings.addAll(List.of(word(place), '"' + word(place) + '"'));
    Collections.shuffle(spellings, random);
    String chosen = spellings.getFirst();
    String sign = SIGNS.get(random.nextInt(SIGNS.size()));
    String side = chosen.matches("\\p{L}+") || sign.endsWith(" ") ? sign + chosen : chosen;
    return random.nextInt(4) == 0 ? "(zzx OR " + side + ")" : side;
  }

  private String word(int place) {
    return WORD.matcher(words.get(place)).replaceFirst("$1");
  }
}
