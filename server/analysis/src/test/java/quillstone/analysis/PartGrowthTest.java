package quillstone.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.index.IndexWriter;
import org.junit.jupiter.api.Test;

/**
 * Runs every part that a mapping can name on hard values of one and ten times a size, and counts
 * its real steps. The names come from the classes that read them, so a new part is run too.
 */
class PartGrowthTest {
  private static final int CHARS = 8_000;

  /** Ten times the text may take twice what is linear, and a step for each character besides. */
  private static final int MAX_GROWTH = 20;

  /** Each is repeated. */
  private static final List<String> PIECES =
      List.of(
          "a",
          "a b ",
          "a-B1.c/",
          "aeßäaaoođ",
          "y",
          "ing",
          "l'",
          "İI\u0307",
          "qué ãõ ij ë",
          "\u0301\u0316",
          "<a <!-- <? &",
          "<script>",
          "ђљњяёάς",
          "حَكَمَ الْـهٔ\u200cە",
          "क़्\u200dन्अाে্যঁঃত্\u200d",
          "ｶﾞ𝟙𐐀",
          "法院判决",
          "ภาษาไทย",
          "ʻ’ﬃ한");

  /** What a part needs to be built, or to do the most. */
  private static final Map<String, List<String>> OPTIONS =
      Map.ofEntries(
          Map.entry("mapping", List.of("'mappings':['a=>bb','aaab=>c','y=>']")),
          Map.entry("pattern_replace", List.of("'pattern':'a+b|y','replacement':'$0'")),
          Map.entry("pattern_capture", List.of("'patterns':['(a)','(a+b)']")),
          Map.entry("keyword_marker", List.of("'keywords':['a']")),
          Map.entry("synonym", List.of("'synonyms':['a b a b c, d','a, e f']")),
          Map.entry("synonym_graph", List.of("'synonyms':['a b a b c, d','a, e f']")),
          Map.entry("path_hierarchy", List.of("'reverse':false", "'reverse':true")),
          Map.entry("asciifolding", List.of("'preserve_original':true")),
          Map.entry("cjk_bigram", List.of("'output_unigrams':true")),
          Map.entry("edge_ngram", List.of("'max_gram':20")),
          Map.entry("icu_transform", List.of("'id':'Cyrillic-Latin'", "'id':'NFD; [:Mn:] Remove'")),
          Map.entry("word_delimiter", List.of("'catenate_all':false", "'catenate_all':true")),
          Map.entry(
              "word_delimiter_graph",
              List.of(
                  "'catenate_all':false",
                  "'catenate_all':true,'catenate_words':true,'preserve_original':true")),
          Map.entry("lowercase", languages(Stream.of("greek", "irish", "turkish", ""))),
          Map.entry("stemmer", languages(stemmers())),
          Map.entry("snowball", languages(Stream.of("english"))));

  private static final Function<String, Consumer<String>> COUNTED = countedAnalyzers();

  /** Analyzes new text by a definition. It is loaded by the {@link StepCounter}. */
  public static final class Analyzers implements Function<String, Consumer<String>> {
    @Override
    public Consumer<String> apply(String definition) {
      Analyzer analyzer = AnalyzerSpec.build(definition);
      return text -> Rescans.runCharged(text.length(), () -> read(analyzer, text));
    }

    private static void read(Analyzer analyzer, String text) {
      try (TokenStream terms = analyzer.tokenStream("", text)) {
        var term = terms.addAttribute(CharTermAttribute.class);
        terms.reset();
        while (terms.incrementToken()) {
          if (term.length() > IndexWriter.MAX_TERM_LENGTH) {
            throw new InvalidValueException("a put ends at such a term");
          }
        }
        terms.end();
      } catch (InvalidValueException _) {
        // The work up to a refusal counts like any other.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void filtersOfOneLongTerm() {
    assertLinear(
        TokenFilters.class, "{'type':'custom','tokenizer':{'type':'keyword'},'filter':%s}", 100);
  }

  @Test
  void filtersOfManyTerms() {
    String stacked =
        "{'type':'custom','tokenizer':{'type':'standard'},'filter':[{'type':'keyword_repeat'},%s]}";
    assertLinear(
        definitions(TokenFilters.class, stacked).stream()
            .filter(it -> !it.contains("stemmer"))
            .toList(),
        List.of("a b ", "a-B1 ", "法院判决"));
  }

  @Test
  void filtersOfCharacters() {
    assertLinear(
        CharFilters.class, "{'type':'custom','tokenizer':{'type':'letter'},'char_filter':%s}", 5);
  }

  @Test
  void tokenizers() {
    assertLinear(Tokenizers.class, "{'type':'custom','tokenizer':%s}", 9);
  }

  @Test
  void wholeAnalyzers() {
    assertLinear(Languages.class, "%s", 34);
    assertLinear(AnalyzerSpec.class, "%s", 8);
  }

  private static void assertLinear(Class<?> reader, String frame, int atLeast) {
    List<String> definitions = definitions(reader, frame);
    assertThat(definitions).hasSizeGreaterThanOrEqualTo(atLeast);
    assertLinear(definitions, PIECES);
  }

  private static void assertLinear(List<String> definitions, List<String> pieces) {
    var faults = new ArrayList<String>();
    for (String definition : definitions) {
      Consumer<String> analyzer = COUNTED.apply(definition);
      for (String piece : pieces) {
        String text = piece.repeat(CHARS / piece.length());
        analyzer.accept(piece);
        long once = StepCounter.stepsOf(() -> analyzer.accept(text));
        long tenfold = StepCounter.stepsOf(() -> analyzer.accept(text.repeat(10)));
        if (tenfold > MAX_GROWTH * (once + CHARS)) {
          faults.add("%s on [%s]: %d steps, then %d".formatted(definition, piece, once, tenfold));
        }
      }
    }
    assertThat(faults).isEmpty();
  }

  /** Those that can be built, of a part for each text in the class. */
  private static List<String> definitions(Class<?> reader, String frame) {
    var definitions = new ArrayList<String>();
    for (String type : namesIn(reader)) {
      var own = new ArrayList<>(List.of("{'type':'%s'}".formatted(type)));
      OPTIONS
          .getOrDefault(type, List.of())
          .forEach(options -> own.add("{'type':'%s',%s}".formatted(type, options)));
      var refusals = new ArrayList<String>();
      for (String part : own) {
        String definition = frame.formatted(part).replace('\'', '"');
        try (var _ = AnalyzerSpec.build(definition)) {
          definitions.add(definition);
        } catch (InvalidValueException e) {
          refusals.add(e.getMessage());
        }
      }
      if (refusals.size() == own.size() && !frame.equals("%s")) {
        assertThat(refusals.getFirst()).as("%s needs OPTIONS", type).contains("that is supported");
      }
    }
    return definitions;
  }

  private static Stream<String> stemmers() {
    return Stream.concat(
            namesIn(Languages.class).stream(),
            Stream.of("lovins", "nepali", "serbian", "tamil", "yiddish"))
        .flatMap(name -> Stream.of(name, "light_" + name, "minimal_" + name));
  }

  private static List<String> languages(Stream<String> names) {
    return names.map("'language':'%s'"::formatted).toList();
  }

  private static Set<String> namesIn(Class<?> reader) {
    try (InputStream in = reader.getResourceAsStream(reader.getSimpleName() + ".class")) {
      var names = new TreeSet<String>();
      for (PoolEntry entry :
          ClassFile.of().parse(Objects.requireNonNull(in).readAllBytes()).constantPool()) {
        if (entry instanceof StringEntry text && text.stringValue().matches("[a-z_2]+")) {
          names.add(text.stringValue());
        }
      }
      return names;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("unchecked")
  private static Function<String, Consumer<String>> countedAnalyzers() {
    try {
      return (Function<String, Consumer<String>>)
          new StepCounter().loadClass(Analyzers.class.getName()).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the analyzers cannot be loaded", e);
    }
  }
}
