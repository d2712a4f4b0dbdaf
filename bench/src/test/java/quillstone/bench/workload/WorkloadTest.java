package quillstone.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.BitSet;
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
  void theWorkloadHasNotChangedSinceEarlierCommitsWereMeasured() {
    var sum = new CRC32();
    IntStream.range(0, 2000).forEach(number -> sum.update(corpus.source(number, number % 3)));
    queries(QueryMix.Kind.BUSY, Share.ALL, 2000).forEach(query -> sum.update(query.requestBody()));

    assertThat(sum.getValue()).isEqualTo(3363100480L);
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

    assertThat(words / (double) DOCUMENTS).isCloseTo(250, within(8.0));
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
    var lengths = queries.stream().mapToInt(TextQuery::wordCount).summaryStatistics();

    assertThat(lengths.getMin()).isEqualTo(1);
    assertThat(lengths.getMax()).isEqualTo(10);
    assertThat(lengths.getAverage()).isCloseTo(3, within(0.15));
    assertThat(share(queries, query -> query.filter() != null)).isCloseTo(0.4, within(0.02));
    assertThat(queries.stream().map(TextQuery::queryClass).distinct())
        .containsExactlyInAnyOrder(QueryClass.values());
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

  private List<TextQuery> queries(QueryMix.Kind kind, Share share, int count) {
    var mix = new QueryMix(kind, corpus, DOCUMENTS, 1, share, List.of());
    return Stream.generate(mix::next).limit(count).toList();
  }

  private static <T> double share(List<T> all, Predicate<T> test) {
    return all.stream().filter(test).count() / (double) all.size();
  }
}
