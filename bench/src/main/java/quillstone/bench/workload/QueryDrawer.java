package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Word;

/**
 * Draws queries from the text of random documents. Words are picked by position, so a word is asked
 * for about as often as it is written, and most queries match a great many documents.
 */
final class QueryDrawer {
  private static final List<QueryClass> CLASSES = List.of(QueryClass.values());

  /** The share of each {@link QueryClass}, in its order. */
  private static final int[] CLASS_PERCENT = {45, 25, 13, 2, 12, 3};

  // The share of each length, from no words up.
  private static final int[] OR_LENGTHS = {0, 24, 30, 21, 11, 6, 3, 2, 1, 1, 1};
  private static final int[] AND_LENGTHS = {0, 0, 46, 30, 13, 5, 2, 1, 1, 1, 1};
  private static final int[] PHRASE_LENGTHS = {0, 0, 58, 27, 9, 4, 2};
  private static final int[] COMMON_PHRASE_LENGTHS = {0, 0, 35, 45, 20};
  private static final int[] BOOLEAN_LENGTHS = {0, 0, 20, 45, 23, 12};

  private static final double FILTERED_SHARE = 0.4;

  /** People leave out most common words, but about one query word in seven is still one. */
  private static final double COMMON_WORD_KEPT = 0.2;

  /** What is settled before the words are drawn, so that avoiding repeats cannot skew it. */
  record Shape(QueryClass queryClass, int words, boolean filtered) {}

  private final Corpus corpus;
  private final long documents;
  private final Dice dice;

  QueryDrawer(Corpus corpus, long documents, Dice dice) {
    this.corpus = corpus;
    this.documents = documents;
    this.dice = dice;
  }

  QueryClass anyClass() {
    return CLASSES.get(dice.percentile(CLASS_PERCENT));
  }

  Shape shape(QueryClass queryClass) {
    int words =
        switch (queryClass) {
          case OR -> dice.percentile(OR_LENGTHS);
          case AND -> dice.percentile(AND_LENGTHS);
          case PHRASE -> dice.percentile(PHRASE_LENGTHS);
          case COMMON_PHRASE -> dice.percentile(COMMON_PHRASE_LENGTHS);
          case BOOLEAN -> dice.percentile(BOOLEAN_LENGTHS);
          case LONG_BOOLEAN -> dice.between(6, 10);
        };
    return new Shape(queryClass, words, dice.chance(FILTERED_SHARE));
  }

  Document anyDocument() {
    return corpus.document(dice.below(documents), 0);
  }

  /** A query of this shape from this document, or null if the document yielded none. */
  @Nullable TextQuery draw(Shape shape, Document document) {
    int count = shape.words();
    int[] text =
        count <= document.title().length / 2 && dice.chance(0.25)
            ? document.title()
            : document.body();
    List<Clause> clauses =
        switch (shape.queryClass()) {
          case OR -> List.of(new Clause(Occur.MUST, Match.ANY, scattered(text, count)));
          case AND -> List.of(new Clause(Occur.MUST, Match.ALL, scattered(text, count)));
          case PHRASE -> List.of(new Clause(Occur.MUST, Match.PHRASE, run(text, count, false)));
          case COMMON_PHRASE ->
              List.of(new Clause(Occur.MUST, Match.PHRASE, run(document.body(), count, true)));
          case BOOLEAN, LONG_BOOLEAN -> bool(document.body(), count);
        };
    var query =
        new TextQuery(shape.queryClass(), clauses, shape.filtered() ? filter(document) : null);
    return query.wordCount() == count ? query : null;
  }

  /** Such as (a OR b) AND "c d" AND NOT e, with a required clause first and at least one other. */
  private List<Clause> bool(int[] text, int count) {
    var clauses = new ArrayList<Clause>();
    List<Word> pool = scattered(text, count);
    for (int used = 0; used < pool.size(); ) {
      int size = dice.between(1, Math.clamp(pool.size() - Math.max(1, used), 1, 3));
      Occur occur = used == 0 || dice.chance(0.6) ? Occur.MUST : Occur.SHOULD;
      if (used > 0 && used + 1 == count && dice.chance(0.5)) {
        clauses.add(new Clause(Occur.MUST_NOT, Match.ANY, scattered(anyDocument().body(), 1)));
      } else if (size == 2 && dice.chance(0.3)) {
        clauses.add(new Clause(occur, Match.PHRASE, run(text, size, false)));
      } else {
        clauses.add(new Clause(occur, Match.ANY, List.copyOf(pool.subList(used, used + size))));
      }
      used += size;
    }
    return clauses;
  }

  /** Distinct words from anywhere in the text: fewer than asked for if it is too poor. */
  private List<Word> scattered(int[] text, int count) {
    var words = new ArrayList<Word>(count);
    for (int tries = 0; text.length > 0 && words.size() < count && tries < 8 * count; tries++) {
      int term = text[dice.below(text.length)];
      if ((term >= Corpus.COMMON_WORDS || dice.chance(COMMON_WORD_KEPT))
          && words.stream().noneMatch(word -> word.term() == term)) {
        words.add(word(term));
      }
    }
    return words;
  }

  /**
   * Neighbouring words that are all common, or else that end in one that is not. Empty if none were
   * found.
   */
  private List<Word> run(int[] text, int count, boolean common) {
    int starts = text.length - count + 1;
    for (int tries = 0; tries < Math.min(starts, 64); tries++) {
      int start = dice.below(starts);
      int rarest = 0;
      for (int i = start; i < start + count; i++) {
        rarest = Math.max(rarest, text[i]);
      }
      if (common ? rarest < Corpus.COMMON_WORDS : text[start + count - 1] >= Corpus.COMMON_WORDS) {
        return Arrays.stream(text, start, start + count).mapToObj(this::word).toList();
      }
    }
    return List.of();
  }

  /** A filter that the document passes. Date ranges span from a month to twenty years. */
  private Filter filter(Document document) {
    Integer day = document.publishedDay();
    if (day == null || dice.chance(0.55)) {
      return dice.chance(0.6)
          ? new Filter.Kind(document.kind())
          : new Filter.Source(document.source());
    }
    int days = (int) (30 * StrictMath.pow(240, dice.unit()));
    int first = day - dice.below(days);
    return new Filter.Published(first, first + days);
  }

  private Word word(int term) {
    return new Word(term, corpus.word(term));
  }
}
