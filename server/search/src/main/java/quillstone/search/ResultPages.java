package quillstone.search;

import java.util.List;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;

/** What a usual page of results asks of the default mapping, for warming up and for timing. */
public final class ResultPages {
  public static final int HITS = 20;
  public static final Fetch TITLES = Fetch.only("title");
  public static final Fetch SNIPPETS =
      new Fetch(
          true,
          List.of("title"),
          List.of(),
          List.of(new Fetch.Highlight("body", 150, 2, "<em>", "</em>", false)));
  public static final List<SortKey> NEWEST_FIRST = List.of(new SortKey("published", true));

  private static final List<Facet> FACETS =
      List.of(new Facet.ByValue("source"), new Facet.ByCalendar("published", Facet.Unit.YEAR));

  private ResultPages() {}

  /** The hits, the total and two facets. The text of the hits is timed apart. */
  public static Search firstRound(Query query, List<SortKey> sort) {
    return new Search(query, HITS, sort, null, Long.MAX_VALUE, FACETS, Fetch.NOTHING);
  }
}
