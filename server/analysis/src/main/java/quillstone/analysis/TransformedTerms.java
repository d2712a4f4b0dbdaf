package quillstone.analysis;

import com.ibm.icu.text.Transliterator;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUTransformFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * The filter {@code icu_transform}. It pays for a term before it transforms that, and transforms a
 * short term only once in a document.
 */
final class TransformedTerms extends TokenFilter {
  private static final int STEPS_PER_CHAR = 200;

  /** ICU tries hundreds of rules on an ideograph, which takes about 50 µs. */
  private static final int STEPS_PER_IDEOGRAPH = 5_000;

  private static final int MAX_KEPT_CHARS = 16;
  private static final int MAX_KEPT_TERMS = 32 << 10;

  /** A repeat pays the same steps, so that a node which keeps no terms takes the same values. */
  private record Result(String text, long steps) {}

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final WorkBudget budget;
  private final TokenStream transform;
  private final CharTermAttribute inPlace;
  private Map<String, Result> kept = Map.of();

  /** Between values, so that an idle thread holds no memory. */
  private WeakReference<@Nullable Map<String, Result>> earlier = new WeakReference<>(null);

  /** The new text that has paid for those. Another must pay for its own. */
  private WeakReference<@Nullable Rescans> payer = new WeakReference<>(null);

  TransformedTerms(TokenStream input, Transliterator rules, WorkBudget budget) {
    super(input);
    this.budget = budget;
    var asItStands =
        new TokenStream() {
          @Override
          public boolean incrementToken() {
            return true;
          }
        };
    transform = new ICUTransformFilter(asItStands, rules);
    inPlace = transform.addAttribute(CharTermAttribute.class);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    // Each replacement moves the rest of the term.
    budget.spend((long) term.length() * (STEPS_PER_CHAR + term.length() / 8));
    String text = term.toString();
    Result result = kept.get(text);
    if (result == null) {
      result = transformed(text);
      if (text.length() <= MAX_KEPT_CHARS && kept.size() < MAX_KEPT_TERMS) {
        kept.put(text, result);
      }
    } else {
      budget.spend(result.steps);
    }
    term.setEmpty().append(result.text);
    return true;
  }

  private Result transformed(String text) throws IOException {
    // ICU loads a script's rules at its first character, which may take half a second.
    AnalysisDeadline.reportSlowWork();
    budget.report(STEPS_PER_IDEOGRAPH * text.codePoints().filter(Character::isIdeographic).count());
    long before = budget.spent();
    inPlace.setEmpty().append(text);
    transform.incrementToken();
    return new Result(inPlace.toString(), budget.spent() - before);
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    Rescans now = Rescans.current();
    Map<String, Result> left = now == null || now.equals(payer.get()) ? earlier.get() : null;
    payer = new WeakReference<>(now);
    if (left == null || left.size() > MAX_KEPT_TERMS / 2) {
      left = new HashMap<>();
      earlier = new WeakReference<>(left);
    }
    kept = left;
    if (now != null) {
      now.hold(this, left);
    }
  }

  @Override
  public void close() throws IOException {
    super.close();
    kept = Map.of();
  }
}
