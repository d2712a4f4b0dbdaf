package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Part;
import quillstone.bench.workload.Clause.Word;

/** Draws the clauses of each class of query. A text that is too poor leaves a part empty. */
final class ClauseDrawer {
  /** The share of each number of alternatives in a lawyer's group, from none up. */
  private static final int[] ALTERNATIVES = {0, 28, 34, 20, 10, 5, 3};

  /** Lawyers do not take their words from one-line orders. */
  private static final int SHORTEST_FOR_LAWYERS = 60;

  private final WordPicker words;
  private final Dice dice;

  ClauseDrawer(WordPicker words, Dice dice) {
    this.words = words;
    this.dice = dice;
  }

  static List<Clause> only(Match match, List<Word> words) {
    return List.of(new Clause(Occur.MUST, match, words));
  }

  /** Such as (a OR b) AND "c d" AND NOT e, with a required clause first and at least one other. */
  List<Clause> bool(int[] text, int count) {
    var clauses = new ArrayList<Clause>();
    List<Word> pool = words.scattered(text, count);
    for (int used = 0; used < pool.size(); ) {
      int size = dice.between(1, Math.clamp(pool.size() - Math.max(1, used), 1, 3));
      Occur occur = used == 0 || dice.chance(0.6) ? Occur.MUST : Occur.SHOULD;
      if (used > 0 && used + 1 == count && dice.chance(0.5)) {
        clauses.add(exclusion());
      } else if (size == 2 && dice.chance(0.3)) {
        clauses.add(new Clause(occur, Match.PHRASE, words.run(text, size, false)));
      } else {
        clauses.add(new Clause(occur, Match.ANY, List.copyOf(pool.subList(used, used + size))));
      }
      used += size;
    }
    return clauses;
  }

  List<Clause> excluded(int[] text, int count) {
    List<Word> wanted = words.scattered(text, count - 1);
    return List.of(
        dice.chance(0.6)
            ? new Clause(Occur.MUST, Match.ALL, wanted)
            : new Clause(Occur.SHOULD, Match.ANY, wanted),
        exclusion());
  }

  /** Such as ("a b" OR c) AND (d OR "e f"), of at most ten words. */
  List<Clause> groups(int[] text, int count) {
    var clauses = new ArrayList<Clause>();
    for (int group = 0; group < count; group++) {
      Part first = group == 0 || (count == 2 && dice.chance(0.5)) ? phrase(text) : word(text);
      Part second = dice.chance(0.4) ? new Part(Match.PHRASE, run(text, 2)) : word(text);
      clauses.add(new Clause(Occur.MUST, group == 2 ? List.of(first) : List.of(first, second)));
    }
    return clauses;
  }

  List<Clause> proximity(int[] text, int count) {
    return List.of(new Clause(Occur.MUST, List.of(words.proximity(text, count))));
  }

  List<Clause> prefix(int[] text, int count) {
    Occur occur = count == 1 || dice.chance(0.6) ? Occur.MUST : Occur.SHOULD;
    var clauses = new ArrayList<Clause>();
    for (Word word : words.scattered(text, count - 1)) {
      clauses.add(new Clause(occur, Match.ANY, List.of(word)));
    }
    clauses.add(new Clause(occur, List.of(words.prefix(text))));
    return clauses;
  }

  List<Clause> commonWords(int[] text, int count) {
    Match match = count > 1 && dice.chance(0.4) ? Match.ALL : Match.ANY;
    return only(match, words.scattered(text, count, WordPicker::isCommon));
  }

  List<Clause> title(int[] title) {
    if (dice.chance(0.4)) {
      return only(Match.ANY, words.scattered(title, 1, _ -> true));
    }
    List<Word> run = words.run(title, Math.min(10, title.length), _ -> true);
    Match match = List.of(Match.ANY, Match.ALL, Match.PHRASE).get(dice.below(3));
    return only(run.size() == 1 ? Match.ANY : match, run);
  }

  /** Such as (seiz* OR search*) AND "probable cause" AND (vehicle* OR automobile*) NOT border. */
  List<Clause> lawyer(int[] text, int groups, boolean prefixes) {
    if (text.length < SHORTEST_FOR_LAWYERS) {
      return List.of();
    }
    var clauses = new ArrayList<Clause>();
    for (int group = 0; group < groups; group++) {
      var parts = new ArrayList<Part>();
      for (int left = dice.percentile(ALTERNATIVES); left > 0; left--) {
        boolean first = group == 0 && parts.isEmpty();
        Part part = prefixes && (first || dice.chance(0.5)) ? words.prefix(text) : concept(text);
        if (!parts.contains(part)) {
          parts.add(part);
        }
      }
      clauses.add(new Clause(Occur.MUST, parts));
    }
    if (dice.chance(0.3)) {
      clauses.add(new Clause(Occur.MUST_NOT, List.of(word(words.anyDocument().body()))));
    }
    return clauses;
  }

  private Part concept(int[] text) {
    double choice = dice.unit();
    Part part = choice < 0.35 ? phrase(text) : choice < 0.45 ? words.proximity(text, 2) : null;
    return part == null || part.words().isEmpty() ? word(text) : part;
  }

  private Part phrase(int[] text) {
    return new Part(Match.PHRASE, run(text, dice.chance(0.75) ? 2 : 3));
  }

  /** Neighbouring words that neither start nor end with a common one, as terms of art do not. */
  private List<Word> run(int[] text, int count) {
    return words.run(
        text,
        count,
        at -> !WordPicker.isCommon(text[at]) && !WordPicker.isCommon(text[at + count - 1]));
  }

  private Part word(int[] text) {
    return new Part(Match.ANY, words.scattered(text, 1, term -> !WordPicker.isCommon(term)));
  }

  private Clause exclusion() {
    return new Clause(Occur.MUST_NOT, Match.ANY, words.scattered(words.anyDocument().body(), 1));
  }
}
