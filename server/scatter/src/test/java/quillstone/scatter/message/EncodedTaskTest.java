package quillstone.scatter.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class EncodedTaskTest {
  record Message(List<EncodedTask> tasks) {}

  private static final Codec<Message> MESSAGE = Codec.of(Message.class);

  private final SplittableRandom random = new SplittableRandom(1);
  private final RandomCorpus corpus = new RandomCorpus(random, RandomCorpus.RICH_MAPPING, 4);
  private final RandomQueries queries = new RandomQueries(random, corpus);

  EncodedTaskTest() {
    var _ = corpus.add(100);
  }

  @Test
  void anyTaskArrivesUnchangedThroughARelay() {
    for (int i = 0; i < 200; i++) {
      List<Task> tasks = randomTasks();
      var relayed = new ArrayList<>(MESSAGE.decode(encode(tasks)).tasks());
      relayed.removeFirst();

      assertThat(MESSAGE.decode(MESSAGE.encode(new Message(relayed))).tasks())
          .map(EncodedTask::task)
          .isEqualTo(tasks.subList(1, tasks.size()));
    }
  }

  @Test
  void damagedBytesAreRefusedAsMalformedOrReadAsSomeTask() {
    for (int i = 0; i < 2_000; i++) {
      byte[] bytes = encode(randomTasks());
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

      Throwable thrown = catchThrowable(() -> MESSAGE.decode(bytes));

      assertThat(thrown == null || thrown instanceof MalformedException).as("%s", thrown).isTrue();
    }
  }

  @Test
  void aLongQueryBesideTheMainOneMakesATaskLong() {
    var ids = new Query.Ids(IntStream.range(10_000, 20_000).mapToObj(Integer::toString).toList());
    var all = new Query.MatchAll();
    List<Facet> facets = List.of(new Facet.Filtered(ids, new Facet.ByValue("kind")));
    List<Task> tasks =
        List.of(
            rank(Search.top(all, 20, Fetch.NOTHING).refinedBy(new Refinement(ids, null, null))),
            rank(new Search(all, 0, List.of(), null, 0, facets, Fetch.NOTHING)));

    List<EncodedTask> arrived = MESSAGE.decode(encode(tasks)).tasks();

    assertThat(arrived).map(EncodedTask::longBytes).allMatch(bytes -> bytes > 50_000);
    assertThat(arrived).map(EncodedTask::task).isEqualTo(tasks);
  }

  @Test
  void threeWordsInTwoFieldsTakeUnder65Bytes() {
    var tasks = new ArrayList<Task>();
    for (int i = 0; i < 20; i++) {
      var both = List.of(new Query.Boost(anyOf("title", i), 2), anyOf("body", i));
      tasks.add(rank(Search.top(new Query.DisMax(both, 0), 20, Fetch.only("title"))));
    }

    assertThat(encode(tasks).length / tasks.size()).isLessThan(65);
  }

  private static Query anyOf(String field, int number) {
    List<Query> terms =
        IntStream.range(0, 3)
            .<Query>mapToObj(i -> new Query.Term(field, "wor" + i + number))
            .toList();
    return new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
  }

  private List<Task> randomTasks() {
    var tasks = new ArrayList<Task>();
    for (int i = 0; i < 6; i++) {
      Search search = queries.search(queries.any());
      tasks.add(i == 3 ? new Task.Measure(List.copyOf(ScoredTerms.of(search))) : rank(search));
    }
    return tasks;
  }

  private Task rank(Search search) {
    var statistics = new Statistics(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (Query.Term term : ScoredTerms.of(search)) {
      statistics.fields().put(term.field(), new Statistics.Field(5_000_000, 1_250_000_000));
      statistics.documentFrequencies().put(term, random.nextLong(100_000));
    }
    return new Task.Rank(search, statistics, ScoreFloor.of(random.nextFloat(20)));
  }

  private static byte[] encode(List<Task> tasks) {
    return MESSAGE.encode(new Message(tasks.stream().map(EncodedTask::new).toList()));
  }
}
