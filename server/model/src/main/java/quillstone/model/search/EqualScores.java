package quillstone.model.search;

import java.util.List;
import quillstone.model.schema.Mapping;

/** Tells the queries that give every match the same score. */
public final class EqualScores {
  private EqualScores() {}

  public static boolean in(Query query, Mapping mapping) {
    return switch (query) {
      case Query.Term term -> {
        Mapping.Field field = mapping.field(term.field());
        yield field != null && field.type() == Mapping.Type.KEYWORD;
      }
      case Query.Phrase _,
          Query.Proximity _,
          Query.DisMax _,
          Query.Draft _,
          Query.LaterFields _,
          Query.LaterTerms _ ->
          false;
      case Query.Boost boost -> in(boost.query(), mapping);
      case Query.Bool bool -> bool.should().isEmpty() && inEach(bool.must(), mapping);
      case Query.ConstantScore _,
          Query.Terms _,
          Query.TermRange _,
          Query.Wildcard _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.HashedIds _,
          Query.Range _,
          Query.Ids _,
          Query.Ranges _,
          Query.Exists _,
          Query.MatchAll _,
          Query.MatchNone _ ->
          true;
    };
  }

  private static boolean inEach(List<Query> clauses, Mapping mapping) {
    for (int i = 0; i < clauses.size(); i++) {
      if (!in(clauses.get(i), mapping)) {
        return false;
      }
    }
    return true;
  }
}
