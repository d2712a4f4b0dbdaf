package quillstone.analysis;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * The analyzer {@code folded}, which gives a word one term however it was typed or typeset. It
 * splits as the standard analyzer does, and ICU then folds case, accents, ligatures, widths and
 * invisible marks.
 *
 * <p>Folding comes too late for a sign at which the tokenizer has already split a word. So those
 * are first respelled, char for char, which keeps every offset.
 *
 * <p>This is part of the stored format: a change needs a new reading, such as the {@link
 * ThirdReading}.
 */
public final class FoldingAnalyzer extends Analyzer {
  public static final char SOFT_HYPHEN = '\u00AD';

  /** The one char of ASCII that is respelled. Old reports print "M`Culloch". */
  public static final char GRAVE = '`';

  /** What {@link #foldAlone} gives for a char that has no one char as its folded form. */
  public static final int IRREGULAR = -1;

  private static final char ASCII_END = 0x80;
  private static final char ZERO_WIDTH_SPACE = '\u200B';
  private static final char NARROW_SPACE = '\u202F';

  /** No term has these signs, which ICU would drop from a pattern, or turn into wildcards. */
  private static final Normalizer2 OF_PATTERNS =
      new FilteredNormalizer2(
          ICUFoldingFilter.NORMALIZER,
          new UnicodeSet()
              .addAll("^\u2047\u2048\u2049\u204E\uFE16\uFE56\uFE61\uFE68\uFF0A\uFF1F\uFF3C")
              .complement()
              .freeze());

  private final boolean third;

  public FoldingAnalyzer(boolean third) {
    this.third = third;
  }

  /** Whether the char may stand between a soft hyphen and the rest of its word. */
  public static boolean isBlank(char each) {
    return BrokenLines.isBlank(each);
  }

  /** What a char is folded to wherever it stands, or {@link #IRREGULAR}. */
  public static int foldAlone(char each) {
    String folded = ICUFoldingFilter.NORMALIZER.normalize(String.valueOf(respelled(each)));
    boolean regular =
        folded.length() == 1
            && !Character.isSurrogate(each)
            && ICUFoldingFilter.NORMALIZER.hasBoundaryBefore(each);
    return regular ? folded.charAt(0) : IRREGULAR;
  }

  /** The text with plain apostrophes, and with none of the invisible signs that a word may have. */
  public static String withWholeWords(String text) {
    var whole = new StringBuilder();
    text.chars()
        .filter(each -> Character.getType(each) != Character.FORMAT)
        .forEach(each -> whole.append(respelled((char) each)));
    return whole.toString();
  }

  @Override
  protected Reader initReader(String field, Reader text) {
    return respelling(text, third);
  }

  @Override
  protected Reader initReaderForNormalization(String field, Reader text) {
    try {
      String whole = respelling(text, third).readAllAsString();
      return Reader.of(third ? OkinaForms.withApostrophes(whole) : whole);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected TokenStreamComponents createComponents(String field) {
    var words = new StandardTokenizer();
    var folded = new FoldedWords(words, third);
    return new TokenStreamComponents(
        words, third ? new OkinaForms(folded, form -> form, /* both= */ true) : folded);
  }

  @Override
  protected TokenStream normalize(String field, TokenStream text) {
    return new ICUFoldingFilter(text, OF_PATTERNS);
  }

  static Reader respelling(Reader text, boolean third) {
    return new Respelling(text, third ? new BrokenLines(text) : null);
  }

  private static char respelled(char each) {
    return switch (each) {
      // What stands in for an apostrophe, and would split the word or be dropped.
      case GRAVE, '´', 'ʼ', 'ʽ', '՚', '᾽', '᾿', '‛', '′', '‵', '｀' -> '\'';
      // The tokenizer takes this space for part of a word, after "§" or before a French "!".
      case NARROW_SPACE -> ' ';
      default -> each;
    };
  }

  private static final class Respelling extends CharFilter {
    /** Null in the earlier reading, which joins only a bare end of a line. */
    private final @Nullable BrokenLines lines;

    private char previous;
    private boolean hyphenated;

    Respelling(Reader input, @Nullable BrokenLines lines) {
      super(input);
      this.lines = lines;
    }

    @Override
    public int read(char[] chars, int from, int length) throws IOException {
      int count = lines == null ? input.read(chars, from, length) : lines.read(chars, from, length);
      for (int i = from; i < from + count; i++) {
        char each = chars[i];
        if (each >= ASCII_END || each == GRAVE || hyphenated) {
          if (each == SOFT_HYPHEN && lines != null) {
            lines.closeGap(chars, i + 1, from + count);
          }
          chars[i] = isInsideWord(each) ? SOFT_HYPHEN : respelled(each);
          hyphenated = each == SOFT_HYPHEN || (each == '\r' && previous == SOFT_HYPHEN);
        }
        previous = each;
      }
      return count;
    }

    /**
     * A line that ends in a soft hyphen goes on with the same word. A zero-width space parts words
     * only in scripts that have no other space, such as Thai.
     */
    private boolean isInsideWord(char each) {
      return switch (each) {
        case '\r' -> lines == null && previous == SOFT_HYPHEN;
        case '\n' -> lines == null && hyphenated;
        case ZERO_WIDTH_SPACE ->
            UCharacter.getIntPropertyValue(previous, UProperty.LINE_BREAK)
                != UCharacter.LineBreak.COMPLEX_CONTEXT;
        default -> false;
      };
    }

    @Override
    protected int correct(int offset) {
      return offset;
    }
  }

  /** Asks ICU only beyond ASCII. A word of nothing but marks is dropped, and takes no position. */
  static final class FoldedWords extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final boolean third;

    FoldedWords(TokenStream input, boolean third) {
      super(input);
      this.third = third;
    }

    @Override
    public boolean incrementToken() throws IOException {
      while (input.incrementToken()) {
        if (third && term.isEmpty()) {
          return true;
        }
        if (!lowerIfAscii()) {
          fold(term.toString());
        }
        if (!term.isEmpty()) {
          return true;
        }
      }
      return false;
    }

    private void fold(String word) {
      term.setEmpty().append(ICUFoldingFilter.NORMALIZER.normalize(word));
      String other = third ? OkinaForms.withApostrophes(word) : word;
      if (!other.equals(word)) {
        OkinaForms.note(type, ICUFoldingFilter.NORMALIZER.normalize(other));
      }
    }

    private boolean lowerIfAscii() {
      char[] chars = term.buffer();
      for (int i = 0; i < term.length(); i++) {
        if (chars[i] >= ASCII_END) {
          return false;
        }
        chars[i] = Character.toLowerCase(chars[i]);
      }
      return true;
    }
  }
}
