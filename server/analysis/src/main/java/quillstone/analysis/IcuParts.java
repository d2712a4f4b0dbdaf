package quillstone.analysis;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.icu.ICUTransformFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** The filters that take their rules from ICU. */
final class IcuParts {
  private static final int MAX_TRANSFORMS = 8;
  private static final int MAX_ID_CHARS = 256;

  private IcuParts() {}

  static Part<Reader> normalizing(PartSettings settings) {
    String name = settings.choice("name", "nfkc_cf", "nfkc", "nfc");
    boolean composes = settings.choice("mode", "compose", "decompose").equals("compose");
    Normalizer2 normalizer =
        Normalizer2.getInstance(
            null, name, composes ? Normalizer2.Mode.COMPOSE : Normalizer2.Mode.DECOMPOSE);
    // Its offsets depend on where its buffer ends.
    return new Part<Reader>(
            Part.Kind.CHARS,
            (in, budget) ->
                new ICUNormalizer2CharFilter(Rescans.ofMarks(in, normalizer, budget), normalizer))
        .spanningWords(true);
  }

  static Part<TokenStream> transforming(PartSettings settings) {
    String id = settings.text("id", "Null");
    int direction =
        settings.choice("dir", "forward", "reverse").equals("forward")
            ? Transliterator.FORWARD
            : Transliterator.REVERSE;
    if (id.length() > MAX_ID_CHARS || id.chars().filter(it -> it == ';').count() > MAX_TRANSFORMS) {
      throw settings.invalid("has an [id] that is too long");
    }
    try {
      var _ = Transliterator.getInstance(id, direction);
    } catch (IllegalArgumentException _) {
      throw settings.invalid("does not know the [id] [" + id + "]");
    }
    return new Part<>(
        Part.Kind.CHARS,
        (in, budget) ->
            new ICUTransformFilter(
                new Charged(in, budget), Transliterator.getInstance(id, direction)));
  }

  /**
   * Nothing can stop a transform once it has a term, and each replacement moves the rest of that.
   */
  private static final class Charged extends TokenFilter {
    private static final int STEPS_PER_CHAR = 200;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final WorkBudget budget;

    Charged(TokenStream input, WorkBudget budget) {
      super(input);
      this.budget = budget;
    }

    @Override
    public boolean incrementToken() throws IOException {
      boolean more = input.incrementToken();
      budget.spend(more ? (long) term.length() * (STEPS_PER_CHAR + term.length() / 8) : 0);
      return more;
    }
  }
}
