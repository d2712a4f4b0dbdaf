package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import quillstone.bench.workload.QueryDrawer.Repertoire;
import quillstone.bench.workload.TextQuery.Page;

/** An endless, seeded stream of queries, which counts its repeats. Safe for any thread. */
public final class QueryMix {
  /** Which queries are asked, and how often they repeat. */
  public enum Kind {
    /** Four queries in ten repeat an earlier one, chosen by Zipf's law. */
    BUSY(Repertoire.WIDE),
    /** No query is asked twice, unless the corpus is too small to yield a new one. */
    UNIQUE(Repertoire.WIDE),
    /** Unique queries that ask for a whole result page, a fifth of them newest first. */
    PAGES(Repertoire.WIDE),
    /** Unique Boolean query strings, four in five with a prefix. */
    LAWYERS(Repertoire.LAWYERS),
    NARROW_BUSY(Repertoire.NARROW),
    NARROW_UNIQUE(Repertoire.NARROW);

    private final Repertoire repertoire;

    Kind(Repertoire repertoire) {
      this.repertoire = repertoire;
    }
  }

  private static final double NEWEST_FIRST_SHARE = 0.2;
  private static final double BUSY_REPEAT_SHARE = 0.4;

  /** Repeats come from this many earlier queries, which new ones replace at random. */
  private static final int MAX_POPULAR = 200_000;

  /** With a full pool, the top query is then 1% of the repeats. */
  private static final double POPULARITY_OFFSET = 10;

  private static final int DRAWS_PER_DOCUMENT = 4;
  private static final int DRAWS_PER_SHAPE = 64;
  private static final int SHAPES_PER_QUERY = 8;

  private final Kind kind;
  private final Share share;
  private final Dice dice;
  private final QueryDrawer drawer;
  private final List<TextQuery> given;
  private final Map<QueryClass, List<TextQuery>> givenByClass;
  private final SeenSet seen = new SeenSet();
  private final List<TextQuery> popular = new ArrayList<>();
  private long repeats;

  /** Queries drawn from the first {@code documents} documents of the corpus. */
  public QueryMix(Kind kind, Corpus corpus, long documents, long seed) {
    this(kind, corpus, documents, seed, Share.ALL, List.of());
  }

  /**
   * One driver's queries. No two drivers draw the same one.
   *
   * @param given if not empty, queries are picked from these at random, and repeat as they may
   */
  public QueryMix(
      Kind kind, Corpus corpus, long documents, long seed, Share share, List<TextQuery> given) {
    this.kind = kind;
    this.share = share;
    this.dice = new Dice(Dice.hash(seed, share.index()));
    this.drawer = new QueryDrawer(kind.repertoire, corpus, documents, dice);
    this.given = given;
    this.givenByClass = given.stream().collect(Collectors.groupingBy(TextQuery::queryClass));
  }

  public synchronized TextQuery next() {
    TextQuery query = anyQuery();
    if (kind != Kind.PAGES) {
      return query;
    }
    return query.with(dice.chance(NEWEST_FIRST_SHARE) ? Page.NEWEST_FIRST : Page.FULL);
  }

  private TextQuery anyQuery() {
    if (!given.isEmpty()) {
      return anyOf(given);
    }
    if (kind != Kind.BUSY && kind != Kind.NARROW_BUSY) {
      return fresh(drawer::anyClass);
    }
    if (!popular.isEmpty() && dice.chance(BUSY_REPEAT_SHARE)) {
      return counted(popular.get((int) dice.zipf(popular.size(), POPULARITY_OFFSET)));
    }
    TextQuery query = fresh(drawer::anyClass);
    if (popular.size() < MAX_POPULAR) {
      popular.add(query);
    } else {
      popular.set(dice.below(MAX_POPULAR), query);
    }
    return query;
  }

  /** Whether {@link #next(QueryClass)} has queries of this class. */
  public boolean has(QueryClass queryClass) {
    if (queryClass == QueryClass.NEWEST_FIRST) {
      return kind == Kind.PAGES;
    }
    return given.isEmpty() ? kind.repertoire.has(queryClass) : givenByClass.containsKey(queryClass);
  }

  /** A query of one class. Even the busy mix does not try to repeat these. */
  public synchronized TextQuery next(QueryClass queryClass) {
    if (queryClass == QueryClass.NEWEST_FIRST) {
      return anyQuery().with(Page.NEWEST_FIRST);
    }
    TextQuery query =
        given.isEmpty()
            ? fresh(() -> queryClass)
            : anyOf(Objects.requireNonNull(givenByClass.get(queryClass)));
    return kind == Kind.PAGES ? query.with(Page.FULL) : query;
  }

  /** How many of the queries so far had been returned before. */
  public synchronized long repeats() {
    return repeats;
  }

  private TextQuery anyOf(List<TextQuery> queries) {
    return counted(queries.get(dice.below(queries.size())));
  }

  private TextQuery counted(TextQuery query) {
    repeats += seen.add(query.fingerprint()) ? 0 : 1;
    return query;
  }

  private TextQuery fresh(Supplier<QueryClass> classes) {
    TextQuery last = null;
    for (int shapes = 0; shapes < SHAPES_PER_QUERY; shapes++) {
      QueryDrawer.Shape shape = drawer.shape(classes.get());
      for (int draws = 0; draws < DRAWS_PER_SHAPE; draws += DRAWS_PER_DOCUMENT) {
        Document document = drawer.anyDocument();
        for (int i = 0; i < DRAWS_PER_DOCUMENT * share.count(); i++) {
          TextQuery query = drawer.draw(shape, document);
          if (query == null) {
            break;
          }
          last = query;
          long fingerprint = query.fingerprint();
          if (share.owns(fingerprint) && seen.add(fingerprint)) {
            return query;
          }
        }
      }
    }
    if (last == null) {
      throw new IllegalStateException("the documents have too little text to draw queries from");
    }
    return counted(last);
  }
}
