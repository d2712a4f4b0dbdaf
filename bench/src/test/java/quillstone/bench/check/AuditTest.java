package quillstone.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.testing.PlainLucene;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryLines;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.TextQuery;

/** The audit shares no ranking code with Lucene, so each checks the other. */
class AuditTest {
  private static final int DOCUMENTS = 4000;
  private static final long SENT = 100;

  private final Corpus corpus = new StandardCorpus(7);
  private final Ledger ledger = new Ledger(DOCUMENTS, 0, Share.ALL);
  private final Audit audit = new Audit(corpus, ledger, true);
  private final List<TextQuery> queries =
      Stream.generate(new QueryMix(QueryMix.Kind.UNIQUE, corpus, DOCUMENTS, 7)::next)
          .limit(500)
          .toList();

  @Test
  void agreesWithLucene() throws IOException {
    PlainLucene lucene = loaded(corpus, DOCUMENTS);

    assertThat(audit.check(answers(lucene, queries, 20, hits -> hits), SENT)).isEmpty();
  }

  @Test
  void catchesTheTwentyFirstHitInPlaceOfTheTwentiethEvenInATie() throws IOException {
    PlainLucene lucene = loaded(corpus, DOCUMENTS);
    List<TextQuery> full =
        queries.stream().filter(q -> lucene.search(q.requestBody(), 21).size() == 21).toList();
    List<Audit.Sample> honest = answers(lucene, full, 21, hits -> hits);
    assertThat(honest).anyMatch(s -> s.hits().get(19).score() == s.hits().get(20).score());

    List<Audit.Sample> lies = answers(lucene, full, 21, hits -> without(hits, 19));

    // A tie between documents with different terms cannot be told from rounding.
    assertThat(audit.check(lies, SENT).size()).isGreaterThan(full.size() * 98 / 100);
  }

  @Test
  void forgivesOldStatisticsOnlyWithinTheirWindow() throws IOException {
    PlainLucene lucene = loaded(corpus, DOCUMENTS);
    for (int number = 0; number < DOCUMENTS; number += 50) {
      Ledger.Entry write = ledger.begin(number, Ledger.Action.DELETE);
      lucene.delete(Corpus.id(number));
      ledger.end(write, Ledger.Status.ACKNOWLEDGED, SENT - 10);
    }
    lucene.refresh(); // Lucene's statistics still count the deleted documents.
    List<Audit.Sample> honest = answers(lucene, queries, 20, hits -> hits);
    List<Audit.Sample> lies = answers(lucene, queries, 21, hits -> without(hits, 0));

    assertThat(audit.check(honest, SENT - 20)).isEmpty();
    assertThat(audit.check(honest, SENT).size()).isGreaterThan(queries.size() * 9 / 10);
    assertThat(audit.check(lies, SENT - 20).size()).isGreaterThan(queries.size() * 9 / 10);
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
    List<Audit.Sample> samples = answers(loaded(real, real.size()), given, 20, hits -> hits);

    assertThat(given).hasSizeGreaterThan(900);
    assertThat(new Audit(real, new Ledger(real.size(), 0, Share.ALL), true).check(samples, SENT))
        .isEmpty();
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
      PlainLucene lucene, List<TextQuery> queries, int size, UnaryOperator<List<Hit>> edit) {
    return queries.stream()
        .map(q -> new Audit.Sample(q, SENT, edit.apply(lucene.search(q.requestBody(), size))))
        .toList();
  }

  private static List<Hit> without(List<Hit> hits, int index) {
    var rest = new ArrayList<>(hits);
    if (index < rest.size()) {
      rest.remove(index);
    }
    return rest;
  }
}
