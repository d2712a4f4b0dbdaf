package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Part;
import quillstone.bench.workload.TextQuery.Syntax;
import quillstone.model.search.Query;

/**
 * What a query matches and how it scores, by OpenSearch's rules for its syntax. It is worked out
 * with none of the server's parsers, so that the audit checks those too.
 */
final class QueryMeaning {
  private final TextQuery query;
  private final boolean simple;

  QueryMeaning(TextQuery query) {
    this.query = query;
    this.simple = query.syntax() == Syntax.SIMPLE_QUERY_STRING;
  }

  Query whole() {
    Filter filter = query.filter();
    if (query.clauses().size() == 1 && filter == null) {
      return clause(query.clauses().getFirst());
    }
    var must = new ArrayList<>(clausesThat(Occur.MUST));
    var should = new ArrayList<>(clausesThat(Occur.SHOULD));
    List<Query> mustNot = clausesThat(Occur.MUST_NOT);
    if (simple) {
      // There, -a is a clause like the others, which gives 1 to each document without a.
      for (Query excluded : mustNot) {
        Query rest =
            new Query.Bool(
                List.of(), List.of(new Query.MatchAll()), List.of(), List.of(excluded), 0);
        (must.isEmpty() ? should : must).add(rest);
      }
    }
    return new Query.Bool(
        List.copyOf(must),
        List.copyOf(should),
        filter == null ? List.of() : filters(filter),
        simple ? List.of() : mustNot,
        must.isEmpty() ? 1 : 0);
  }

  private List<Query> clausesThat(Occur occur) {
    return query.clauses().stream().filter(c -> c.occur() == occur).map(this::clause).toList();
  }

  private Query clause(Clause clause) {
    return joined(Match.ANY, clause.alternatives().stream().map(this::part).toList());
  }

  private Query part(Part part) {
    boolean wordByWord =
        simple || (query.syntax() == Syntax.QUERY_STRING && query.onlyPart() == null);
    if (wordByWord && part.isLooseWords()) {
      return joined(
          part.match(),
          part.words().stream().map(word -> part(new Part(Match.ANY, List.of(word)))).toList());
    }
    return switch (query.fields()) {
      case TITLE -> inField(part, "title");
      case BODY -> inField(part, "body");
      case BOTH ->
          new Query.DisMax(
              List.of(
                  new Query.Boost(inField(part, "title"), TextQuery.TITLE_BOOST),
                  inField(part, "body")),
              simple && part.match() != Match.PHRASE ? 1 : 0);
    };
  }

  private static Query inField(Part part, String field) {
    List<String> words = part.words().stream().map(Clause.Word::text).toList();
    if (part.match() == Match.PREFIX) {
      return new Query.Wildcard(field, words.getFirst() + "*");
    }
    if (part.match() == Match.PHRASE && words.size() > 1) {
      List<Integer> positions = IntStream.range(0, words.size()).boxed().toList();
      return new Query.Phrase(field, words, positions, part.slop());
    }
    return joined(part.match(), words.stream().<Query>map(w -> new Query.Term(field, w)).toList());
  }

  private static Query joined(Match match, List<Query> queries) {
    if (queries.size() == 1) {
      return queries.getFirst();
    }
    return match == Match.ALL
        ? new Query.Bool(queries, List.of(), List.of(), List.of(), 0)
        : new Query.Bool(List.of(), queries, List.of(), List.of(), 0);
  }

  private static List<Query> filters(Filter filter) {
    return switch (filter) {
      case Filter.Kind(String kind) -> List.of(new Query.Term("kind", kind));
      case Filter.Source(String source) -> List.of(new Query.Term("source", source));
      case Filter.Published(int first, int last) ->
          List.of(
              new Query.Range(
                  "published",
                  TimeUnit.DAYS.toMillis(first),
                  TimeUnit.DAYS.toMillis(last + 1L) - 1));
      case Filter.Both(Filter first, Filter second) ->
          Stream.concat(filters(first).stream(), filters(second).stream()).toList();
    };
  }
}
