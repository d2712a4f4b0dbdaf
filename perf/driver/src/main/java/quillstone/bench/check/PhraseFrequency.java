package quillstone.bench.check;

import java.util.Arrays;
import java.util.stream.IntStream;

/** How often a text holds a phrase, as Lucene defines that for scoring. */
final class PhraseFrequency {
  private PhraseFrequency() {}

  /** With a slop above 0, the phrase's terms must all differ, and the text must hold each. */
  static float of(int[] phrase, int slop, int[] text) {
    return slop == 0 ? exact(phrase, text) : sloppy(phrase, slop, text);
  }

  private static int exact(int[] phrase, int[] text) {
    int found = 0;
    for (int start = 0; start + phrase.length <= text.length; start++) {
      int matched = 0;
      while (matched < phrase.length && text[start + matched] == phrase[matched]) {
        matched++;
      }
      found += matched == phrase.length ? 1 : 0;
    }
    return found;
  }

  /**
   * Each occurrence of a term implies a start of the phrase, and each term has a cursor on its
   * starts. The hindmost cursor moves as close to the others as it can without passing one. They
   * then span some width, which counts 1 / (1 + width) if it is within the slop, and it moves on.
   */
  private static float sloppy(int[] phrase, int slop, int[] text) {
    int[][] starts = new int[phrase.length][];
    Arrays.setAll(
        starts,
        i ->
            IntStream.range(0, text.length)
                .filter(at -> text[at] == phrase[i])
                .map(at -> at - i)
                .toArray());
    int[] cursors = new int[phrase.length];
    float frequency = 0;
    while (true) {
      int hindmost = 0;
      for (int i = 1; i < cursors.length; i++) {
        hindmost = starts[i][cursors[i]] < starts[hindmost][cursors[hindmost]] ? i : hindmost;
      }
      int nearest = Integer.MAX_VALUE;
      int foremost = Integer.MIN_VALUE;
      for (int i = 0; i < cursors.length; i++) {
        nearest = i == hindmost ? nearest : Math.min(nearest, starts[i][cursors[i]]);
        foremost = Math.max(foremost, starts[i][cursors[i]]);
      }
      int[] own = starts[hindmost];
      int next = cursors[hindmost] + 1;
      while (next < own.length && own[next] <= nearest) {
        next++;
      }
      int width = foremost - own[next - 1];
      frequency += width <= slop ? 1f / (1f + width) : 0;
      if (next == own.length) {
        return frequency;
      }
      cursors[hindmost] = next;
    }
  }
}
