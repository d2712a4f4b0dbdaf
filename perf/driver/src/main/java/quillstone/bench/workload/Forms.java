package quillstone.bench.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * Documents that are copies of a <em>template</em> with a few blanks filled in. Their titles are "A
 * v. B", or one of a few such as "Order", so thousands of them tie for a query.
 */
final class Forms {
  /** The commonest is 6% of all forms. */
  private static final int TEMPLATES = 2000;

  private static final Zipf POPULARITY = Zipf.bounded(TEMPLATES, 2);

  /** A few parties, such as the state, are in a large share of all cases. */
  private static final Zipf PARTY = Zipf.bounded(200_000, 0.3);

  private static final Zipf BLANK = Zipf.language(1000);
  private static final int FIRST_PARTY = 2000;
  private static final double CASE_SHARE = 0.6;
  private static final Zipf STOCK_TITLE = Zipf.bounded(8, 0.7);
  private static final List<int[]> STOCK_TITLES =
      Stream.of(
              "order",
              "notice of appeal",
              "judgment",
              "motion to dismiss",
              "order to show cause",
              "certificate of service",
              "summons",
              "notice of hearing")
          .map(title -> Stream.of(title.split(" ", -1)).mapToInt(Vocabulary::term).toArray())
          .toList();

  /**
   * @param title empty if each copy names its own parties
   * @param blanks places in the body
   */
  private record Template(int[] title, int[] body, int[] blanks) {}

  private final Template[] templates = new Template[TEMPLATES];

  Forms(long seed) {
    for (int i = 0; i < TEMPLATES; i++) {
      long own = Dice.hash(~seed, i);
      var dice = new Dice(own);
      var prose = new Prose(seed, own, own, dice);
      int[] body = new int[(int) (30 * StrictMath.pow(10, dice.unit()))];
      prose.write(prose.title(), body, 0, body.length);
      int[] blanks = new int[dice.between(2, 6)];
      for (int blank = 0; blank < blanks.length; blank++) {
        blanks[blank] = dice.below(body.length);
      }
      int[] title =
          dice.chance(CASE_SHARE) ? new int[0] : STOCK_TITLES.get(STOCK_TITLE.rank(dice.bits()));
      templates[i] = new Template(title, body, blanks);
    }
  }

  /** The title of the form that these random bits stand for. The caller must not change it. */
  int[] title(long form) {
    int[] stock = templateOf(form).title();
    return stock.length > 0 ? stock : new int[] {party(form, 1), Vocabulary.VERSUS, party(form, 2)};
  }

  /** The first two blanks name the parties, and each revision fills in the last one anew. */
  int[] body(long form, int revision) {
    Template template = templateOf(form);
    int[] body = template.body().clone();
    int[] blanks = template.blanks();
    for (int i = 0; i < blanks.length; i++) {
      body[blanks[i]] = i < 2 ? party(form, i + 1) : BLANK.rank(Dice.hash(form, i + 1));
    }
    if (revision > 0) {
      body[blanks[blanks.length - 1]] = BLANK.rank(Dice.hash(form, -revision));
    }
    return body;
  }

  private Template templateOf(long form) {
    return templates[POPULARITY.rank(Dice.hash(form, 0))];
  }

  private static int party(long form, int which) {
    return FIRST_PARTY + PARTY.rank(Dice.hash(form, which));
  }
}
