package quillstone.analysis;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Replaceable;
import com.ibm.icu.text.ReplaceableString;
import com.ibm.icu.text.Transliterator;
import java.io.Reader;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;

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
    int direction = directionOf(settings);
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
            new TransformedTerms(
                in, bounded(Transliterator.getInstance(id, direction), budget), budget));
  }

  /** A transform such as {@code Any-Latin} loads each script's rules when it first meets that. */
  static void loadRules(PartSettings settings) {
    // One at a time, since a chain of them may multiply a text.
    for (Transliterator each :
        Transliterator.getInstance(settings.text("id", "Null"), directionOf(settings))
            .getElements()) {
      for (int script = 0;
          script <= UCharacter.getIntPropertyMaxValue(UProperty.SCRIPT);
          script++) {
        var _ = each.transliterate(UScript.getSampleString(script));
      }
    }
  }

  private static int directionOf(PartSettings settings) {
    return settings.choice("dir", "forward", "reverse").equals("forward")
        ? Transliterator.FORWARD
        : Transliterator.REVERSE;
  }

  /** Lucene speeds up a single transform only if it gets that itself. */
  private static Transliterator bounded(Transliterator transform, WorkBudget budget) {
    return transform.getElements().length == 1 ? transform : new Chain(transform, budget);
  }

  /** Several transforms. Each may multiply a term's length, so that is checked as it grows. */
  private static final class Chain extends Transliterator {
    private static final int CHARS_MOVED_PER_STEP = 64;

    private final Transliterator transforms;
    private final WorkBudget budget;

    Chain(Transliterator transforms, WorkBudget budget) {
      super(transforms.getID(), null);
      this.transforms = transforms;
      this.budget = budget;
    }

    @Override
    protected void handleTransliterate(Replaceable term, Position place, boolean incremental) {
      char[] chars = new char[term.length()];
      term.getChars(0, chars.length, chars, 0);
      var copy =
          new ReplaceableString(new String(chars)) {
            @Override
            public void replace(int start, int limit, String text) {
              charge(length());
              super.replace(start, limit, text);
            }

            @Override
            public void replace(int start, int limit, char[] text, int from, int count) {
              charge(length());
              super.replace(start, limit, text, from, count);
            }
          };
      transforms.filteredTransliterate(copy, place, incremental);
      term.replace(0, chars.length, copy.toString());
    }

    private void charge(int length) {
      budget.checkLength(length);
      budget.spend(1 + length / CHARS_MOVED_PER_STEP);
    }
  }
}
