package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordSlices;
import quillstone.model.store.ShardSearcher;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/**
 * Three coordinators over shards in which every word gains a holder each second. So the count that
 * a query was scored on tells its age, and whether each shard was counted exactly once.
 */
class WordTableTest {
  private static final int SHARDS = 20;
  private static final int WORDS = 200_000;
  private static final long FIRST_HOLDERS = 100;

  private final World world = new World(1);
  private ShardMap map = Maps.of(6, 3, 3, SHARDS, 1);
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final Map<String, Searches> coordinators = new LinkedHashMap<>();
  private final TreeSet<String> words = new TreeSet<>();
  private final Map<Integer, TreeSet<String>> bySlice = new HashMap<>();
  private long shardDocuments = 50_000;
  private long roundNanos;
  private double slowShare;
  private int nextWord;
  private long wordsCounted;

  WordTableTest() {
    IntStream.range(0, WORDS).forEach(number -> words.add(word(number)));
    for (String word : words) {
      bySlice.computeIfAbsent(WordSlices.of(new BytesRef(word)), _ -> new TreeSet<>()).add(word);
    }
    world.fabric().setThroughCodecs(true);
    for (Member member : map.members()) {
      Boot boot = world.machine(member.id()).start();
      if (member.has(Role.DATA)) {
        SearchLeaf.start(
            boot.loop(),
            boot.network(),
            (shards, _, _, verdict) -> verdict.fresh(shards),
            jobs -> jobs.forEach(job -> run(job, boot.loop())),
            meters);
      } else {
        startCoordinator(boot, member.id().name());
      }
    }
  }

  private void startCoordinator(Boot boot, String name) {
    coordinators.put(
        name,
        SearchCoordinator.start(
                boot.loop(),
                boot.network(),
                () -> map,
                () -> CompletableFuture.completedFuture(new Evidence.ByPeer()),
                ScatterSettings.DEFAULT,
                meters)
            .searchesOf(map.allShards()));
  }

  @Test
  void newQueriesStopSurveyingWithinSecondsAndCoordinatorsShareTheCounting() {
    assertThat(surveyedShare(10)).isPositive();
    assertThat(wordsCounted).as("once in each copyset").isEqualTo(2L * WORDS);
    assertThat(surveyedShare(150)).isZero();
  }

  @Test
  void othersTakeOverTheSlicesOfALostCoordinatorBeforeTheyExpire() {
    var _ = surveyedShare(10);
    coordinators.remove("c1");
    world.machine("c1").kill();

    assertThat(surveyedShare(100)).isZero();
  }

  @Test
  void aCensusThatWasHeldUpOnItsWayIsNotTakenForNew() {
    var held = world.fabric().hold(sent -> sent.protocol().id() == 44);
    var _ = surveyedShare(5);
    held.lift();
    held = world.fabric().hold(sent -> sent.protocol().id() == 44);
    var _ = surveyedShare(70);
    held.lift();

    assertThat(surveyedShare(20)).isZero();
  }

  @Test
  void leavesThatTakeSecondsForASliceStillFillTheTable() {
    roundNanos = SECONDS;
    var _ = surveyedShare(70);

    assertThat(listed()).isGreaterThan(WORDS / 2);
  }

  @Test
  void slowShardsAndPausesSendNoQueryOnASurvey() {
    slowShare = 0.01;
    var _ = surveyedShare(10);
    List<Member> leaves = map.members().stream().filter(each -> each.has(Role.DATA)).toList();
    for (int pause = 0; pause < 30; pause++) {
      world.machine(leaves.get(pause % leaves.size()).id()).pauseFor(SECONDS);
      assertThat(surveyedShare(4)).isZero();
    }
  }

  @Test
  void aWordThatNoDocumentHoldsNeedsNoSurveyEither() {
    var _ = surveyedShare(10);
    double before = surveys();

    assertThat(search("c0", "no-such-word")).isLessThanOrEqualTo(1);
    assertThat(surveys()).isEqualTo(before);
  }

  @Test
  void aCoordinatorThatStartsCopiesTheWholeTableAtOnce() {
    var _ = surveyedShare(10);
    roundNanos = SECONDS;
    world.machine("c1").kill();
    startCoordinator(world.machine("c1").start(), "c1");
    var _ = surveyedShare(3);

    assertThat(surveyedShare(5)).isZero();
  }

  @Test
  void thereIsNoCensusWhileSomeNodeIsOfAnEarlierRelease() {
    var members = new ArrayList<>(map.members());
    Member last = members.removeLast();
    members.add(new Member(last.id(), last.rack(), last.roles(), "", "", 7));
    map = new ShardMap(map.revision(), members, map.copysets());

    assertThat(surveyedShare(10)).isEqualTo(1);
    assertThat(wordsCounted).isZero();
  }

  @Test
  void aCountIsNotUsedOnceTheCollectionHasGrown() {
    var _ = surveyedShare(10);
    shardDocuments *= 2;
    world.runFor(3 * SECONDS);

    assertThat(search("c0", word(nextWord++))).isEqualTo(SHARDS * holders());
  }

  @Test
  void aSmallCollectionHasNoTable() {
    shardDocuments = 2_000;

    assertThat(surveyedShare(10)).isEqualTo(1);
    assertThat(wordsCounted).isZero();
  }

  @Test
  void erasedWordsLeaveTheTableAndAnIdleClusterKeepsNone() {
    var _ = surveyedShare(10);
    assertThat(listed()).isEqualTo(WORDS);

    IntStream.range(WORDS - 1000, WORDS).forEach(number -> words.remove(word(number)));
    var _ = surveyedShare(55);
    assertThat(listed()).isEqualTo(WORDS - 1000);

    world.runFor(200 * SECONDS);
    long counted = wordsCounted;
    world.runFor(200 * SECONDS);
    assertThat(listed()).isZero();
    assertThat(wordsCounted).isEqualTo(counted);
  }

  /** Asks each coordinator for a new word ten times a second, and checks each count's age. */
  private double surveyedShare(int seconds) {
    double before = surveys();
    int first = nextWord;
    for (long end = world.nanos() + seconds * SECONDS; world.nanos() < end; ) {
      for (String coordinator : coordinators.keySet()) {
        long count = search(coordinator, word(nextWord++));
        assertThat(count).isBetween(SHARDS * (holders() - 56), SHARDS * holders());
      }
      world.runFor(100 * MILLIS);
    }
    return (surveys() - before) / (nextWord - first);
  }

  private double surveys() {
    return meters.counter("quillstone.search.statistics", "from", "shards").count();
  }

  /** Returns the count that the word was scored on. */
  private long search(String coordinator, String word) {
    var term = new Query.Term("body", word);
    long deadlineNanos = world.machine(coordinator).nanos() + 250 * MILLIS;
    var answer =
        coordinators
            .get(coordinator)
            .search(Search.top(term, 1, Fetch.NOTHING), false, deadlineNanos);
    return ((Answer.Found) world.await(answer)).statistics().documentFrequencies().get(term);
  }

  private long listed() {
    return (long) meters.get("quillstone.search.common.words").gauge().value();
  }

  private static String word(int number) {
    return new StringBuilder(Integer.toString(number, 36)).reverse().toString();
  }

  private long holders() {
    return FIRST_HOLDERS + world.nanos() / SECONDS;
  }

  private long holders(String word, int shards) {
    return words.contains(word) ? shards * holders() : 0;
  }

  private void run(ShardSearcher.Job job, Loop loop) {
    ShardSet late = job.shards().filter(_ -> world.random().nextDouble() < slowShare);
    for (ShardSet shards : List.of(job.shards().minus(late), late)) {
      if (!shards.isEmpty()) {
        Finding finding = find(job.task(), shards.size());
        long nanos =
            shards.equals(late) ? SECONDS : finding instanceof Finding.Tallied ? roundNanos : 0;
        loop.schedule(nanos, () -> job.answer(shards, finding));
      }
    }
  }

  private Finding find(Task task, int shards) {
    var totals = new Statistics.Field(shards * shardDocuments, 100L * shards * shardDocuments);
    return switch (task) {
      case Task.Rank _, Task.Read _, Task.Expand _ -> Finding.empty(task);
      case Task.Measure(List<Query.Term> terms) -> {
        var counts = new LinkedHashMap<Query.Term, Long>();
        terms.forEach(term -> counts.put(term, holders(term.text(), shards)));
        yield new Finding.Measured(new Statistics(Map.of("body", totals), counts));
      }
      case Task.Tally(int slice, byte[] from, int most) -> {
        var counts = new WordCounts.Builder(1);
        var rest =
            bySlice
                .getOrDefault(slice, new TreeSet<>())
                .tailSet(new String(from, UTF_8))
                .iterator();
        // The parts of a hedged round end at different words.
        for (int left = most - shards; left > 0 && rest.hasNext(); left--) {
          String word = rest.next();
          if (words.contains(word)) {
            counts.add(new BytesRef(word), new long[] {holders(word, shards)});
            wordsCounted++;
          }
        }
        yield new Finding.Tallied(
            Map.of("body", totals),
            List.of(counts.build()),
            rest.hasNext() ? rest.next().getBytes(UTF_8) : null);
      }
    };
  }
}
