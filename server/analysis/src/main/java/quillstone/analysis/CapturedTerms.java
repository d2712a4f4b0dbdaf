package quillstone.analysis;

import com.google.re2j.Matcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/**
 * The filter {@code pattern_capture}: at each term's position, the groups that some patterns find
 * in it. Lucene's own takes only Java's patterns.
 */
final class CapturedTerms extends TokenFilter {
  private static final int MAX_PATTERNS = 32;

  /** The groups of one pattern's matches in one term, in turn. */
  private final class Groups {
    private final Matcher match;
    private int group;
    private boolean ended;

    Groups(LinearPattern pattern) {
      match = pattern.matcher(word, budget);
      group = match.groupCount();
      advance();
    }

    void advance() {
      do {
        if (group++ == match.groupCount()) {
          ended = match.groupCount() == 0 || !match.find();
          group = 1;
        }
      } while (!ended && (length() == 0 || (keepsWhole && length() == word.length())));
    }

    int start() {
      return match.start(group);
    }

    int length() {
      return match.end(group) - start();
    }
  }

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final List<LinearPattern> patterns;
  private final boolean keepsWhole;
  private final WorkBudget budget;
  private final List<Groups> pending = new ArrayList<>();
  private String word = "";
  private @Nullable State withoutText;

  private CapturedTerms(
      TokenStream input, List<LinearPattern> patterns, boolean keepsWhole, WorkBudget budget) {
    super(input);
    this.patterns = patterns;
    this.keepsWhole = keepsWhole;
    this.budget = budget;
  }

  static Part<TokenStream> of(PartSettings settings) {
    List<String> texts = settings.requiredTexts("patterns");
    if (texts.size() > MAX_PATTERNS) {
      throw settings.invalid("may have at most " + MAX_PATTERNS + " [patterns]");
    }
    var patterns = texts.stream().map(text -> new LinearPattern(settings, text)).toList();
    boolean keepsWhole = settings.flag("preserve_original", true);
    return new Part<>(
        Part.Kind.STACKING, (in, budget) -> new CapturedTerms(in, patterns, keepsWhole, budget));
  }

  @Override
  public boolean incrementToken() throws IOException {
    String next = nextGroup();
    if (next != null) {
      restoreState(withoutText);
      step.setPositionIncrement(0);
    } else if (input.incrementToken()) {
      word = term.toString();
      term.setEmpty();
      withoutText = captureState();
      pending.clear();
      patterns.forEach(pattern -> pending.add(new Groups(pattern)));
      next = keepsWhole ? null : nextGroup();
    } else {
      return false;
    }
    term.append(next == null ? word : next);
    return true;
  }

  /** The one that starts first. */
  private @Nullable String nextGroup() {
    Groups first = null;
    for (Groups each : pending) {
      first = !each.ended && (first == null || each.start() < first.start()) ? each : first;
    }
    if (first == null) {
      return null;
    }
    String text = word.substring(first.start(), first.start() + first.length());
    first.advance();
    return text;
  }

  @Override
  public void close() throws IOException {
    super.close();
    pending.clear();
    word = "";
  }
}
