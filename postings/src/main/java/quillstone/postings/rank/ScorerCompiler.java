package quillstone.postings.rank;

import java.util.List;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.postings.row.FieldNumbers;

/** Makes the scorer of a query that the outline has accepted. Boosts multiply on the way down. */
record ScorerCompiler(FieldNumbers fields, Statistics statistics, QueryOutline outline) {
  Scorer compile(Query query, float boost) {
    return switch (query) {
      case Query.Term(String field, String text) -> term(field, text, boost);
      case Query.Phrase phrase -> words(phrase.field(), phrase.terms(), phrase.positions(), boost);
      case Query.Terms(String field, List<String> texts) -> {
        var any = texts.stream().map(text -> term(field, text, 0)).toArray(Scorer[]::new);
        yield new Scorer.Constant(new Scorer.DisMax(any, 0), boost);
      }
      case Query.Range(String field, long min, long max) ->
          new Scorer.Range(fields.of(field), min, max, boost);
      case Query.Bool bool -> bool(bool, boost);
      case Query.DisMax(List<Query> clauses, float tieBreaker) ->
          new Scorer.DisMax(compile(clauses, boost), tieBreaker);
      case Query.Boost(Query inner, float factor) -> compile(inner, factor * boost);
      case Query.ConstantScore(Query inner) -> new Scorer.Constant(compile(inner, 0), boost);
      case Query.MatchNone _ -> new Scorer.DisMax(new Scorer[0], 0);
      case Query.TermRange _, Query.Wildcard _, Query.Ids _, Query.Exists _, Query.MatchAll _ ->
          throw new IllegalArgumentException("the outline declines " + query);
    };
  }

  private Scorer bool(Query.Bool bool, float boost) {
    int filters = bool.filter().size();
    var required = new Scorer[filters + bool.must().size()];
    for (int i = 0; i < required.length; i++) {
      required[i] =
          i < filters
              ? compile(bool.filter().get(i), 0)
              : compile(bool.must().get(i - filters), boost);
    }
    return new Scorer.Bool(
        required,
        compile(bool.should(), boost),
        compile(bool.mustNot(), 0),
        Math.max(bool.minimumShouldMatch(), required.length == 0 ? 1 : 0));
  }

  private Scorer[] compile(List<Query> clauses, float boost) {
    var scorers = new Scorer[clauses.size()];
    for (int i = 0; i < scorers.length; i++) {
      scorers[i] = compile(clauses.get(i), boost);
    }
    return scorers;
  }

  private Scorer term(String field, String text, float boost) {
    return words(field, List.of(text), List.of(0), boost);
  }

  private Scorer words(String field, List<String> texts, List<Integer> positions, float boost) {
    int[] distances = new int[texts.size()];
    var words = new Lookup[texts.size()];
    double idf = 0;
    for (int i = 0; i < words.length; i++) {
      words[i] = outline.lookup(field, texts.get(i));
      distances[i] = positions.get(i) - positions.getFirst();
      idf += statistics.idf(new Query.Term(field, texts.get(i)));
    }
    return new Scorer.Words(
        words,
        distances,
        new Bm25(
            boost * (float) idf,
            fields.mapping().k1(),
            fields.mapping().b(),
            statistics.averageLength(field),
            fields.isText(words[0].field())));
  }
}
