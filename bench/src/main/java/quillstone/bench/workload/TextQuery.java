package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Clause.Occur;
import quillstone.model.search.Query;

/**
 * One query of the workload.
 *
 * @param clauses at least one is required or optional; an optional one must match only if none is
 *     required
 */
public record TextQuery(QueryClass queryClass, List<Clause> clauses, @Nullable Filter filter) {
  public static final int TOP = 20;

  /** The body of a {@code _search} request for the top 20, with titles and versions. */
  public byte[] requestBody() {
    var json = new StringBuilder(384).append("{\"size\":").append(TOP);
    json.append(",\"_source\":[\"title\"],\"version\":true,\"track_total_hits\":false,\"query\":");
    if (isPlain()) {
      append(json, clauses.getFirst());
    } else {
      appendBool(json);
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  /** What a coordinator makes of {@link #requestBody}, to drive a ranker without one. */
  public Query analyzed() {
    if (isPlain()) {
      return analyzed(clauses.getFirst());
    }
    return new Query.Bool(
        analyzed(Occur.MUST),
        analyzed(Occur.SHOULD),
        filter == null ? List.of() : List.of(analyzed(filter)),
        analyzed(Occur.MUST_NOT),
        needsOptionalClause() ? 1 : 0);
  }

  public int wordCount() {
    return clauses.stream().mapToInt(clause -> clause.words().size()).sum();
  }

  private boolean needsOptionalClause() {
    return clauses.stream().noneMatch(clause -> clause.occur() == Occur.MUST);
  }

  /** Equal for queries that differ only in an order that does not matter. */
  long fingerprint() {
    long sum = filter == null ? 0 : Dice.hash(-1, filter.hashCode());
    for (Clause clause : clauses) {
      boolean ordered = clause.match() == Clause.Match.PHRASE;
      long words = 0;
      for (Clause.Word word : clause.words()) {
        words += Dice.hash(ordered ? words : 0, word.text().hashCode());
      }
      int match = clause.words().size() == 1 ? 0 : clause.match().name().hashCode();
      sum += Dice.hash(words + match, clause.occur().name().hashCode());
    }
    return sum;
  }

  private boolean isPlain() {
    return clauses.size() == 1 && filter == null;
  }

  private void appendBool(StringBuilder json) {
    json.append("{\"bool\":{");
    for (Occur occur : Occur.values()) {
      List<Clause> group = clausesThat(occur);
      if (!group.isEmpty()) {
        json.append('"').append(occur.name().toLowerCase(Locale.ROOT)).append("\":[");
        group.forEach(clause -> append(json, clause).append(','));
        json.setLength(json.length() - 1);
        json.append("],");
      }
    }
    if (needsOptionalClause()) {
      json.append("\"minimum_should_match\":1,");
    }
    if (filter != null) {
      json.append("\"filter\":[").append(json(filter)).append("],");
    }
    json.setLength(json.length() - 1);
    json.append("}}");
  }

  private List<Clause> clausesThat(Occur occur) {
    return clauses.stream().filter(clause -> clause.occur() == occur).toList();
  }

  private static StringBuilder append(StringBuilder json, Clause clause) {
    json.append("{\"multi_match\":{\"query\":").append(quoted(clause.text()));
    json.append(",\"fields\":[\"title^").append(Clause.TITLE_BOOST).append("\",\"body\"]");
    return json.append(
        switch (clause.match()) {
          case ANY -> "}}";
          case ALL -> ",\"operator\":\"and\"}}";
          case PHRASE -> ",\"type\":\"phrase\"}}";
        });
  }

  private static String json(Filter filter) {
    return switch (filter) {
      case Filter.Kind(String kind) -> "{\"term\":{\"kind\":" + quoted(kind) + "}}";
      case Filter.Source(String source) -> "{\"term\":{\"source\":" + quoted(source) + "}}";
      case Filter.Published(int first, int last) ->
          "{\"range\":{\"published\":{\"gte\":\""
              + LocalDate.ofEpochDay(first)
              + "\",\"lte\":\""
              + LocalDate.ofEpochDay(last)
              + "\"}}}";
    };
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private List<Query> analyzed(Occur occur) {
    return clausesThat(occur).stream().map(TextQuery::analyzed).toList();
  }

  private static Query analyzed(Clause clause) {
    Query title = new Query.Boost(analyzed(clause, "title"), Clause.TITLE_BOOST);
    return new Query.DisMax(List.of(title, analyzed(clause, "body")), 0);
  }

  private static Query analyzed(Clause clause, String field) {
    List<String> words = clause.words().stream().map(Clause.Word::text).toList();
    List<Query> terms = words.stream().<Query>map(word -> new Query.Term(field, word)).toList();
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    return switch (clause.match()) {
      case ANY -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
      case ALL -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
      case PHRASE ->
          new Query.Phrase(field, words, IntStream.range(0, words.size()).boxed().toList(), 0);
    };
  }

  private static Query analyzed(Filter filter) {
    return switch (filter) {
      case Filter.Kind(String kind) -> new Query.Term("kind", kind);
      case Filter.Source(String source) -> new Query.Term("source", source);
      case Filter.Published(int first, int last) ->
          new Query.Range(
              "published", TimeUnit.DAYS.toMillis(first), TimeUnit.DAYS.toMillis(last + 1L) - 1);
    };
  }
}
