package quillstone.bench.workload;

/**
 * Writes the terms of one text. It has what makes real text hard to rank: words that come in
 * bursts, words that go together, and stock phrases.
 */
final class Prose {
  private static final Zipf ANY_WORD = Zipf.language(0);
  private static final Zipf CONTENT_WORD = Zipf.language(Corpus.COMMON_WORDS);
  private static final Zipf NAME = Zipf.language(5000);
  private static final Zipf FUNCTION_WORD = Zipf.bounded(Corpus.COMMON_WORDS, 1);
  private static final Zipf LEADING_WORD = Zipf.bounded(8, 0.3);
  private static final Zipf TOPIC_WORD = Zipf.bounded(2000, 3);
  private static final Zipf FOLLOWER = Zipf.bounded(64, 0.5);
  private static final Zipf STOCK_PHRASE = Zipf.bounded(100_000, 5);
  private static final int NAMES_PER_STORY = 6;

  // Where the next word comes from: cumulative shares of 256.
  private static final int FROM_STOCK_PHRASE = 4;
  private static final int FROM_FOLLOWERS = FROM_STOCK_PHRASE + 52;
  private static final int FROM_EARLIER_TEXT = FROM_FOLLOWERS + 44;
  private static final int FROM_TITLE = FROM_EARLIER_TEXT + 6;
  private static final int FROM_STORY = FROM_TITLE + 3;
  private static final int FROM_TOPIC = FROM_STORY + 28;
  private static final int FROM_FUNCTION_WORDS = FROM_TOPIC + 40;

  private final long language;
  private final long topic;
  private final long story;
  private final Dice dice;

  /** The first three arguments are seeds, which texts of one language, topic or story share. */
  Prose(long language, long topic, long story, Dice dice) {
    this.language = language;
    this.topic = topic;
    this.story = story;
    this.dice = dice;
  }

  int[] title() {
    int[] title = new int[3 + dice.below(5) + dice.below(6)];
    for (int i = 0; i < title.length; i++) {
      long bits = dice.bits();
      title[i] =
          switch ((int) bits & 7) {
            case 0 -> name(bits);
            case 1, 2, 3 -> topicWord(bits);
            case 4, 5 -> i == 0 ? topicWord(bits) : follower(title[i - 1], bits);
            default -> ANY_WORD.rank(bits);
          };
    }
    return title;
  }

  /** Fills part of a body. */
  void write(int[] title, int[] body, int from, int to) {
    int at = from;
    while (at < to) {
      long bits = dice.bits();
      int choice = at == 0 ? FROM_TOPIC - 1 : (int) bits & 255;
      if (choice < FROM_STOCK_PHRASE) {
        at = stockPhrase(bits, body, at, to);
      } else {
        body[at] = word(choice, bits, title, body, at);
        at++;
      }
    }
  }

  private int word(int choice, long bits, int[] title, int[] body, int at) {
    if (choice < FROM_FOLLOWERS) {
      return follower(body[at - 1], bits);
    } else if (choice < FROM_EARLIER_TEXT) {
      // Each use of a word makes the next likelier. Function words are not bursty, so of two
      // earlier words the rarer is taken.
      return Math.max(body[dice.below(at)], body[dice.below(at)]);
    } else if (choice < FROM_TITLE) {
      return title[dice.below(title.length)];
    } else if (choice < FROM_STORY) {
      return name(bits);
    } else if (choice < FROM_TOPIC) {
      return topicWord(bits);
    }
    return (choice < FROM_FUNCTION_WORDS ? FUNCTION_WORD : ANY_WORD).rank(bits);
  }

  private int name(long bits) {
    return NAME.rank(Dice.hash(story, (bits >>> 8) % NAMES_PER_STORY));
  }

  private int topicWord(long bits) {
    return CONTENT_WORD.rank(Dice.hash(topic, TOPIC_WORD.rank(bits)));
  }

  /** One of the few words that tend to follow this one, as "the" follows "of". */
  private int follower(int previous, long bits) {
    int choice = FOLLOWER.rank(bits);
    long pair = Dice.hash(language + previous, choice);
    boolean leads = choice < 2 && previous > 0 && previous < Corpus.COMMON_WORDS;
    return (leads ? LEADING_WORD : ANY_WORD).rank(pair);
  }

  private int stockPhrase(long bits, int[] body, int from, int to) {
    var phrase = new Dice(Dice.hash(~language, STOCK_PHRASE.rank(bits)));
    int end = Math.min(to, from + phrase.between(3, 8));
    for (int at = from; at < end; at++) {
      body[at] = (phrase.chance(0.25) ? FUNCTION_WORD : ANY_WORD).rank(phrase.bits());
    }
    return end;
  }
}
