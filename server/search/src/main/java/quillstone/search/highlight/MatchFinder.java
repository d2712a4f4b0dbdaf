package quillstone.search.highlight;

import static quillstone.search.highlight.FieldText.BETWEEN_VALUES;
import static quillstone.search.highlight.FieldText.isPlain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.SnippetCutter.Span;

/**
 * Finds the matches in one text. No term spans a space, so each <em>stretch</em> between spaces can
 * be analyzed alone. Only those in which an {@link Opening} fits are analyzed, with as many after
 * them as a phrase may reach. In a folded field, so are those with a char that could hide one. A
 * custom analyzer may join anything, so there a stretch is a whole value.
 */
final class MatchFinder {
  /** For each char of a stretch, its string and the chars that this is made from. */
  private static final int STRETCH_BYTES = 4;

  private final SearchAccount account;
  private final FieldText text;
  private final int limit;
  private final Mapping.Field field;
  private final Matches matches;

  /** Empty if every stretch must be analyzed. */
  private final List<Opening> openings;

  /** Where each was last found. */
  private final int[] found;

  /** Where such a char was last found. */
  private int irregular;

  private int nextPosition;

  private MatchFinder(
      SoughtTerms sought, FieldText text, int limit, int enough, SearchAccount account) {
    this.account = account;
    this.text = text;
    this.limit = limit;
    field = sought.field();
    matches = new Matches(sought, enough, account);
    openings = sought.openings();
    found = new int[openings.size()];
    Arrays.fill(found, -1);
    irregular = field.analysis() == Mapping.Analysis.FOLDED ? -1 : limit;
  }

  /**
   * Searches a part of the text, whose ends count as spaces.
   *
   * @param enough a clause that has matched so often need not be looked for any more
   */
  static Matches find(
      SoughtTerms sought, FieldText text, Span part, int enough, SearchAccount account) {
    var finder = new MatchFinder(sought, text, part.end(), enough, account);
    for (int at = finder.skip(part.start()); at < part.end(); ) {
      int next = finder.analyzeStretch(at);
      account.poll(next - at + finder.found.length);
      at = finder.skip(next);
    }
    return finder.matches;
  }

  static boolean endsStretch(int each) {
    return each == ' ' || each == '\n' || each == BETWEEN_VALUES;
  }

  /** The start of the next stretch that must be analyzed. */
  private int skip(int from) {
    if (matches.awaits(nextPosition)) {
      return from;
    }
    if (matches.haveEnough()) {
      return limit;
    }
    if (irregular < from) {
      irregular = text.nextIrregular(from, limit);
    }
    int next = openings.isEmpty() ? from : irregular;
    for (int i = 0; i < found.length; i++) {
      Opening opening = openings.get(i);
      if (found[i] < next && !matches.hasEnough(opening.clause)) {
        if (found[i] < from) {
          found[i] = opening.find(text, from, limit);
          account.poll((found[i] - from) / Long.BYTES);
        }
        next = Math.min(next, found[i]);
      }
    }
    while (from < next && next < limit && !endsStretch(text.bytes()[next - 1])) {
      next--;
    }
    return next;
  }

  /** Returns the start of the next stretch. */
  private int analyzeStretch(int start) {
    int end = start;
    if (field.type() == Mapping.Type.KEYWORD) {
      end = Math.min(text.valueEnd(start), limit);
      matches.add(
          Analyzers.exactForm(field, text.substring(start, end)), start, end, nextPosition++);
    } else {
      end =
          field.analysis() == Mapping.Analysis.CUSTOM ? Math.min(text.valueEnd(start), limit) : end;
      while (end < limit && !endsStretch(text.bytes()[end])) {
        end++;
      }
      if (!field.analysis().keepsPlainWords() || !addIfOnePlainWord(start, end)) {
        account.charge((long) STRETCH_BYTES * (end - start));
        analyzeWithLucene(start, end);
        account.refund((long) STRETCH_BYTES * (end - start));
      }
    }
    if (end < limit && text.isBetweenValues(end)) {
      nextPosition += Analyzers.POSITION_GAP;
    }
    return end + 1;
  }

  private boolean addIfOnePlainWord(int from, int to) {
    int start = afterPunctuation(from, to);
    int end = start;
    while (end < to && isPlain(text.bytes()[end])) {
      end++;
    }
    if (afterPunctuation(end, to) < to || end - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
      return false;
    }
    if (start < end) {
      matches.add(text.substring(start, end).toLowerCase(Locale.ROOT), start, end, nextPosition++);
    }
    return true;
  }

  private int afterPunctuation(int from, int to) {
    int at = from;
    while (at < to
        && text.charAt(at) < 0x80
        && text.charAt(at) != '_'
        && !isPlain(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private void analyzeWithLucene(int start, int end) {
    try (TokenStream stream = Analyzers.of(field).tokenStream("", text.substring(start, end))) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        nextPosition += step.getPositionIncrement();
        matches.add(
            term.toString(),
            Math.min(start + offsets.startOffset(), end),
            Math.min(start + offsets.endOffset(), end),
            nextPosition - 1);
      }
      stream.end();
      nextPosition += step.getPositionIncrement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
