package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Change;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.HitOrder;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.testkit.search.PlainIndex;
import quillstone.testkit.search.RealText;

class RealTextTest {
  private static final Pattern CLAUSE =
      Pattern.compile("([+-]?)(?:\"([^\"]*)\"(?:~(\\d+))?|(\\S+))");
  private static final int TOP = 20;

  /** Every query is tried with -Dstride=1. */
  private static final int STRIDE = Integer.getInteger("stride", 5);

  @TempDir Path folder;

  @Test
  void theTopTwentyEqualThoseOfOnePlainLuceneIndexBitForBit() throws IOException {
    assumeTrue(RealText.isPresent(), RealText.FOLDER + " is absent");
    var collection = new CollectionSpec("archive", 12, Mapping.DEFAULT);
    List<Change> documents = RealText.documents(collection.shardCount());
    var plain = new PlainIndex(collection.mapping(), documents);
    List<String> queries = RealText.queries();
    int answered = 0;
    try (var index = new TestIndex(folder, collection, 24 << 20)) {
      index.apply(documents);
      for (int i = 0; i < queries.size(); i += STRIDE) {
        Query query = LuceneRewrite.of(parse(queries.get(i)));
        var measured = (Finding.Measured) index.run(index.measureOf(query), index.all);
        var task = new Task.Rank(Search.top(query, TOP, Fetch.NOTHING), measured.statistics(), 0);
        var found = (Finding.Ranked) index.run(task, index.all);

        assertThat(found.hits().stream().map(hit -> Map.entry(hit.id(), hit.score())).toList())
            .as(queries.get(i))
            .isEqualTo(best(plain.scores(query)));
        answered += found.hits().isEmpty() ? 0 : 1;
      }
    }
    assertThat(answered).isGreaterThan(queries.size() / STRIDE / 2);
  }

  private static List<Map.Entry<String, Float>> best(Map<String, Float> scores) {
    return scores.entrySet().stream()
        .sorted(
            Map.Entry.<String, Float>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey, HitOrder::compareText))
        .limit(TOP)
        .toList();
  }

  private static Query parse(String text) {
    Map<String, List<Query>> clauses =
        Map.of("+", new ArrayList<>(), "", new ArrayList<>(), "-", new ArrayList<>());
    for (Matcher clause = CLAUSE.matcher(text); clause.find(); ) {
      String words = clause.group(2) == null ? clause.group(4) : clause.group(2);
      int slop = clause.group(3) == null ? 0 : Integer.parseInt(clause.group(3));
      clauses.get(clause.group(1)).add(leaf(words, slop));
    }
    return new Query.Bool(clauses.get("+"), clauses.get(""), List.of(), clauses.get("-"), 0);
  }

  private static Query leaf(String words, int slop) {
    if (words.contains("*")) {
      return new Query.Wildcard("body", words);
    }
    List<Token> tokens = Analyzers.tokens(Mapping.Analysis.FOLDED, words, 100);
    return switch (tokens.size()) {
      case 0 -> new Query.MatchNone();
      case 1 -> new Query.Term("body", tokens.getFirst().term());
      default ->
          new Query.Phrase(
              "body",
              tokens.stream().map(Token::term).toList(),
              tokens.stream().map(Token::position).toList(),
              slop);
    };
  }
}
