package quillstone.search.highlight;

import static quillstone.search.highlight.FieldText.BETWEEN_VALUES;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.SnippetCutter.Span;

/**
 * Finds the matches in one text. No term spans a space, so each <em>stretch</em> between spaces can
 * be analyzed alone. Only those in which an {@link Opening} fits are analyzed, with as many after
 * them as a phrase may reach. In a folded field, so are those with a char that could hide one. A
 * custom analyzer has a {@link WordSkimmer} in place of openings, unless it may join words: then a
 * stretch is a whole value.
 */
final class MatchFinder {
  /** Hears of the terms that are analyzed, in order, and says which more it needs. */
  interface Goal {
    void add(String term, int start, int end, int position);

    /** Whether the rest of the text is of no use. */
    boolean haveEnough();

    /** Whether this clause need not be looked for any more. */
    boolean hasEnough(int clause);

    /** Up to this position it needs every term. */
    long awaitsUpTo();

    /** Up to this one, it needs the true positions of the terms that it seeks. */
    long countsUpTo();
  }

  private final SearchAccount account;
  private final FieldText text;
  private final int limit;
  private final StretchAnalyzer analyzer;
  private final Goal goal;
  private final @Nullable WordSkimmer skimmer;

  /** Empty if every stretch must be analyzed. */
  private final List<Opening> openings;

  /** Where each was last found. */
  private final int[] found;

  /** Where such a char was last found. */
  private int irregular;

  private MatchFinder(
      SoughtTerms sought, FieldText text, int limit, Goal goal, SearchAccount account) {
    this.account = account;
    this.text = text;
    this.limit = limit;
    this.goal = goal;
    analyzer = new StretchAnalyzer(sought, text, limit, goal, account);
    skimmer = sought.skimmerOf(text);
    openings = sought.openings();
    found = new int[openings.size()];
    Arrays.fill(found, -1);
    irregular = sought.field().analysis().folds() ? -1 : limit;
  }

  /**
   * Searches a part of the text, whose ends count as spaces.
   *
   * @param enough a clause that has matched so often need not be looked for any more
   */
  static Matches find(
      SoughtTerms sought, FieldText text, Span part, int enough, SearchAccount account) {
    var matches = new Matches(sought, enough, account);
    find(sought, text, part, matches, account);
    matches.markRules(text);
    return matches;
  }

  static void find(
      SoughtTerms sought, FieldText text, Span part, Goal goal, SearchAccount account) {
    var finder = new MatchFinder(sought, text, part.end(), goal, account);
    for (int at = finder.skip(part.start()); at < part.end(); ) {
      account.poll(finder.found.length);
      at = finder.skip(finder.analyzer.analyze(at));
    }
  }

  static boolean endsStretch(int each) {
    return each == ' ' || each == '\n' || each == BETWEEN_VALUES;
  }

  /** The start of the next stretch that must be analyzed. */
  private int skip(int from) {
    long toCount = goal.countsUpTo() + 1 - analyzer.nextPosition();
    if (analyzer.nextPosition() <= goal.awaitsUpTo() || (toCount > 0 && skimmer == null)) {
      return from;
    }
    if (goal.haveEnough()) {
      return limit;
    }
    if (skimmer != null) {
      int next = skimmer.find(text, from, limit, toCount);
      analyzer.pass(skimmer.counted());
      account.poll(Math.max(0, next - from));
      return next;
    }
    if (irregular < from) {
      irregular = text.nextIrregular(from, limit);
    }
    int next = openings.isEmpty() ? from : irregular;
    for (int i = 0; i < found.length; i++) {
      Opening opening = openings.get(i);
      if (found[i] < next && !goal.hasEnough(opening.clause)) {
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
}
