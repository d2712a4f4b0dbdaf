package quillstone.analysis;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.io.Reader;
import java.util.IdentityHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Charges a {@link WorkBudget} in advance for text that a library's filter will read again and
 * again, since nothing can stop that filter once it has begun. Only new text is charged: what has
 * been acknowledged must always give the same terms.
 */
public final class Rescans {
  /** Twice what can be indexed as a term. */
  private static final int MAX_SHIFTED_CHARS = 64 << 10;

  private static final String DEEP_RUN = "y".repeat(1000);

  private static final int CHARS_SHIFTED_PER_STEP = 256;

  /** Every replica repeats a document's steps while other puts wait: 5 s and 3 s a MB at worst. */
  private static final long STEPS_PER_DOCUMENT = 500_000_000;

  private static final long STEPS_PER_BYTE = 300;

  private static final ScopedValue<Rescans> CHARGED = ScopedValue.newInstance();

  private final IdentityHashMap<TokenStream, Object> held = new IdentityHashMap<>(0);
  private long stepsLeft;

  private Rescans(long steps) {
    stepsLeft = steps;
  }

  /** Runs work on text that may still be refused. */
  public static <T> T charged(Supplier<T> work) {
    return ScopedValue.where(CHARGED, new Rescans(Long.MAX_VALUE)).call(work::get);
  }

  /** The same for a document of this size, all of whose values and fields share one limit. */
  public static void runCharged(long bytes, Runnable work) {
    ScopedValue.where(CHARGED, new Rescans(STEPS_PER_DOCUMENT + STEPS_PER_BYTE * bytes)).run(work);
  }

  /** That of the new text which this thread analyzes, if any. */
  static @Nullable Rescans current() {
    return CHARGED.isBound() ? CHARGED.get() : null;
  }

  /**
   * Keeps what a filter has paid for until the text ends, so that no collection changes a price.
   */
  void hold(TokenStream filter, Object results) {
    held.put(filter, results);
  }

  static void report(long steps) {
    if (CHARGED.isBound()) {
      Rescans own = CHARGED.get();
      own.stepsLeft -= steps;
      if (own.stepsLeft < 0) {
        throw new InvalidValueException(
            "the analyzers need too many steps for one document: simplify their patterns and filters, or split it");
      }
    }
  }

  /** The same filter, where it moves the rest of a term for each letter that it drops or adds. */
  static Part<TokenStream> shifting(Part<TokenStream> filter) {
    return new Part<>(
        filter.kind(),
        (in, budget) ->
            filter.wrap().apply(new LongTerms(in, term -> shift(term, budget)), budget));
  }

  /** The same filter, where it may be Porter's stemmer. A node of 0.6 overflows on a run of y's. */
  static Part<TokenStream> stemming(Part<TokenStream> filter) {
    return new Part<>(
        filter.kind(),
        (in, budget) -> filter.wrap().apply(new LongTerms(in, Rescans::refuseDeepRun), budget));
  }

  private static void refuseDeepRun(CharSequence term) {
    if (term.toString().contains(DEEP_RUN)) {
      throw new InvalidValueException(
          "its analyzer cannot stem a term with %d y's in a row: shorten the value"
              .formatted(DEEP_RUN.length()));
    }
  }

  private static void shift(CharSequence term, WorkBudget budget) {
    if (term.length() > MAX_SHIFTED_CHARS) {
      throw new InvalidValueException(
          "its analyzer can stem or normalize a term of at most %d characters: shorten the value, or use a tokenizer that splits it"
              .formatted(MAX_SHIFTED_CHARS));
    }
    budget.report((long) term.length() * term.length() / CHARS_SHIFTED_PER_STEP);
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
        Part.Kind.CHARS,
        (in, budget) ->
            filter.apply(new LongTerms(in, term -> sortMarks(term, normalizer, budget))));
  }

  /** ICU sorts each run of combining marks by insertion. */
  private static void sortMarks(CharSequence term, Normalizer2 normalizer, WorkBudget budget) {
    int run = 0;
    for (int i = 0; i < term.length(); ) {
      int each = Character.codePointAt(term, i);
      run = normalizer.hasBoundaryBefore(each) ? 0 : run + 1;
      budget.spend(run);
      i += Character.charCount(each);
    }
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

  /** Has each long term of new text paid for. */
  private static final class LongTerms extends TokenFilter {
    private static final int FREE_CHARS = 255;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final Consumer<CharSequence> charge;

    LongTerms(TokenStream input, Consumer<CharSequence> charge) {
      super(input);
      this.charge = charge;
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      if (term.length() > FREE_CHARS && CHARGED.isBound()) {
        charge.accept(term);
      }
      return true;
    }
  }
}
