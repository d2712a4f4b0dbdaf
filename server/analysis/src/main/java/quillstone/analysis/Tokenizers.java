package quillstone.analysis;

import com.ibm.icu.text.UnicodeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.path.PathHierarchyTokenizer;
import org.apache.lucene.analysis.path.ReversePathHierarchyTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/** The tokenizers, by OpenSearch's names. */
final class Tokenizers {
  /** A gram is at most so long. */
  static final int MAX_GRAM = 256;

  private Tokenizers() {}

  static Function<WorkBudget, Tokenizer> of(String type, PartSettings settings) {
    return switch (type) {
      case "standard" -> {
        int longest = longest(settings);
        yield _ -> {
          var tokenizer = new StandardTokenizer();
          tokenizer.setMaxTokenLength(longest);
          return tokenizer;
        };
      }
      case "whitespace" -> {
        int longest = longest(settings);
        yield _ -> new WhitespaceTokenizer(longest);
      }
      case "keyword" -> {
        var _ = settings.has("buffer_size");
        yield _ -> new KeywordTokenizer();
      }
      case "letter" -> _ -> new LetterTokenizer();
      case "icu_tokenizer" -> _ -> new ICUTokenizer();
      case "path_hierarchy" -> paths(settings);
      case "pattern" -> PatternParts.tokenizer(settings);
      case "ngram", "edge_ngram" -> grams(settings, type.equals("edge_ngram"));
      default -> throw settings.invalid("is no [tokenizer] that is supported");
    };
  }

  private static Function<WorkBudget, Tokenizer> paths(PartSettings settings) {
    var _ = settings.has("buffer_size");
    String delimiter = settings.text("delimiter", "/");
    String replacement = settings.text("replacement", delimiter);
    if (delimiter.length() != 1 || replacement.length() != 1) {
      throw settings.invalid("takes one character as [delimiter], and one as [replacement]");
    }
    int skip = settings.number("skip", 0, 0, Integer.MAX_VALUE);
    return settings.flag("reverse", false)
        ? _ -> new ReversePathHierarchyTokenizer(delimiter.charAt(0), replacement.charAt(0), skip)
        : _ -> new PathHierarchyTokenizer(delimiter.charAt(0), replacement.charAt(0), skip);
  }

  private static int longest(PartSettings settings) {
    return settings.number("max_token_length", 255, 2, 8_191);
  }

  private static Function<WorkBudget, Tokenizer> grams(PartSettings settings, boolean edges) {
    int min = settings.number("min_gram", 1, 1, MAX_GRAM);
    int max = settings.number("max_gram", 2, min, MAX_GRAM);
    IntPredicate inWord =
        settings.texts("token_chars").stream()
            .map(name -> charsOf(name, settings))
            .reduce(IntPredicate::or)
            .orElse(_ -> true);
    return _ ->
        edges
            ? new EdgeNGramTokenizer(min, max) {
              @Override
              protected boolean isTokenChar(int each) {
                return inWord.test(each);
              }
            }
            : new NGramTokenizer(min, max) {
              @Override
              protected boolean isTokenChar(int each) {
                return inWord.test(each);
              }
            };
  }

  private static IntPredicate charsOf(String name, PartSettings settings) {
    return switch (name) {
      case "letter" -> Character::isLetter;
      case "digit" -> Character::isDigit;
      case "whitespace" -> Character::isWhitespace;
      case "punctuation" -> new UnicodeSet("[:P:]").freeze()::contains;
      case "symbol" -> new UnicodeSet("[:S:]").freeze()::contains;
      case "custom" ->
          new UnicodeSet().addAll(settings.required("custom_token_chars")).freeze()::contains;
      default -> throw settings.invalid("does not know the [token_chars] [" + name + "]");
    };
  }
}
