package quillstone.model.search;

import java.util.List;
import quillstone.model.search.Fetch.Highlight;

/**
 * About the heap that a parsed search takes at a node until it is answered. Its body is no guide to
 * that, since a few bytes can name a thousand fields.
 */
public final class SearchWeight {
  /** With its statistics and its encoded form. */
  private static final long CLAUSE_BYTES = 256;

  private static final long VALUE_BYTES = 64;

  /** Each field is sent with its own copy of the tags. */
  private static final long TAG_CHAR_BYTES = 5;

  private SearchWeight() {}

  public static long of(Search search) {
    long bytes = of(search.query()) + of(SideQueries.of(search));
    for (Highlight field : search.fetch().highlights()) {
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
      case Query.Terms terms -> CLAUSE_BYTES + VALUE_BYTES * terms.texts().size();
      case Query.Ids ids -> CLAUSE_BYTES + VALUE_BYTES * ids.ids().size();
      case Query.Ranges ranges -> CLAUSE_BYTES + VALUE_BYTES * ranges.mins().size();
      case Query.Draft(QueryDraft.OpenProximity open) -> of(open.query());
      case Query.Draft(QueryDraft draft) -> CLAUSE_BYTES * QueryDraft.sizeOf(draft);
      case Query.Proximity near -> of(near.rule());
      case Query.Term _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.LaterFields _,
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

  private static long of(ProximityRule rule) {
    return rule instanceof ProximityRule.Word(Query terms)
        ? of(terms)
        : VALUE_BYTES + ProximityRule.partsOf(rule).stream().mapToLong(SearchWeight::of).sum();
  }
}
