package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;

/** Cuts a text into passages, at the ends of paragraphs, or of sentences in a long paragraph. */
public final class Passages {
  private static final int WORDS_BEFORE_A_PARAGRAPH_ENDS_ONE = 60;
  private static final int WORDS_BEFORE_A_SENTENCE_ENDS_ONE = 130;

  private Passages() {}

  /** Paragraphs end at a blank line. */
  public static List<String> cut(String text) {
    var passages = new ArrayList<String>();
    var passage = new StringBuilder();
    int length = 0;
    for (String paragraph : text.split("\n\n", -1)) {
      String[] words = paragraph.split(" ", -1);
      for (int i = 0; i < words.length; i++) {
        boolean endsParagraph = i == words.length - 1;
        passage.append(words[i]).append(endsParagraph ? "\n\n" : " ");
        length++;
        if ((endsParagraph && length >= WORDS_BEFORE_A_PARAGRAPH_ENDS_ONE)
            || (words[i].endsWith(".") && length >= WORDS_BEFORE_A_SENTENCE_ENDS_ONE)) {
          passages.add(passage.toString().strip());
          passage.setLength(0);
          length = 0;
        }
      }
    }
    if (!passage.toString().isBlank()) {
      passages.add(passage.toString().strip());
    }
    return passages;
  }
}
