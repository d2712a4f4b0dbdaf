package quillstone.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.bench.testing.PlainLucene;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.QueryLines;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.TextQuery;

/** The audit shares no parsing or ranking code with Lucene, so each checks the other. */
class AuditTest {
  private static final int DOCUMENTS = 4000;
  private static final long SENT = 100;
  private static final Corpus CORPUS = new StandardCorpus(7);

  private static PlainLucene unchanged;

  private final Ledger ledger = new Ledger(DOCUMENTS, 0, Share.ALL);
  private final Audit audit = new Audit(CORPUS, ledger, true);

  @BeforeAll
  static void load() throws IOException {
    unchanged = loaded(CORPUS, DOCUMENTS);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNIQUE", "PAGES", "LAWYERS", "NARROW_UNIQUE"})
  void agreesWithLucene(QueryMix.Kind kind) {
    List<TextQuery> queries = drawn(kind, kind == QueryMix.Kind.UNIQUE ? 1500 : 200);
    List<Audit.Sample> samples = answers(unchanged, queries, 20, _ -> {});

    assertThat(audit.check(samples, SENT)).isEmpty();
    assertThat(samples.stream().filter(sample -> sample.answer().hits().isEmpty()).count())
        .as("queries that find nothing")
        .isLessThan(queries.size() / 8);
  }

  @ParameterizedTest
  @EnumSource(names = {"OR", "TITLE", "PREFIX", "NEWEST_FIRST"})
  void catchesTheTwentyFirstHitInPlaceOfTheTwentiethEvenInATie(QueryClass queryClass) {
    var kind = queryClass == QueryClass.NEWEST_FIRST ? QueryMix.Kind.PAGES : QueryMix.Kind.UNIQUE;
    var mix = new QueryMix(kind, CORPUS, DOCUMENTS, 7);
    List<TextQuery> full = withMoreThanAPage(Stream.generate(() -> mix.next(queryClass)), 100);
    assertThat(answers(unchanged, full, 21, _ -> {}))
        .extracting(sample -> sample.answer().hits())
        .anyMatch(
            hits ->
                Float.compare(hits.get(19).score(), hits.get(20).score()) == 0
                    && hits.get(19).sortValue() == hits.get(20).sortValue());

    List<Audit.Sample> lies = answers(unchanged, full, 21, answer -> hits(answer).remove(19));

    // A tie between documents with different terms cannot be told from rounding.
    assertThat(audit.check(lies, SENT).size()).isGreaterThanOrEqualTo(full.size() * 98 / 100);
  }

  @Test
  void catchesAnyWrongPartOfAPage() {
    var mix = new QueryMix(QueryMix.Kind.PAGES, CORPUS, DOCUMENTS, 7);
    Stream<TextQuery> inBodies =
        Stream.generate(() -> mix.next(QueryClass.OR))
            .filter(query -> query.filter() == null && query.fields() == TextQuery.Fields.BODY);
    List<TextQuery> pages = withMoreThanAPage(inBodies, 5);
    List<Consumer<ObjectNode>> counts =
        List.of(
            answer -> addOne(answer.at("/hits/total"), "value"),
            answer -> addOne(answer.at("/aggregations/sources/buckets/0"), "doc_count"),
            answer -> addOne(answer.at("/aggregations/years/buckets/0"), "doc_count"),
            answer -> answer.withArray("/aggregations/sources/buckets").remove(0),
            answer -> answer.withArray("/aggregations/years/buckets").remove(0));
    List<Consumer<ObjectNode>> snippets =
        List.of(
            answer -> answer.withArray("/hits/hits/0/highlight/body").removeAll(),
            answer -> answer.withArray("/hits/hits/0/highlight/body").add("of another version"),
            answer -> answer.withArray("/hits/hits/0/highlight/body").add("<em> </em>"));

    for (Consumer<ObjectNode> lie : Stream.concat(counts.stream(), snippets.stream()).toList()) {
      assertThat(audit.check(answers(unchanged, pages, 20, lie), SENT))
          .hasSameSizeAs(pages)
          .extracting(Violation::kind)
          .containsOnly(
              counts.contains(lie) ? Violation.Kind.WRONG_COUNT : Violation.Kind.WRONG_SNIPPET);
    }
  }

  @Test
  void forgivesOldStatisticsOnlyWithinTheirWindow() throws IOException {
    List<TextQuery> queries = drawn(QueryMix.Kind.NARROW_UNIQUE, 500);
    PlainLucene lucene = loaded(CORPUS, DOCUMENTS);
    for (int number = 0; number < DOCUMENTS; number += 50) {
      lucene.delete(Corpus.id(number));
    }
    deleteInLedger(SENT - 10);
    lucene.refresh(); // Lucene's statistics still count the deleted documents.
    List<Audit.Sample> honest = answers(lucene, queries, 20, _ -> {});
    List<Audit.Sample> lies = answers(lucene, queries, 21, answer -> hits(answer).remove(0));

    assertThat(audit.check(honest, SENT - 20)).isEmpty();
    assertThat(audit.check(honest, SENT).size()).isGreaterThan(queries.size() * 9 / 10);
    assertThat(audit.check(lies, SENT - 20).size()).isGreaterThan(queries.size() * 9 / 10);
  }

  @Test
  void aCountMayReflectAWriteOnlyIfThatBeganBeforeTheAnswerCame() throws IOException {
    PlainLucene lucene = loaded(CORPUS, DOCUMENTS);
    for (int number = 0; number < DOCUMENTS; number += 50) {
      lucene.delete(Corpus.id(number));
    }
    lucene.refresh();
    deleteInLedger(SENT + 10);
    var mix = new QueryMix(QueryMix.Kind.PAGES, CORPUS, DOCUMENTS, 7);
    List<TextQuery> pages =
        Stream.generate(() -> mix.next(QueryClass.PARAGRAPH))
            .filter(query -> query.filter() == null)
            .limit(3)
            .toList();
    List<Audit.Sample> after = answers(lucene, pages, 20, _ -> {});
    List<Audit.Sample> tooEarly =
        after.stream().map(each -> new Audit.Sample(each.query(), SENT, 0, each.answer())).toList();

    assertThat(audit.check(answers(unchanged, pages, 20, _ -> {}), SENT)).isEmpty();
    assertThat(audit.check(after, SENT)).isEmpty();
    assertThat(audit.check(tooEarly, SENT)).hasSameSizeAs(pages);
  }

  @Test
  void forgivesLucenesRoundingOfAFaintMatchInALongText(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("long.ndjson");
    Files.write(
        file,
        IntStream.range(0, 2000)
            .mapToObj(
                n -> n < 10 ? "rare " + "x ".repeat(30 + n) + "word" + " y".repeat(5000) : "z")
            .map(body -> "{\"title\":\"t\",\"body\":\"" + body + "\"}")
            .toList());
    TextCorpus corpus = TextCorpus.read(List.of(file));
    List<Clause.Word> words =
        QueryLines.parse("rare word", corpus).orElseThrow().clauses().getFirst().words();
    var near =
        new Clause(Clause.Occur.MUST, List.of(new Clause.Part(Clause.Match.PHRASE, words, 50)));
    var query = new TextQuery(QueryClass.PROXIMITY, List.of(near), null);
    List<Audit.Sample> samples = answers(loaded(corpus, 2000), List.of(query), 20, _ -> {});

    assertThat(samples.getFirst().answer().hits()).hasSize(10);
    assertThat(new Audit(corpus, new Ledger(2000, 0, Share.ALL), true).check(samples, SENT))
        .isEmpty();
  }

  @Test
  void agreesWithLuceneOnRealTextAndQueries() throws IOException {
    Path data = Path.of(System.getProperty("quillstone.home"), "../shared/data");
    assumeTrue(Files.isDirectory(data), "no real text at " + data);
    TextCorpus real = TextCorpus.read(List.of(data.resolve("wikinews.ndjson.gz")));
    List<TextQuery> given =
        Files.readAllLines(data.resolve("queries-search-benchmark-game.txt")).stream()
            .flatMap(line -> QueryLines.parse(line, real).stream())
            .toList();
    Stream<TextQuery> drawn =
        Stream.of(QueryMix.Kind.PAGES, QueryMix.Kind.LAWYERS)
            .flatMap(
                kind -> Stream.generate(new QueryMix(kind, real, real.size(), 7)::next).limit(200));
    List<Audit.Sample> samples =
        answers(
            loaded(real, real.size()), Stream.concat(given.stream(), drawn).toList(), 20, _ -> {});

    assertThat(given).hasSizeGreaterThan(900);
    assertThat(new Audit(real, new Ledger(real.size(), 0, Share.ALL), true).check(samples, SENT))
        .isEmpty();
  }

  private void deleteInLedger(long acknowledgedNanos) {
    for (int number = 0; number < DOCUMENTS; number += 50) {
      Ledger.Entry write = ledger.begin(number, Ledger.Action.DELETE);
      ledger.end(write, Ledger.Status.ACKNOWLEDGED, acknowledgedNanos);
    }
  }

  private static List<TextQuery> drawn(QueryMix.Kind kind, int count) {
    return Stream.generate(new QueryMix(kind, CORPUS, DOCUMENTS, 7)::next).limit(count).toList();
  }

  private static List<TextQuery> withMoreThanAPage(Stream<TextQuery> queries, int count) {
    return queries
        .filter(query -> hits(unchanged.search(query.requestBody(), 21)).size() == 21)
        .limit(count)
        .toList();
  }

  private static PlainLucene loaded(Corpus corpus, int documents) throws IOException {
    var lucene = new PlainLucene();
    for (int number = 0; number < documents; number++) {
      lucene.put(Corpus.id(number), 1, corpus.source(number, 0));
    }
    lucene.refresh();
    return lucene;
  }

  private static List<Audit.Sample> answers(
      PlainLucene lucene, List<TextQuery> queries, int size, Consumer<ObjectNode> edit) {
    return queries.stream().map(query -> answer(lucene, query, size, edit)).toList();
  }

  private static Audit.Sample answer(
      PlainLucene lucene, TextQuery query, int size, Consumer<ObjectNode> edit) {
    ObjectNode answer = lucene.search(query.requestBody(), size);
    edit.accept(answer);
    try {
      SearchAnswer parsed = SearchAnswer.parse(answer.toString().getBytes(UTF_8));
      return new Audit.Sample(query, SENT, Long.MAX_VALUE, parsed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ArrayNode hits(ObjectNode answer) {
    return answer.withArray("/hits/hits");
  }

  private static void addOne(JsonNode object, String field) {
    ((ObjectNode) object).put(field, object.path(field).asLong() + 1);
  }
}
