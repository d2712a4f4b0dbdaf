package quillstone.microbench;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.search.ResultPages;

/** What is asked about a query's matches. */
enum HuntMode {
  TOP,
  COUNT,
  DEEP,
  NEWEST,
  OLDEST,
  NEXT,
  NEXT_NEWEST,
  BY_KIND_AND_DATE,
  BY_DOCKET,
  BY_PARTY,
  BY_PAGES,
  LAST_ID,
  DEEP_NEWEST,
  BY_SCORE_AND_DATE,
  HISTOGRAMS,
  PARTIES,
  DOCKETS;

  private static final int PAGE = 20;
  private static final List<Integer> HISTOGRAM_DAYS = List.of(1, 2, 7, 14, 30, 91, 365, 3650);
  private static final SortKey BY_ID = new SortKey(SortKey.ID, false);

  static HuntMode of(String label) {
    return valueOf(label.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** Whether it asks for the page after some hit, which its sort then ends with the id of. */
  boolean continues() {
    return this == NEXT || this == NEXT_NEWEST;
  }

  Search search(Query query) {
    return switch (this) {
      case TOP -> Search.top(query, PAGE, Fetch.NOTHING);
      case DEEP -> Search.top(query, 10_000, Fetch.NOTHING);
      case COUNT ->
          new Search(query, PAGE, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING);
      case NEWEST -> sorted(query, "published", true);
      case NEXT -> sorted(query, new SortKey(SortKey.SCORE, true), BY_ID);
      case NEXT_NEWEST -> sorted(query, new SortKey("published", true), BY_ID);
      case BY_KIND_AND_DATE ->
          sorted(query, new SortKey("kind", false), new SortKey("published", true));
      case OLDEST -> sorted(query, "published", false);
      case BY_DOCKET -> sorted(query, "docket", false);
      case BY_PARTY -> sorted(query, "party", true);
      case BY_PAGES -> sorted(query, "pages", true);
      case LAST_ID -> sorted(query, SortKey.ID, true);
      case DEEP_NEWEST ->
          new Search(query, 10_000, ResultPages.NEWEST_FIRST, null, 0, List.of(), Fetch.NOTHING);
      case BY_SCORE_AND_DATE ->
          sorted(query, new SortKey(SortKey.SCORE, true), new SortKey("published", true));
      case HISTOGRAMS -> counted(query, HISTOGRAM_DAYS.stream().map(HuntMode::histogram).toList());
      case PARTIES -> counted(query, List.of(new Facet.ByValue("party")));
      case DOCKETS -> counted(query, List.of(new Facet.ByValue("docket")));
    };
  }

  private static Search sorted(Query query, String field, boolean descending) {
    return sorted(query, new SortKey(field, descending));
  }

  private static Search sorted(Query query, SortKey... keys) {
    return new Search(query, PAGE, List.of(keys), null, 0, List.of(), Fetch.NOTHING);
  }

  private static Facet histogram(int days) {
    return new Facet.ByInterval("published", Duration.ofDays(days).toMillis());
  }

  private static Search counted(Query query, List<Facet> facets) {
    return new Search(query, 0, List.of(), null, 0, facets, Fetch.NOTHING);
  }
}
