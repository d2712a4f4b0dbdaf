package quillstone.analysis;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.io.Reader;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Charges a {@link WorkBudget} in advance for text that a library's filter will read again and
 * again, since nothing can stop that filter once it has begun. Only new text is charged: what has
 * been acknowledged must always give the same terms.
 */
public final class Rescans {
  private static final ScopedValue<Boolean> CHARGED = ScopedValue.newInstance();

  private Rescans() {}

  /** Runs work on text that may still be refused. */
  public static <T> T charged(Supplier<T> work) {
    return ScopedValue.where(CHARGED, true).call(work::get);
  }

  /** The same for work with no result. */
  public static void runCharged(Runnable work) {
    ScopedValue.where(CHARGED, true).run(work);
  }

  /** The input for {@code html_strip}. */
  static Reader ofMarkup(Reader text, WorkBudget budget) {
    return CHARGED.isBound() ? new OpenMarkup(text, budget) : text;
  }

  /** The input for a filter of characters that runs this normalizer. */
  static Reader ofMarks(Reader text, Normalizer2 normalizer, WorkBudget budget) {
    return new CharFilter(text) {
      private int run;

      @Override
      public int read(char[] chars, int from, int length) throws IOException {
        int count = input.read(chars, from, length);
        for (int i = from; i < from + count; i++) {
          run =
              normalizer.hasBoundaryBefore(chars[i]) && !Character.isSurrogate(chars[i])
                  ? 0
                  : run + 1;
          budget.spend(run);
        }
        return count;
      }

      @Override
      protected int correct(int offset) {
        return offset;
      }
    };
  }

  /** A filter that runs this normalizer. */
  static Part<TokenStream> normalizing(Normalizer2 normalizer, UnaryOperator<TokenStream> filter) {
    return new Part<>(
        Part.Kind.CHARS, (in, budget) -> filter.apply(new MarkRuns(in, normalizer, budget)));
  }

  /** From each processing instruction and server-side include, the scanner looks for its end. */
  private static final class OpenMarkup extends CharFilter {
    private static final String INCLUDE = "<!--#";

    private final WorkBudget budget;
    private char previous;
    private int matchedOfInclude;
    private long instructions;
    private long includes;

    OpenMarkup(Reader input, WorkBudget budget) {
      super(input);
      this.budget = budget;
    }

    @Override
    public int read(char[] chars, int from, int length) throws IOException {
      int count = input.read(chars, from, length);
      for (int i = from; i < from + count; i++) {
        note(chars[i]);
        budget.spend(instructions + includes);
      }
      return count;
    }

    private void note(char each) {
      matchedOfInclude =
          each == INCLUDE.charAt(matchedOfInclude) ? matchedOfInclude + 1 : each == '<' ? 1 : 0;
      if (matchedOfInclude == INCLUDE.length()) {
        matchedOfInclude = 0;
        includes++;
      } else if (each == '?' && previous == '<') {
        instructions++;
      } else if (each == '>') {
        instructions = 0;
        includes = previous == '-' ? 0 : includes;
      }
      previous = each;
    }

    @Override
    protected int correct(int offset) {
      return offset;
    }
  }

  /** ICU sorts each run of combining marks by insertion. */
  private static final class MarkRuns extends TokenFilter {
    private static final int FREE_CHARS = 255;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final Normalizer2 normalizer;
    private final WorkBudget budget;

    MarkRuns(TokenStream input, Normalizer2 normalizer, WorkBudget budget) {
      super(input);
      this.normalizer = normalizer;
      this.budget = budget;
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      if (term.length() > FREE_CHARS && CHARGED.isBound()) {
        int run = 0;
        for (int i = 0; i < term.length(); ) {
          int each = Character.codePointAt(term, i);
          run = normalizer.hasBoundaryBefore(each) ? 0 : run + 1;
          budget.spend(run);
          i += Character.charCount(each);
        }
      }
      return true;
    }
  }
}
