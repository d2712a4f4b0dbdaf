package quillstone.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Gives a word with an okina a second term at its position. People type an apostrophe for that
 * letter and its like, or leave it out as folding does, and one term cannot serve both: "we'll" is
 * not "well".
 *
 * <p>Many filters misplace terms that share a position. So folding only {@link #note}s the second
 * form in the term's type, which filters carry along, and this one comes last.
 */
final class OkinaForms extends TokenFilter {
  /** Also the half rings, prime, accents and saltillo that transliterations have inside a word. */
  private static final String MARKS = "\u02B9\u02BB\u02BE\u02BF\u02C8\u02CA\u02CB\uA78B\uA78C";

  private static final Pattern INNER_MARK =
      Pattern.compile(
          "(?<=[\\p{L}\\p{M}\u00AD&&[^@]])[@](?=[\\p{L}\u00AD&&[^@]])".replace("@", MARKS));

  /** Before and after the form that is noted. No type has it. */
  private static final char NOTE = '\0';

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final TypeAttribute type = addAttribute(TypeAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final UnaryOperator<String> laterFilters;
  private final boolean both;
  private String pending = "";

  /**
   * @param laterFilters what the filters behind folding make of a word, or empty if not one term
   * @param both false where there may be only one term, which then has the apostrophe
   */
  OkinaForms(TokenStream input, UnaryOperator<String> laterFilters, boolean both) {
    super(input);
    this.laterFilters = laterFilters;
    this.both = both;
  }

  /** The text with an apostrophe for each such letter inside a word. */
  static String withApostrophes(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (mayBeMark(text.charAt(i))) {
        return INNER_MARK.matcher(text).replaceAll("'");
      }
    }
    return text;
  }

  /** All the marks lie in two short ranges, which hold no letter of a common script. */
  private static boolean mayBeMark(char each) {
    return (char) (each - '\u02B9') <= '\u02CB' - '\u02B9' || (char) (each - '\uA78B') <= 1;
  }

  static void note(TypeAttribute type, String form) {
    type.setType(NOTE + form + NOTE + type.type());
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!pending.isEmpty()) {
      step.setPositionIncrement(0);
      return givePending();
    }
    if (!input.incrementToken()) {
      return false;
    }
    String noted = type.type();
    if (noted.charAt(0) != NOTE) {
      return true;
    }
    int end = noted.lastIndexOf(NOTE);
    type.setType(noted.substring(end + 1));
    String form = laterFilters.apply(noted.substring(1, end));
    pending = form.contentEquals(term) ? "" : form;
    return both || pending.isEmpty() || givePending();
  }

  private boolean givePending() {
    term.setEmpty().append(pending);
    pending = "";
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    pending = "";
  }
}
