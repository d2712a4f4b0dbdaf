package quillstone.bench.workload;

import java.util.List;
import java.util.stream.Collectors;

/** Words to find in the title or the body. The better field's score counts. */
public record Clause(Occur occur, Match match, List<Word> words) {
  /** A title match counts double. */
  public static final int TITLE_BOOST = 2;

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
    PHRASE
  }

  /** A word, and its term number in the corpus, which is -1 if no document has it. */
  public record Word(int term, String text) {}

  public String text() {
    return words.stream().map(Word::text).collect(Collectors.joining(" "));
  }
}
