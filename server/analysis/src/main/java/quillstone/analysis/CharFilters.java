package quillstone.analysis;

import java.io.Reader;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import quillstone.analysis.Part.Kind;

/** The filters of characters, by OpenSearch's names. */
final class CharFilters {
  private static final int MAX_KEY_CHARS = 256;
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:u(\\p{XDigit}{4})|(.))");

  private CharFilters() {}

  static Part<Reader> of(PartSettings settings) {
    return settings.read(
        type ->
            switch (type) {
              case "html_strip" -> {
                Set<String> kept = Set.copyOf(settings.texts("escaped_tags"));
                yield new Part<Reader>(
                        Kind.WHOLE,
                        (in, budget) -> new HTMLStripCharFilter(Rescans.ofMarkup(in, budget), kept))
                    .spanningWords(true);
              }
              case "icu_normalizer" -> IcuParts.normalizing(settings);
              case "mapping" -> mapping(settings);
              case "pattern_replace" -> PatternParts.charFilter(settings);
              case "folded" ->
                  Part.of(Kind.FOLDED, in -> FoldingAnalyzer.respelling(in, settings.isThird()));
              default -> throw settings.invalid("is no [char_filter] that is supported");
            });
  }

  /** The sides of a rule such as {@code a => b}, without their escapes. */
  static Map.Entry<String, String> rule(PartSettings settings, String rule) {
    int arrow = rule.lastIndexOf("=>");
    String key = arrow < 0 ? "" : unescaped(rule.substring(0, arrow));
    if (key.isEmpty() || key.length() > MAX_KEY_CHARS) {
      throw settings.invalid("needs rules such as [a => b], not [" + rule + "]");
    }
    return Map.entry(key, unescaped(rule.substring(arrow + 2)));
  }

  private static Part<Reader> mapping(PartSettings settings) {
    var rules = new NormalizeCharMap.Builder();
    var keys = new HashSet<String>();
    for (String text : settings.requiredTexts("mappings")) {
      Map.Entry<String, String> rule = rule(settings, text);
      if (!keys.add(rule.getKey())) {
        throw settings.invalid("maps [" + rule.getKey() + "] twice");
      }
      rules.add(rule.getKey(), rule.getValue());
    }
    NormalizeCharMap map = rules.build();
    return Part.<Reader>of(Kind.CHARS, in -> new MappingCharFilter(map, in))
        .spanningWords(keys.stream().anyMatch(key -> key.contains(" ") || key.contains("\n")));
  }

  private static String unescaped(String side) {
    return ESCAPE
        .matcher(side.trim())
        .replaceAll(
            escape -> {
              String hex = escape.group(1);
              return Matcher.quoteReplacement(
                  hex != null
                      ? Character.toString(Integer.parseInt(hex, 16))
                      : "ntrbf".contains(escape.group(2))
                          ? escape.group().translateEscapes()
                          : escape.group(2));
            });
  }
}
