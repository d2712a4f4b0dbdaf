package quillstone.model.schema;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.ChainAnalyzer;
import quillstone.analysis.FoldingAnalyzer;
import quillstone.model.schema.Mapping.Field;

/**
 * How a field spells the text of a query that is neither cut nor stemmed: a term, a prefix, a
 * pattern, a fuzzy word or the end of a range. Fields that spell alike have equal ones.
 *
 * @param ofPieces the analyzer of queries, of which only the filters of letters count
 * @param always a keyword's normalizer, or what folds a text
 */
public record TermSpelling(@Nullable Analyzer ofPieces, @Nullable Analyzer always) {
  /** That of a field which takes such text as it is. */
  public static final TermSpelling UNCHANGED = new TermSpelling(null, null);

  private static final Pattern SPECIAL = Pattern.compile("[*?\\\\]");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");
  private static final Pattern LITERAL = Pattern.compile("(?s)(?:[^*?\\\\]++|\\\\.?)++");

  /**
   * For {@code term}, {@code prefix} and their like. A keyword goes through its normalizer. A text
   * is only folded, since a folded field holds no "café".
   */
  public static TermSpelling exact(Field field) {
    if (field.type() != Mapping.Type.TEXT) {
      return field.analyzer() == null ? UNCHANGED : new TermSpelling(null, Analyzers.of(field));
    }
    return switch (Analyzers.of(field)) {
      case FoldingAnalyzer folding -> new TermSpelling(null, folding);
      case ChainAnalyzer chain -> new TermSpelling(null, chain.folding());
      default -> UNCHANGED;
    };
  }

  /** For the words of query strings and intervals, which also take a text's letter case. */
  public static TermSpelling typed(Field field) {
    if (field.type() != Mapping.Type.TEXT) {
      return exact(field);
    }
    Analyzer words = Analyzers.ofQueries(field);
    return new TermSpelling(
        words instanceof ChainAnalyzer chain ? chain.ofPieces() : words, exact(field).always);
  }

  /** The same for text from the middle of a term, which is neither trimmed nor reversed. */
  public TermSpelling inside() {
    return always instanceof ChainAnalyzer chain
        ? new TermSpelling(ofPieces, chain.ofInnerPieces())
        : this;
  }

  /** For text in which no sign is special. */
  public String term(String text) {
    return through(always, through(ofPieces, text));
  }

  /** The pattern of the terms that start with the text. */
  public String prefix(String text) {
    return escaped(term(text)) + "*";
  }

  /** For a pattern, which neither loses a wildcard nor gains one. */
  public String pattern(String pattern) {
    return LITERAL
        .matcher(pattern)
        .replaceAll(
            run ->
                Matcher.quoteReplacement(
                    escaped(term(ESCAPE.matcher(run.group()).replaceAll("$1")))));
  }

  private static String escaped(String text) {
    return SPECIAL.matcher(text).replaceAll("\\\\$0");
  }

  private static String through(@Nullable Analyzer analyzer, String text) {
    return switch (analyzer) {
      case null -> text;
      case ChainAnalyzer oneTerm -> {
        var tokens = Analyzers.tokens(oneTerm, text, 1);
        yield tokens.isEmpty() ? "" : tokens.getFirst().term();
      }
      default -> analyzer.normalize("", text).utf8ToString();
    };
  }
}
