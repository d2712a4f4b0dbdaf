package quillstone.model.search;

import java.util.List;
import java.util.Objects;
import quillstone.model.search.Fetch.Highlight;

/**
 * About the heap that a parsed search takes at a node until it is answered. Its body is no guide to
 * that, since a few bytes can name a thousand fields.
 */
public final class SearchWeight {
  /** With its statistics and its encoded form. */
  private static final long CLAUSE_BYTES = 256;

  private static final long VALUE_BYTES = 64;

  /** The sizes above allow for a text of this length. */
  private static final int SHORT_CHARS = 16;

  /** Each field is sent with its own copy of the tags. */
  private static final long TAG_CHAR_BYTES = 5;

  private SearchWeight() {}

  public static long of(Search search) {
    long bytes = of(search.query()) + of(SideQueries.of(search));
    for (int i = 0; i < search.facets().size(); i++) {
      bytes += FacetWeight.withoutFilters(search.facets().get(i));
    }
    return bytes + ofTags(search.fetch());
  }

  /** What a further search adds, which fetches this. */
  public static long of(Fetch fetch) {
    return ofTags(fetch)
        + of(fetch.highlights().stream().map(Highlight::query).filter(Objects::nonNull).toList());
  }

  private static long ofTags(Fetch fetch) {
    long bytes = 0;
    for (Highlight field : fetch.highlights()) {
      bytes +=
          VALUE_BYTES * (1 + field.matchedFields().size())
              + TAG_CHAR_BYTES * (field.preTag().length() + field.postTag().length());
    }
    return bytes;
  }

  public static long of(Query query) {
    return switch (query) {
      case Query.Bool bool ->
          of(bool.must()) + of(bool.should()) + of(bool.filter()) + of(bool.mustNot());
      case Query.DisMax best -> of(best.clauses());
      case Query.Boost boosted -> of(boosted.query());
      case Query.ConstantScore constant -> of(constant.query());
      case Query.Phrase phrase -> CLAUSE_BYTES * phrase.terms().size();
      case Query.Terms terms -> CLAUSE_BYTES + ofValues(terms.texts());
      case Query.Ids ids -> CLAUSE_BYTES + ofValues(ids.ids());
      case Query.Ranges ranges -> CLAUSE_BYTES + VALUE_BYTES * ranges.mins().size();
      case Query.Draft(QueryDraft.OpenProximity open) -> of(open.query());
      case Query.Draft(QueryDraft draft) -> CLAUSE_BYTES * QueryDraft.sizeOf(draft);
      case Query.Proximity near -> of(near.rule());
      case Query.Term term -> CLAUSE_BYTES + beyondShort(term.text());
      case Query.Regexp pattern -> CLAUSE_BYTES + beyondShort(pattern.pattern());
      case Query.LaterFields later ->
          CLAUSE_BYTES
              + beyondShort(later.text().json())
              + ofValues(later.fields().patterns())
              + of(later.text().lookedUp());
      case Query.LaterTerms later ->
          CLAUSE_BYTES + ofValues(later.listed()) + (later.among() == null ? 0 : of(later.among()));
      case Query.Fuzzy _,
          Query.HashedIds _,
          Query.Range _,
          Query.TermRange _,
          Query.Wildcard _,
          Query.Exists _,
          Query.MatchAll _,
          Query.MatchNone _ ->
          CLAUSE_BYTES;
    };
  }

  public static long of(List<? extends Query> clauses) {
    long bytes = 0;
    for (Query clause : clauses) {
      bytes += of(clause);
    }
    return bytes;
  }

  private static long ofValues(List<String> values) {
    long bytes = VALUE_BYTES * values.size();
    for (String value : values) {
      bytes += beyondShort(value);
    }
    return bytes;
  }

  /** It is held as text, and encoded too. */
  private static long beyondShort(String text) {
    return 2L * Math.max(0, text.length() - SHORT_CHARS);
  }

  private static long of(ProximityRule rule) {
    return rule instanceof ProximityRule.Word(Query terms)
        ? of(terms)
        : VALUE_BYTES + ProximityRule.partsOf(rule).stream().mapToLong(SearchWeight::of).sum();
  }
}
