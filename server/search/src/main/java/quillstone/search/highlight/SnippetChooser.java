package quillstone.search.highlight;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import quillstone.search.highlight.Matches.Word;
import quillstone.search.highlight.SnippetCutter.Span;

/**
 * Chooses the snippets of one text. Each match starts a <em>group</em> of those that follow it in
 * its sentence and fit a snippet. Much as in Lucene, a group scores more for more clauses, for
 * those that are rare in the text, and for being early.
 */
final class SnippetChooser {
  /** About the heap that it takes for each word. */
  static final int WORD_BYTES = 40;

  private static final int MAX_GROUP_WORDS = 16;

  /** The length of a usual sentence. */
  private static final float PIVOT_CHARS = 87;

  /** What a clause's second word in a group adds, beside its first. */
  private static final float REPEAT_SHARE = 0.2f;

  private record Group(int first, int last, float score) {}

  private static final Comparator<Group> BEST_FIRST =
      (a, b) -> a.score != b.score ? Float.compare(b.score, a.score) : a.first - b.first;

  private final int textLength;
  private final SnippetCutter cutter;
  private final List<Word> words;
  private final float[] weights;
  private final boolean[] joinsPrevious;

  /** See {@link SnippetCutter#ties}. A group, and a snippet, has all of a match or none. */
  private final boolean[] tied;

  private final boolean[] shown;
  private final TreeMap<Integer, Span> chosen = new TreeMap<>();

  SnippetChooser(FieldText text, SnippetCutter cutter, Matches matches, List<Word> words) {
    this.cutter = cutter;
    this.words = words;
    textLength = text.length();
    weights = new float[words.size()];
    joinsPrevious = new boolean[words.size()];
    tied = cutter.ties(words);
    shown = new boolean[words.size()];
    float[] byClause = new float[matches.clauses()];
    for (int i = 0; i < weights.length; i++) {
      Word word = words.get(i);
      if (byClause[word.clause()] == 0) {
        byClause[word.clause()] =
            (float) Math.log1p((1 + textLength / PIVOT_CHARS) / matches.count(word.clause()));
      }
      weights[i] = byClause[word.clause()];
      joinsPrevious[i] = i > 0 && cutter.joins(words.get(i - 1).end, word.start);
    }
  }

  /** The best first. */
  List<Span> choose(int most) {
    var best = new ArrayList<Span>();
    var groups = new PriorityQueue<>(words.size(), BEST_FIRST);
    for (int i = 0; i < words.size(); i++) {
      if (!tied[i]) {
        groups.add(groupFrom(i));
      }
    }
    while (chosen.size() < most && !groups.isEmpty()) {
      Group group = groups.remove();
      if (shown[group.first]) {
        continue;
      }
      Group left = groupFrom(group.first);
      if (left.last == group.last) {
        best.add(show(group));
      } else {
        groups.add(left);
      }
    }
    return best;
  }

  private Group groupFrom(int first) {
    int start = words.get(first).start;
    int last = lastOfMatch(first);
    int limit = Math.min(words.size(), first + MAX_GROUP_WORDS);
    while (last + 1 < limit && joinsPrevious[last + 1] && !shown[last + 1]) {
      int next = lastOfMatch(last + 1);
      if (words.get(next).end - start > cutter.maxChars()) {
        break;
      }
      last = next;
    }
    float score = 0;
    for (int i = first; i <= last && i < limit; i++) {
      score += repeats(first, i) ? REPEAT_SHARE * weights[i] : weights[i];
    }
    return new Group(first, last, score * (1 + 1 / (float) Math.log(PIVOT_CHARS + start)));
  }

  private int lastOfMatch(int first) {
    int last = first;
    while (last + 1 < tied.length && tied[last + 1]) {
      last++;
    }
    return last;
  }

  private boolean repeats(int first, int word) {
    for (int i = first; i < word; i++) {
      if (words.get(i).clause() == words.get(word).clause()) {
        return true;
      }
    }
    return false;
  }

  private Span show(Group group) {
    var matches = new Span(words.get(group.first).start, words.get(group.last).end);
    Map.Entry<Integer, Span> before = chosen.floorEntry(matches.start());
    Integer after = chosen.ceilingKey(matches.end());
    var room =
        new Span(before == null ? 0 : before.getValue().end(), after == null ? textLength : after);
    Span cut = SnippetCutter.widened(cutter.around(matches, room), words, tied);
    for (int i = group.first; i >= 0 && words.get(i).end > cut.start(); i--) {
      shown[i] = true;
    }
    for (int i = group.first; i < shown.length && words.get(i).start < cut.end(); i++) {
      shown[i] = true;
    }
    chosen.put(cut.start(), cut);
    return cut;
  }
}
