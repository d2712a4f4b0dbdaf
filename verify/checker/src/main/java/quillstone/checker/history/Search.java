package quillstone.checker.history;

/**
 * A search for the documents of {@code span} adjacent keys.
 *
 * @param colour the only colour that matches, or {@link #ANY_COLOUR}
 * @param strict whether a partial answer is forbidden
 * @param countUpTo its {@code track_total_hits}, unless the shape has an exact total
 */
public record Search(
    Shape shape,
    int firstKey,
    int span,
    int colour,
    int size,
    int timeoutMillis,
    boolean strict,
    int countUpTo) {
  public static final int ANY_COLOUR = -1;
  public static final int NARROW = 8;
  public static final int WIDE = 64;

  /** How far a search counts if it does not say. */
  public static final int DEFAULT_COUNT = 10_000;

  /** How the search is put. Each shape takes another path through a search engine. */
  public enum Shape {
    MATCH,
    FRESH_STATISTICS,
    QUERY_STRING,
    PHRASE,
    IDS,
    NEWEST_FIRST,
    SECOND_PAGE,
    SNIPPETS,
    FACETS,
    /** Snippets, a total and facets at once, as a page of results has. */
    PAGE,
    NEWEST_FIRST_PAGE,
    COUNT,
    /** Facets, for a query with hundreds of words that no document has. Sent only in floods. */
    COSTLY;

    public boolean isPage() {
      return this == PAGE || this == NEWEST_FIRST_PAGE;
    }

    public boolean hasSnippets() {
      return this == SNIPPETS || isPage();
    }

    public boolean hasFacets() {
      return this == FACETS || this == COSTLY || isPage();
    }

    public boolean hasExactTotal() {
      return this == IDS || this == COUNT || isPage();
    }
  }

  /** Asks patiently for all of the {@link #WIDE} documents from a key, or nothing. */
  public static Search ofWholeBlock(int firstKey) {
    return new Search(
        Shape.MATCH, firstKey, WIDE, ANY_COLOUR, WIDE + 1, 5000, /* strict= */ true, 0);
  }

  public boolean needsExactTotal() {
    return shape.hasExactTotal() || countUpTo == DEFAULT_COUNT;
  }

  /** The first key that can be a hit. A second page starts half way. */
  public int firstHitKey() {
    return shape == Shape.SECOND_PAGE ? firstKey + span / 2 : firstKey;
  }

  public boolean asksFor(int key) {
    return key >= firstKey && key < firstKey + span;
  }

  public boolean matches(long put) {
    return colour == ANY_COLOUR || colour == Write.colour(put);
  }

  /** Hits come in rising order of this number. Ids sort as their keys do, and break ties. */
  public long position(int key, long put) {
    long merit =
        switch (shape) {
          case MATCH, FRESH_STATISTICS, QUERY_STRING, SNIPPETS, FACETS, PAGE, COSTLY ->
              Write.weight(put);
          case NEWEST_FIRST, NEWEST_FIRST_PAGE -> Write.year(put);
          case PHRASE, IDS, SECOND_PAGE, COUNT -> 0;
        };
    return key - (merit << Integer.SIZE);
  }
}
