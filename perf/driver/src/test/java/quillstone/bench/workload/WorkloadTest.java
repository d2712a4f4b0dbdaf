package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final int DOCUMENTS = 40_000;

  private final Corpus corpus = new StandardCorpus(1);

  @Test
  void theWorkloadsHaveNotChangedSinceEarlierCommitsWereMeasured() {
    assertThat(checksum(StandardCorpus.narrow(1), QueryMix.Kind.NARROW_BUSY))
        .isEqualTo(3363100480L);
    assertThat(checksum(corpus, QueryMix.Kind.BUSY)).isEqualTo(832023250L);
    assertThat(checksum(corpus, QueryMix.Kind.PAGES)).isEqualTo(2600104132L);
    assertThat(checksum(corpus, QueryMix.Kind.LAWYERS)).isEqualTo(2855882034L);
  }

  @Test
  void aQuarterAreFormsWhoseTitlesRepeatAndAFewAreVeryLong() {
    List<Document> documents =
        IntStream.range(0, 200_000).parallel().mapToObj(n -> corpus.document(n, 0)).toList();
    List<String> titles = IntStream.range(0, DOCUMENTS).mapToObj(n -> corpus.title(n, 0)).toList();

    assertThat(share(titles, title -> title.contains(" v. "))).isBetween(0.1, 0.2);
    assertThat(share(titles, "Order"::equals)).isBetween(0.02, 0.07);
    assertThat(documents.stream().mapToInt(each -> each.body().length).max()).hasValue(50_000);
    assertThat(share(documents, each -> each.kind().equals("news"))).isCloseTo(0.5, within(0.03));
  }

  @Test
  void documentsAverage250WordsAndTheVocabularyKeepsGrowing() {
    var vocabulary = new BitSet();
    long words = 0;
    int early = 0;
    for (int number = 0; number < DOCUMENTS; number++) {
      int[] body = corpus.document(number, 0).body();
      words += body.length;
      Arrays.stream(body).forEach(vocabulary::set);
      early = number == DOCUMENTS / 10 ? vocabulary.cardinality() : early;
    }

    assertThat(words / (double) DOCUMENTS).isCloseTo(250, within(12.0));
    assertThat(Math.log10(vocabulary.cardinality() / (double) early)).isBetween(0.45, 0.7);
  }

  @Test
  void noTwoTermsAreSpelledAlike() {
    assertThat(IntStream.range(0, 300_000).mapToObj(corpus::word).distinct()).hasSize(300_000);
  }

  @Test
  void eachRevisionHasItsOwnTitle() {
    assertThat(IntStream.range(0, 1000).mapToObj(r -> corpus.title(5, r))).doesNotHaveDuplicates();
  }

  @Test
  void queriesHaveTheStandardShape() {
    List<TextQuery> queries = queries(QueryMix.Kind.UNIQUE, Share.ALL, 20_000);
    var lengths =
        queries.stream()
            .filter(query -> query.queryClass() != QueryClass.PARAGRAPH)
            .mapToInt(TextQuery::wordCount)
            .summaryStatistics();

    assertThat(lengths.getMin()).isEqualTo(1);
    assertThat(lengths.getMax()).isEqualTo(10);
    assertThat(lengths.getAverage()).isCloseTo(3, within(0.3));
    assertThat(share(queries, query -> query.filter() != null)).isCloseTo(0.4, within(0.02));
    assertThat(share(queries, query -> query.filter() instanceof Filter.Both)).isGreaterThan(0.03);
    assertThat(queries.stream().map(TextQuery::queryClass).distinct())
        .containsExactlyInAnyOrderElementsOf(EnumSet.range(QueryClass.OR, QueryClass.TITLE));
    assertThat(queries.stream().map(query -> List.of(query.fields(), query.syntax())).distinct())
        .hasSize(3 * 3);
  }

  @Test
  void aFifthOfPagesAreNewestFirst() {
    List<TextQuery> queries = queries(QueryMix.Kind.PAGES, Share.ALL, 5000);

    assertThat(queries).noneMatch(query -> query.page() == TextQuery.Page.TITLES);
    assertThat(share(queries, query -> query.page() == TextQuery.Page.NEWEST_FIRST))
        .isCloseTo(0.2, within(0.02));
  }

  @Test
  void fourInFiveLawyersQueriesHaveAPrefixAndMostAreLong() {
    List<TextQuery> queries = queries(QueryMix.Kind.LAWYERS, Share.ALL, 5000);

    assertThat(share(queries, query -> new String(query.requestBody(), UTF_8).contains("*")))
        .isCloseTo(0.8, within(0.02));
    assertThat(share(queries, query -> query.wordCount() > 7)).isBetween(0.5, 0.7);
  }

  @Test
  void theUniqueMixNeverRepeatsEvenAcrossDrivers() {
    var seen = new HashSet<TextQuery>(queries(QueryMix.Kind.UNIQUE, new Share(0, 2), 20_000));
    seen.addAll(queries(QueryMix.Kind.UNIQUE, new Share(1, 2), 20_000));

    assertThat(seen).hasSize(40_000);
  }

  @Test
  void theBusyMixRepeatsFourInTenAndCountsThem() {
    var mix = new QueryMix(QueryMix.Kind.BUSY, corpus, DOCUMENTS, 1);
    long distinct = Stream.generate(mix::next).limit(20_000).distinct().count();

    assertThat(mix.repeats()).isEqualTo(20_000 - distinct).isCloseTo(8000, within(300L));
  }

  @Test
  void writesFavourTopHitsAndStayWithinTheDriversShare() {
    var mix = new WriteMix(DOCUMENTS, DOCUMENTS, 1, new Share(1, 2));
    IntStream.range(0, 512).forEach(mix::sawTopHit);
    List<WriteMix.Write> writes = Stream.generate(mix::next).limit(10_000).toList();

    assertThat(writes).allMatch(write -> write.number() % 2 == 1);
    assertThat(share(writes, write -> write.number() < 512)).isBetween(0.22, 0.28);
  }

  @Test
  void writesComeInBurstsAt24ForEvery100Queries() {
    var arrivals = new Arrivals(5000, Arrivals.STANDARD_WRITES_PER_QUERY, 1);
    int[] writesByTenth = new int[600];
    int queries = 0;
    for (; arrivals.dueNanos() < 60e9; arrivals.advance()) {
      writesByTenth[(int) (arrivals.dueNanos() / 100_000_000)] += arrivals.isWrite() ? 1 : 0;
      queries += arrivals.isWrite() ? 0 : 1;
    }
    var writes = Arrays.stream(writesByTenth).summaryStatistics();

    assertThat(queries).isCloseTo(300_000, within(3000));
    assertThat(writes.getSum() / (double) queries).isCloseTo(0.24, within(0.005));
    assertThat(writes.getMax() / writes.getAverage()).isGreaterThan(3.5);
  }

  private static long checksum(Corpus corpus, QueryMix.Kind kind) {
    var sum = new CRC32();
    IntStream.range(0, 2000).forEach(number -> sum.update(corpus.source(number, number % 3)));
    var mix = new QueryMix(kind, corpus, DOCUMENTS, 1);
    IntStream.range(0, 2000).forEach(_ -> sum.update(mix.next().requestBody()));
    return sum.getValue();
  }

  private List<TextQuery> queries(QueryMix.Kind kind, Share share, int count) {
    var mix = new QueryMix(kind, corpus, DOCUMENTS, 1, share, List.of());
    return Stream.generate(mix::next).limit(count).toList();
  }

  private static <T> double share(List<T> all, Predicate<T> test) {
    return all.stream().filter(test).count() / (double) all.size();
  }
}
