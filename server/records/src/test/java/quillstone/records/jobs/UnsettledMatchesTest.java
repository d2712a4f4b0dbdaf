package quillstone.records.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.api.index.Indices;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.store.SoleCollection;

/** The one replica that is searched has a put that matches, and the majority one that does not. */
class UnsettledMatchesTest {
  private static final CollectionSpec SPEC = new CollectionSpec("filings", 1, Mapping.DEFAULT);
  private static final Change SEALED =
      new Change(SPEC.keyOf("1"), new Version(false, 0, new Stamp(1, 1, 11)), "{}".getBytes(UTF_8));
  private static final Version STRANDED = new Version(false, 0, new Stamp(1, 2, 22));

  /** What each search finds, until none is left. */
  private final Queue<Version> found = new ArrayDeque<>();

  private final List<Write> written = new ArrayList<>();
  private final Indices indices =
      new Indices(new SoleCollection(SPEC, new Majority(), (_, _, _) -> search()));
  private final Matches matches =
      Matches.allOf(
          IndexBinding.byIdentity(indices, indices.known().catalog().entries().getFirst()));
  private final JobProgress job = newJob();

  @Test
  void aCopyTakesOnlyTheVersionThatWasFound() {
    found.addAll(List.of(STRANDED, SEALED.version()));
    var reader = new MatchReader(matches, job);
    var obstacles = new HashMap<String, Outcome>();
    var taken = new HashMap<String, Change>();

    reader.read(List.of("1"), new Retries(), obstacles, taken::putAll);
    assertThat(taken).isEmpty();
    assertThat(obstacles).containsKey("1");

    reader.read(List.of("1"), new Retries(), new HashMap<>(), taken::putAll);
    assertThat(taken).containsKey("1");
  }

  @Test
  void aDeleteLooksAgainAndSparesTheOtherVersion() {
    found.add(STRANDED);

    new MatchChanger(
            matches, job, Action.DELETE, (id, _) -> new Write(Action.DELETE, id, 0, new byte[0]))
        .change(List.of("1"));

    assertThat(written).isEmpty();
  }

  static JobProgress newJob() {
    return new JobProgress(
        new JobProgress.Limits(false, Long.MAX_VALUE, -1),
        new JobProgress.Means(
            new JobMandate(Requester.INSIDE, () -> false, () -> 0),
            List.of(),
            new PageRoom(1),
            new PageRoom(1 << 20)));
  }

  private CompletableFuture<Answer> search() {
    return completedFuture(answerOf(found.poll()));
  }

  static Answer answerOf(@Nullable Version found) {
    List<Hit> hits = Stream.ofNullable(found).map(UnsettledMatchesTest::hitOf).toList();
    return new Answer.Found(Finding.Ranked.of(hits), new Coverage(1, SPEC.shards()));
  }

  private static Hit hitOf(Version version) {
    var revision = Condition.Unchanged.since(version);
    return new Hit(0, "1", 1, 1, List.of(), new byte[0], Map.of(), null, revision, null, false);
  }

  private final class Majority implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      written.addAll(writes);
      return completedFuture(List.of(Outcome.Refused.takenDown("1")));
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      return completedFuture(ids.stream().<Outcome>map(_ -> new Outcome.Found(SEALED)).toList());
    }
  }
}
