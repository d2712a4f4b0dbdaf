package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Part;
import quillstone.bench.workload.Clause.Word;

/**
 * Picks words from a text by position, so a word is asked for about as often as it is written. Each
 * method gives fewer words than asked for, or none, if the text is too poor.
 */
final class WordPicker {
  /** People leave out most common words, but about one query word in seven is still one. */
  private static final double COMMON_WORD_KEPT = 0.2;

  private static final int MAX_TRIES = 64;
  private static final int SHORTEST_PREFIX = 4;
  private static final int MAX_LETTERS_CUT = 3;
  private static final int[] SLOPS = {2, 3, 5, 5, 10, 10, 20, 50};

  private final Corpus corpus;
  private final long documents;
  private final Dice dice;

  WordPicker(Corpus corpus, long documents, Dice dice) {
    this.corpus = corpus;
    this.documents = documents;
    this.dice = dice;
  }

  Document anyDocument() {
    return corpus.document(dice.below(documents), 0);
  }

  /** Distinct words from anywhere in the text. */
  List<Word> scattered(int[] text, int count) {
    return scattered(text, count, term -> !isCommon(term) || dice.chance(COMMON_WORD_KEPT));
  }

  List<Word> scattered(int[] text, int count, IntPredicate wanted) {
    var words = new ArrayList<Word>(count);
    for (int tries = 0; text.length > 0 && words.size() < count && tries < 8 * count; tries++) {
      int term = text[dice.below(text.length)];
      if (wanted.test(term) && !holds(words, term)) {
        words.add(word(term));
      }
    }
    return words;
  }

  /** Neighbouring words that are all common, or else that end in one that is not. */
  List<Word> run(int[] text, int count, boolean common) {
    return run(
        text,
        count,
        start -> {
          int rarest = 0;
          for (int i = start; i < start + count; i++) {
            rarest = Math.max(rarest, text[i]);
          }
          return common ? isCommon(rarest) : !isCommon(text[start + count - 1]);
        });
  }

  /** Neighbouring words from a start that passes the test. */
  List<Word> run(int[] text, int count, IntPredicate goodStart) {
    int starts = text.length - count + 1;
    for (int tries = 0; tries < Math.min(starts, MAX_TRIES); tries++) {
      int start = dice.below(starts);
      if (goodStart.test(start)) {
        var words = new ArrayList<Word>(count);
        for (int i = start; i < start + count; i++) {
          words.add(word(text[i]));
        }
        return words;
      }
    }
    return List.of();
  }

  /** Different words that the text has within the slop of each other, in this order. */
  Part proximity(int[] text, int count) {
    int slop = SLOPS[dice.below(SLOPS.length)];
    var words = new ArrayList<Word>(count);
    int start = dice.below(Math.max(1, text.length - slop));
    int end = Math.min(text.length, start + count + slop);
    for (int at = start; at < end && words.size() < count; at += 1 + dice.below(1 + slop / count)) {
      if (!isCommon(text[at]) && !holds(words, text[at])) {
        words.add(word(text[at]));
      }
    }
    return new Part(Match.PHRASE, words.size() == count ? words : List.of(), slop);
  }

  /** A word of the text that is not common, less up to three letters. */
  Part prefix(int[] text) {
    for (int tries = 0; text.length > 0 && tries < MAX_TRIES; tries++) {
      int term = text[dice.below(text.length)];
      String word = isCommon(term) ? "" : corpus.word(term);
      if (word.length() >= SHORTEST_PREFIX && word.chars().allMatch(c -> c >= 'a' && c <= 'z')) {
        int length = Math.max(SHORTEST_PREFIX, word.length() - dice.between(0, MAX_LETTERS_CUT));
        return new Part(Match.PREFIX, List.of(new Word(-1, word.substring(0, length))));
      }
    }
    return new Part(Match.PREFIX, List.of());
  }

  static boolean isCommon(int term) {
    return term < Corpus.COMMON_WORDS;
  }

  private static boolean holds(List<Word> words, int term) {
    for (Word word : words) {
      if (word.term() == term) {
        return true;
      }
    }
    return false;
  }

  private Word word(int term) {
    return new Word(term, corpus.word(term));
  }
}
