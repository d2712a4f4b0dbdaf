package quillstone.analysis;

import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;

/** The filters that split a term such as {@code 21-cv-0007} or {@code McCain}. */
final class WordDelimiters {
  /** The two filters number their options alike. */
  private static final Map<String, Integer> USUAL =
      Map.of(
          "generate_word_parts", WordDelimiterGraphFilter.GENERATE_WORD_PARTS,
          "generate_number_parts", WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS,
          "split_on_case_change", WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE,
          "split_on_numerics", WordDelimiterGraphFilter.SPLIT_ON_NUMERICS,
          "stem_english_possessive", WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE);

  private static final Map<String, Integer> STACKING =
      Map.of(
          "catenate_words", WordDelimiterGraphFilter.CATENATE_WORDS,
          "catenate_numbers", WordDelimiterGraphFilter.CATENATE_NUMBERS,
          "catenate_all", WordDelimiterGraphFilter.CATENATE_ALL,
          "preserve_original", WordDelimiterGraphFilter.PRESERVE_ORIGINAL);

  private WordDelimiters() {}

  @SuppressWarnings("deprecation") // Mappings name the older filter, whose positions differ.
  static Part<TokenStream> of(PartSettings settings, boolean graph) {
    int stacking = flags(settings, STACKING, false);
    boolean sparesKeywords = graph && settings.flag("ignore_keywords", false);
    int flags =
        flags(settings, USUAL, true)
            | stacking
            | (sparesKeywords ? WordDelimiterGraphFilter.IGNORE_KEYWORDS : 0);
    boolean adjustsOffsets = graph && settings.flag("adjust_offsets", true);
    byte[] types = types(settings);
    var whole = new CharArraySet(settings.texts("protected_words"), false);
    return Part.of(
        stacking == 0 ? Part.Kind.LINEAR : Part.Kind.STACKING,
        in ->
            graph
                ? new LongTermParts(
                    in,
                    terms ->
                        new WordDelimiterGraphFilter(terms, adjustsOffsets, types, flags, whole))
                : new WordDelimiterFilter(in, types, flags, whole));
  }

  private static int flags(PartSettings settings, Map<String, Integer> bits, boolean ifAbsent) {
    return bits.entrySet().stream()
        .filter(bit -> settings.flag(bit.getKey(), ifAbsent))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private static byte[] types(PartSettings settings) {
    var given = new TreeMap<Integer, Byte>();
    for (String text : settings.texts("type_table")) {
      Map.Entry<String, String> rule = CharFilters.rule(settings, text);
      int type =
          switch (rule.getKey().length() == 1 ? rule.getValue() : "") {
            case "LOWER" -> WordDelimiterIterator.getType('a');
            case "UPPER" -> WordDelimiterIterator.getType('A');
            case "ALPHA" -> WordDelimiterIterator.ALPHA;
            case "DIGIT" -> WordDelimiterIterator.getType('0');
            case "ALPHANUM" -> WordDelimiterIterator.ALPHANUM;
            case "SUBWORD_DELIM" -> WordDelimiterIterator.getType('-');
            default ->
                throw settings.invalid("needs rules such as [$ => DIGIT], not [" + text + "]");
          };
      given.put((int) rule.getKey().charAt(0), (byte) type);
    }
    byte[] usual = WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE;
    if (given.isEmpty()) {
      return usual;
    }
    byte[] types = new byte[Math.max(usual.length, given.lastKey() + 1)];
    for (int each = 0; each < types.length; each++) {
      types[each] = given.getOrDefault(each, WordDelimiterIterator.getType(each));
    }
    return types;
  }
}
