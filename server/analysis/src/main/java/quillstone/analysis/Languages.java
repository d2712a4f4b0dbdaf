package quillstone.analysis;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** Lucene's analyzers, stop words and stemmers for each language, by OpenSearch's names. */
final class Languages {
  private Languages() {}

  /** Its stop words, and its analyzer given those and the words that are not to be stemmed. */
  private record Language(
      CharArraySet stopWords,
      BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer,
      boolean excludes) {}

  static Analyzer analyzer(String name, PartSettings settings) {
    Language language = find(name);
    if (language == null) {
      throw settings.invalid("is no analyzer that is defined or built in");
    }
    List<String> unstemmed = language.excludes ? settings.texts("stem_exclusion") : List.of();
    return language.analyzer.apply(
        stopWords(settings, language.stopWords, false), new CharArraySet(unstemmed, false));
  }

  /** Reads {@code stopwords}, where a name such as {@code _french_} stands for that language's. */
  static CharArraySet stopWords(PartSettings settings, CharArraySet ifAbsent, boolean ignoreCase) {
    var words = new CharArraySet(0, ignoreCase);
    if (!settings.has("stopwords")) {
      words.addAll(ifAbsent);
    }
    for (String word : settings.texts("stopwords")) {
      Language language = word.matches("_[a-z]+_") ? find(word.replace("_", "")) : null;
      if (language != null) {
        words.addAll(language.stopWords);
      } else if (!word.equals("_none_")) {
        words.add(word);
      }
    }
    return words;
  }

  static Part<TokenStream> stemmer(PartSettings settings, String language) {
    if (language.equals("english") || language.equals("porter")) {
      return ShallowPorter.part();
    }
    String filter =
        switch (language) {
          case "light_english", "kstem" -> "kStem";
          case "possessive_english" -> "englishPossessive";
          case "portuguese_rslp" -> "portugueseStem";
          case "arabic",
              "bengali",
              "brazilian",
              "bulgarian",
              "czech",
              "galician",
              "greek",
              "hindi",
              "indonesian",
              "latvian",
              "persian",
              "sorani" ->
              language + "Stem";
          default -> language.replaceFirst("^(light|minimal)_([a-z]+)$", "$2$1Stem");
        };
    return !filter.equals(language) && isFilter(filter)
        ? TokenFilters.ofLucene(Part.Kind.LINEAR, filter)
        : snowball(settings, language.equals("porter2") ? "english" : language);
  }

  private static boolean isFilter(String name) {
    return TokenFilterFactory.availableTokenFilters().stream().anyMatch(name::equalsIgnoreCase);
  }

  static Part<TokenStream> snowball(PartSettings settings, String language) {
    String name =
        language.matches("[a-z]+")
            ? language.substring(0, 1).toUpperCase(Locale.ROOT) + language.substring(1)
            : "";
    try (var _ = new SnowballFilter(new KeywordTokenizer(), name)) {
      return Part.of(Part.Kind.LINEAR, in -> new SnowballFilter(in, name));
    } catch (IllegalArgumentException | IOException _) {
      throw settings.invalid("does not support the language [" + language + "]");
    }
  }

  private static @Nullable Language find(String name) {
    return switch (name) {
      case "arabic" -> full(ArabicAnalyzer.getDefaultStopSet(), ArabicAnalyzer::new);
      case "armenian" -> full(ArmenianAnalyzer.getDefaultStopSet(), ArmenianAnalyzer::new);
      case "basque" -> full(BasqueAnalyzer.getDefaultStopSet(), BasqueAnalyzer::new);
      case "bengali" -> full(BengaliAnalyzer.getDefaultStopSet(), BengaliAnalyzer::new);
      case "brazilian" -> full(BrazilianAnalyzer.getDefaultStopSet(), BrazilianAnalyzer::new);
      case "bulgarian" -> full(BulgarianAnalyzer.getDefaultStopSet(), BulgarianAnalyzer::new);
      case "catalan" -> full(CatalanAnalyzer.getDefaultStopSet(), CatalanAnalyzer::new);
      case "cjk" -> stopOnly(CJKAnalyzer.getDefaultStopSet(), CJKAnalyzer::new);
      case "czech" -> full(CzechAnalyzer.getDefaultStopSet(), CzechAnalyzer::new);
      case "danish" -> full(DanishAnalyzer.getDefaultStopSet(), DanishAnalyzer::new);
      case "dutch" -> full(DutchAnalyzer.getDefaultStopSet(), DutchAnalyzer::new);
      case "english" -> full(EnglishAnalyzer.getDefaultStopSet(), EnglishAnalyzer::new);
      case "estonian" -> full(EstonianAnalyzer.getDefaultStopSet(), EstonianAnalyzer::new);
      case "finnish" -> full(FinnishAnalyzer.getDefaultStopSet(), FinnishAnalyzer::new);
      case "french" -> full(FrenchAnalyzer.getDefaultStopSet(), FrenchAnalyzer::new);
      case "galician" -> full(GalicianAnalyzer.getDefaultStopSet(), GalicianAnalyzer::new);
      case "german" -> full(GermanAnalyzer.getDefaultStopSet(), GermanAnalyzer::new);
      case "greek" -> stopOnly(GreekAnalyzer.getDefaultStopSet(), GreekAnalyzer::new);
      case "hindi" -> full(HindiAnalyzer.getDefaultStopSet(), HindiAnalyzer::new);
      case "hungarian" -> full(HungarianAnalyzer.getDefaultStopSet(), HungarianAnalyzer::new);
      case "indonesian" -> full(IndonesianAnalyzer.getDefaultStopSet(), IndonesianAnalyzer::new);
      case "irish" -> full(IrishAnalyzer.getDefaultStopSet(), IrishAnalyzer::new);
      case "italian" -> full(ItalianAnalyzer.getDefaultStopSet(), ItalianAnalyzer::new);
      case "latvian" -> full(LatvianAnalyzer.getDefaultStopSet(), LatvianAnalyzer::new);
      case "lithuanian" -> full(LithuanianAnalyzer.getDefaultStopSet(), LithuanianAnalyzer::new);
      case "norwegian" -> full(NorwegianAnalyzer.getDefaultStopSet(), NorwegianAnalyzer::new);
      case "persian" -> stopOnly(PersianAnalyzer.getDefaultStopSet(), PersianAnalyzer::new);
      case "portuguese" -> full(PortugueseAnalyzer.getDefaultStopSet(), PortugueseAnalyzer::new);
      case "romanian" -> full(RomanianAnalyzer.getDefaultStopSet(), RomanianAnalyzer::new);
      case "russian" -> full(RussianAnalyzer.getDefaultStopSet(), RussianAnalyzer::new);
      case "sorani" -> full(SoraniAnalyzer.getDefaultStopSet(), SoraniAnalyzer::new);
      case "spanish" -> full(SpanishAnalyzer.getDefaultStopSet(), SpanishAnalyzer::new);
      case "swedish" -> full(SwedishAnalyzer.getDefaultStopSet(), SwedishAnalyzer::new);
      case "thai" -> stopOnly(ThaiAnalyzer.getDefaultStopSet(), ThaiAnalyzer::new);
      case "turkish" -> full(TurkishAnalyzer.getDefaultStopSet(), TurkishAnalyzer::new);
      default -> null;
    };
  }

  private static Language full(
      CharArraySet stop, BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer) {
    return new Language(stop, analyzer, true);
  }

  private static Language stopOnly(CharArraySet stop, Function<CharArraySet, Analyzer> analyzer) {
    return new Language(stop, (words, _) -> analyzer.apply(words), false);
  }
}
