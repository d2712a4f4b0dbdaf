package quillstone.api.search;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.http.ApiException;
import quillstone.model.search.Answer;

/**
 * A digest of the terms that a page chose where they reached {@code max_expansions}, or for a
 * {@code more_like_this}. Each page chooses afresh, and a new term pushes another out, whose
 * documents the walk would then skip.
 *
 * <p>Invariant: a whole page after the first has the digest of the one before it, or is refused.
 */
final class TermsCursor {
  private static final Pattern FORM = Pattern.compile("t1\\.[0-9a-f]{16}\\.");

  private TermsCursor() {}

  /** The cursor with which the text starts, or nothing. */
  static String atStartOf(String text) {
    Matcher matcher = FORM.matcher(text);
    return matcher.lookingAt() ? matcher.group() : "";
  }

  /** This page's cursor. */
  static String write(SearchRequest request, Answer.Found found) {
    return request.search().after() == null ? of(found) : request.sorting().termsCursor();
  }

  /** A partial page chose among fewer terms, and its client has agreed to miss hits. */
  static void requireSame(SearchRequest request, Answer.Found found) {
    if (request.search().after() == null
        || request.search().limit() == 0
        || found.coverage().partial()
        || of(found).equals(request.sorting().termsCursor())) {
      return;
    }
    throw ApiException.badRequest(
        "a [more_like_this], or a fuzzy word or open phrase that has reached [max_expansions], may"
            + " not stand for the same terms as on the page before, so hits could be skipped: raise"
            + " that option or narrow the word, and start at the first page."
            + " With [search_after], send a hit's [sort] whole");
  }

  private static String of(Answer.Found found) {
    return found.cutTerms() == 0 ? "" : "t1." + HexFormat.of().toHexDigits(found.cutTerms()) + ".";
  }
}
