package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;

/** A group of alternatives, of which at least one must match. Their scores add up. */
public record Clause(Occur occur, List<Part> alternatives) {
  /** A clause's part in its query. */
  public enum Occur {
    MUST,
    SHOULD,
    MUST_NOT
  }

  /** What one field must hold. */
  public enum Match {
    ANY,
    ALL,
    PHRASE,
    /** Any word that starts with the text of the part's only word. */
    PREFIX
  }

  /** A word, and its term number in the corpus, which is -1 for a prefix or an unknown word. */
  public record Word(int term, String text) {}

  /**
   * Words to find.
   *
   * @param slop how far a phrase's words may be out of place. Above 0, they must all differ.
   */
  public record Part(Match match, List<Word> words, int slop) {
    public Part(Match match, List<Word> words) {
      this(match, words, 0);
    }

    /** The words with a space between each two. */
    String text() {
      var text = new StringBuilder();
      words.forEach(word -> text.append(text.isEmpty() ? "" : " ").append(word.text()));
      return text.toString();
    }

    /** Whether it is several words that need not be together. */
    boolean isLooseWords() {
      return words.size() > 1 && match != Match.PHRASE;
    }
  }

  public Clause(Occur occur, Match match, List<Word> words) {
    this(occur, List.of(new Part(match, words)));
  }

  public List<Word> words() {
    if (alternatives.size() == 1) {
      return alternatives.getFirst().words();
    }
    var words = new ArrayList<Word>();
    alternatives.forEach(part -> words.addAll(part.words()));
    return words;
  }
}
