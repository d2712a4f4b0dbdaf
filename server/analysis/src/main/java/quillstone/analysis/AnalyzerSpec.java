package quillstone.analysis;

import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.tr.TurkishLowerCaseFilter;

/**
 * An analyzer or a normalizer, complete in itself.
 *
 * @param name what its mapping calls it
 * @param definition OpenSearch's JSON, with the definition of each part in place of its name
 */
public record AnalyzerSpec(String name, String definition) {
  /** The type that sets a normalizer's definition apart. */
  public static final String NORMALIZER = "normalizer";

  /** A definition of up to this length is built in some milliseconds. */
  private static final int QUICK_CHARS = 2_048;

  /** The shared analyzer. Throws {@link InvalidValueException} for a bad definition. */
  public Analyzer analyzer() {
    return BuiltAnalyzers.SHARED.of(this);
  }

  /** Whether {@link #analyzer} would first have to build a long definition. */
  public boolean isSlowToBuild() {
    return !isShort() && !BuiltAnalyzers.SHARED.has(this);
  }

  /** Bounds the heap of the analyzers that this process has built, and that no mapping uses. */
  public static void keepSpareWithin(long bytes) {
    BuiltAnalyzers.SHARED.keepSpareWithin(bytes);
  }

  /** Does ahead of time what would make its first use slow. Throws as {@link #analyzer} does. */
  public void prepare() {
    if (isSlowToBuild()) {
      var _ = analyzer();
    }
    if (definition.contains("icu_transform")) {
      PartSettings.parse(definition).parts("filter").stream()
          .filter(it -> it.isAnyOf("icu_transform"))
          .forEach(IcuParts::loadRules);
    }
  }

  public boolean isShort() {
    return definition.length() <= QUICK_CHARS;
  }

  /** Whether a node of release 5c2822c0 may make other terms by it. See {@link Revision}. */
  public boolean isRevised() {
    return Revision.isMarked(definition);
  }

  /** Whether it has a part that release 622e13dd lacks. */
  public boolean hasLaterParts() {
    var settings = PartSettings.parse(definition);
    return (settings.has("tokenizer")
            && settings.part("tokenizer").isAnyOf("icu_tokenizer", "path_hierarchy"))
        || settings.parts("char_filter").stream().anyMatch(it -> it.isAnyOf("icu_normalizer"))
        || settings.parts("filter").stream()
            .anyMatch(it -> it.isAnyOf("icu_transform", "pattern_capture", "unique"));
  }

  /** Whether it may put several terms at one position, other than {@link OkinaForms}. */
  public boolean stacks() {
    return analyzer() instanceof ChainAnalyzer chain && chain.stacks();
  }

  /** A new analyzer, which its caller closes. */
  public static Analyzer build(String definition) {
    var settings = PartSettings.parse(definition);
    Analyzer built = build(settings);
    return settings.isThird() && built instanceof ChainAnalyzer chain ? chain.asThird() : built;
  }

  private static Analyzer build(PartSettings settings) {
    return settings.read(
        type ->
            switch (type) {
              case "custom" -> ChainAnalyzer.of(settings, settings.part("tokenizer"));
              case NORMALIZER ->
                  ChainAnalyzer.of(settings, PartSettings.named("keyword")).asNormalizer();
              case "folded" -> new FoldingAnalyzer(settings.isThird());
              case "keyword", "whitespace" -> plain(type, settings);
              case "simple" -> plain("letter", settings, lowercase(true));
              case "stop" ->
                  plain(
                      "letter",
                      settings,
                      lowercase(true),
                      stop(settings, EnglishAnalyzer.ENGLISH_STOP_WORDS_SET));
              case "standard" ->
                  plain(type, settings, lowercase(true), stop(settings, CharArraySet.EMPTY_SET));
              case "pattern" ->
                  plain(
                      type,
                      settings,
                      lowercase(settings.flag("lowercase", true)),
                      stop(settings, CharArraySet.EMPTY_SET));
              case "snowball" -> snowball(settings);
              default -> Languages.analyzer(type, settings);
            });
  }

  private static Analyzer snowball(PartSettings settings) {
    String language = TokenFilters.language(settings, "english");
    boolean english = language.equals("english") || language.equals("porter");
    CharArraySet stopWords =
        switch (language) {
          case "english" -> EnglishAnalyzer.ENGLISH_STOP_WORDS_SET;
          case "dutch" -> DutchAnalyzer.getDefaultStopSet();
          case "french" -> FrenchAnalyzer.getDefaultStopSet();
          case "german" -> GermanAnalyzer.getDefaultStopSet();
          default -> CharArraySet.EMPTY_SET;
        };
    return plain(
        "standard",
        settings,
        Part.of(Part.Kind.LINEAR, in -> english ? new EnglishPossessiveFilter(in) : in),
        language.equals("turkish")
            ? Part.of(Part.Kind.CHARS, TurkishLowerCaseFilter::new)
            : lowercase(true),
        stop(settings, stopWords),
        Languages.snowball(settings, language));
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only read.
  private static Analyzer plain(
      String tokenizer, PartSettings settings, Part<TokenStream>... filters) {
    return new ChainAnalyzer(List.of(), Tokenizers.of(tokenizer, settings), List.of(filters));
  }

  private static Part<TokenStream> lowercase(boolean wanted) {
    return Part.of(Part.Kind.CHARS, in -> wanted ? new LowerCaseFilter(in) : in);
  }

  private static Part<TokenStream> stop(PartSettings settings, CharArraySet ifAbsent) {
    CharArraySet words = Languages.stopWords(settings, ifAbsent, false);
    return Part.of(Part.Kind.LINEAR, in -> new StopFilter(in, words));
  }
}
