package quillstone.node;

import java.util.ArrayList;
import java.util.Optional;
import org.apache.lucene.util.automaton.RegExp;
import quillstone.model.search.Query;
import quillstone.model.search.WordPattern;

/**
 * Spells a fuzzy word as a regular expression, by which a node of 0.6 matches all its terms in the
 * snapshot that it ranks. That reads the field's whole dictionary.
 */
final class FuzzyRegexp {
  /** With two edits, each node takes some tens of milliseconds to build so long a word's. */
  private static final int MAX_LETTERS = 20;

  private final int[] letters;
  private final boolean transposes;

  private FuzzyRegexp(WordPattern word) {
    letters = word.text().codePoints().toArray();
    transposes = word.transposes();
  }

  /** Empty if the word is too long. */
  static Optional<Query> of(WordPattern word) {
    var spelling = new FuzzyRegexp(word);
    int length = spelling.letters.length;
    int fixed = Math.min(word.fixedChars(), length);
    if (length - fixed > MAX_LETTERS) {
      return Optional.empty();
    }
    String text = spelling.literal(0, fixed) + spelling.near(fixed, length, word.edits());
    return Optional.of(new Query.Regexp(word.field(), text, RegExp.NONE, 0));
  }

  /** Whatever so many edits can make of these letters. Halving keeps it short. */
  private String near(int from, int to, int edits) {
    if (edits == 0) {
      return literal(from, to);
    }
    var ways = new ArrayList<String>();
    if (to - from <= 1) {
      ways.add(".{0," + edits + "}");
      for (int first = 0; first <= edits && from < to; first++) {
        ways.add(".".repeat(first) + literal(from, to) + ".".repeat(edits - first));
      }
    } else {
      int half = (from + to) / 2;
      String swapped = literal(half, half + 1) + literal(half - 1, half);
      for (int first = 0; first <= edits; first++) {
        ways.add(near(from, half, first) + near(half, to, edits - first));
        if (transposes && first < edits) {
          ways.add(near(from, half - 1, first) + swapped + near(half + 1, to, edits - 1 - first));
        }
      }
    }
    return "(" + String.join("|", ways) + ")";
  }

  private String literal(int from, int to) {
    var text = new StringBuilder();
    for (int i = from; i < to; i++) {
      text.append(Character.isLetterOrDigit(letters[i]) ? "" : "\\").appendCodePoint(letters[i]);
    }
    return text.toString();
  }
}
