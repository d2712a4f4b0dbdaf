package quillstone.analysis;

import com.ibm.icu.text.Normalizer2;
import java.util.HashMap;
import java.util.Locale;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2Filter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.util.ElisionFilter;
import quillstone.analysis.Part.Kind;

/** The filters of terms, by OpenSearch's names. */
final class TokenFilters {
  private TokenFilters() {}

  /** {@code before} is the analyzer up to this filter, through which the rules of synonyms go. */
  static Part<TokenStream> of(PartSettings settings, Analyzer before) {
    return settings.read(type -> of(type, settings, before));
  }

  /** A filter that takes no options. */
  static Part<TokenStream> ofLucene(Kind kind, String name) {
    return Part.of(kind, TokenFilterFactory.forName(name, new HashMap<>())::create);
  }

  private static Part<TokenStream> of(String type, PartSettings settings, Analyzer before) {
    return switch (type) {
      case "lowercase" -> {
        String language = settings.choice("language", "", "greek", "irish", "turkish");
        Part<TokenStream> lower = ofLucene(Kind.CASE, language + "Lowercase");
        yield language.equals("turkish") ? Rescans.shifting(lower) : lower;
      }
      case "uppercase" -> ofLucene(Kind.CASE, type);
      case "decimal_digit",
          "cjk_width",
          "scandinavian_folding",
          "arabic_normalization",
          "bengali_normalization",
          "german_normalization",
          "hindi_normalization",
          "indic_normalization",
          "persian_normalization",
          "scandinavian_normalization",
          "serbian_normalization",
          "sorani_normalization" ->
          Rescans.shifting(ofLucene(Kind.CHARS, type.replace("_", "")));
      case "icu_normalizer" -> {
        String form = settings.choice("name", "nfkc_cf", "nfkc", "nfc");
        Normalizer2 normalizer =
            switch (form) {
              case "nfc" -> Normalizer2.getNFCInstance();
              case "nfkc" -> Normalizer2.getNFKCInstance();
              default -> Normalizer2.getNFKCCasefoldInstance();
            };
        yield Rescans.normalizing(normalizer, in -> new ICUNormalizer2Filter(in, normalizer));
      }
      case "icu_folding" -> Rescans.normalizing(ICUFoldingFilter.NORMALIZER, ICUFoldingFilter::new);
      case "folded" ->
          Rescans.normalizing(
                  ICUFoldingFilter.NORMALIZER,
                  in -> new FoldingAnalyzer.FoldedWords(in, settings.isThird()))
              .as(Kind.FOLDED);
      case "asciifolding" -> {
        Part<TokenStream> plain = Part.of(Kind.CHARS, ASCIIFoldingFilter::new);
        Part<TokenStream> both = Part.of(Kind.STACKING, in -> new ASCIIFoldingFilter(in, true));
        yield settings.flag("preserve_original", false) ? both.withPlain(plain) : plain;
      }
      case "icu_transform" -> IcuParts.transforming(settings);
      case "pattern_capture" -> CapturedTerms.of(settings);
      case "unique" ->
          settings.flag("only_on_same_position", false)
              ? ofLucene(Kind.LINEAR, "removeDuplicates")
              : UniqueTerms.PART;
      case "trim" -> ofLucene(Kind.ENDS, type);
      case "reverse" -> ofLucene(Kind.ENDS, "reverseString");
      case "pattern_replace" -> PatternParts.filter(settings);
      case "elision" -> {
        CharArraySet articles =
            settings.has("articles")
                ? new CharArraySet(
                    settings.texts("articles"), settings.flag("articles_case", false))
                : FrenchAnalyzer.DEFAULT_ARTICLES;
        yield Part.of(Kind.CHARS, in -> new ElisionFilter(in, articles));
      }
      case "apostrophe", "classic", "kstem", "remove_duplicates" ->
          ofLucene(Kind.LINEAR, type.replace("_", ""));
      case "porter_stem" -> Rescans.stemming(ShallowPorter.part());
      case "flatten_graph" -> ofLucene(Kind.STACKING, "flattenGraph");
      case "keyword_repeat" -> ofLucene(Kind.STACKING, "keywordRepeat");
      case "stop" -> {
        var _ = settings.choice("remove_trailing", "true");
        CharArraySet words =
            Languages.stopWords(
                settings,
                EnglishAnalyzer.ENGLISH_STOP_WORDS_SET,
                settings.flag("ignore_case", false));
        yield Part.of(Kind.LINEAR, in -> new StopFilter(in, words));
      }
      case "length" -> {
        int min = settings.number("min", 0, 0, Integer.MAX_VALUE);
        int max = settings.number("max", Integer.MAX_VALUE, min, Integer.MAX_VALUE);
        yield Part.of(Kind.LINEAR, in -> new LengthFilter(in, min, max));
      }
      case "stemmer" ->
          Rescans.stemming(
              Rescans.shifting(Languages.stemmer(settings, language(settings, "porter"))));
      case "snowball" ->
          Rescans.shifting(Languages.snowball(settings, language(settings, "english")));
      case "keyword_marker" -> {
        var words =
            new CharArraySet(
                settings.requiredTexts("keywords"), settings.flag("ignore_case", false));
        yield Part.of(Kind.LINEAR, in -> new SetKeywordMarkerFilter(in, words));
      }
      case "cjk_bigram" -> {
        boolean both = settings.flag("output_unigrams", false);
        int scripts =
            CJKBigramFilter.HAN
                | CJKBigramFilter.HIRAGANA
                | CJKBigramFilter.KATAKANA
                | CJKBigramFilter.HANGUL;
        yield Part.of(
            both ? Kind.STACKING : Kind.LINEAR, in -> new CJKBigramFilter(in, scripts, both));
      }
      case "ngram", "edge_ngram" -> grams(settings, type.equals("edge_ngram"));
      case "word_delimiter", "word_delimiter_graph" ->
          WordDelimiters.of(settings, type.endsWith("graph"));
      case "synonym", "synonym_graph" -> Synonyms.of(settings, before, type.endsWith("graph"));
      default -> throw settings.invalid("is no [filter] that is supported");
    };
  }

  static String language(PartSettings settings, String ifAbsent) {
    return settings.text("language", settings.text("name", ifAbsent)).toLowerCase(Locale.ROOT);
  }

  private static Part<TokenStream> grams(PartSettings settings, boolean edges) {
    int min = settings.number("min_gram", 1, 1, Tokenizers.MAX_GRAM);
    int max = settings.number("max_gram", 2, min, Tokenizers.MAX_GRAM);
    boolean whole = settings.flag("preserve_original", false);
    var _ = settings.choice("side", "front");
    return Part.of(
        Kind.STACKING,
        in ->
            edges
                ? new EdgeNGramTokenFilter(in, min, max, whole)
                : new GramFilter(in, min, max, whole));
  }
}
