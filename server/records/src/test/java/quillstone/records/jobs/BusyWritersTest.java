package quillstone.records.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.index.Indices;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Documents;
import quillstone.model.document.Head;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Query;
import quillstone.model.store.SoleCollection;

/** A document is written again after each read of it, and every search finds it. */
class BusyWritersTest {
  private static final CollectionSpec SPEC = new CollectionSpec("filings", 1, Mapping.DEFAULT);

  private final Indices indices =
      new Indices(new SoleCollection(SPEC, new Majority(), (_, _, _) -> search()));
  private final Matches matches =
      new Matches(
          IndexBinding.byIdentity(indices, indices.known().catalog().entries().getFirst()),
          _ -> new Query.Term("body", "open"));
  private final JobProgress job = UnsettledMatchesTest.newJob();
  private final List<Version> takenDown = new ArrayList<>();
  private final List<Version> found = new ArrayList<>();

  /** The text of each version that a read meets. */
  private String textRead = "sealed";

  private boolean writesAfterSearches;
  private int writes = 1;

  @ParameterizedTest
  @ValueSource(strings = {"open", "sealed"})
  void aCopyTakesOnlyAVersionThatMatches(String text) {
    textRead = text;
    var reader = new MatchReader(matches, job);
    var taken = new HashMap<String, Change>();
    var obstacles = new HashMap<String, Outcome>();

    do {
      obstacles.clear();
      reader.read(List.of("1"), new Retries(), obstacles, taken::putAll);
    } while (!obstacles.isEmpty());

    assertThat(taken).hasSize(text.equals("open") ? 1 : 0);
  }

  @Test
  void aTakedownRemovesTheVersionThatWasFound() {
    takeDown();

    assertThat(takenDown).containsExactly(found.getLast());
  }

  @Test
  void orElseItFailsAndRemovesNone() {
    writesAfterSearches = true;

    takeDown();

    assertThat(takenDown).isEmpty();
    assertThat(job.httpStatus()).isEqualTo(409);
    assertThat(job.isOver()).as("the other matches are still taken down").isFalse();
  }

  private void takeDown() {
    new MatchChanger(
            matches,
            job,
            Action.TAKEDOWN,
            (id, _) -> new Write(Action.TAKEDOWN, id, 0, "{}".getBytes(UTF_8)))
        .change(List.of("1"));
  }

  private Version latest() {
    return new Version(false, 0, new Stamp(1, writes, writes));
  }

  private CompletableFuture<Answer> search() {
    found.add(latest());
    writes += writesAfterSearches ? 1 : 0;
    return completedFuture(UnsettledMatchesTest.answerOf(found.getLast()));
  }

  private final class Majority implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> sent, WriteTerms terms) {
      if (sent.getFirst().condition() instanceof Condition.Unchanged since
          && !since.equals(Condition.Unchanged.since(latest()))) {
        return completedFuture(
            List.of(new Outcome.Refused(Outcome.Reason.VERSION_CONFLICT, "it has changed")));
      }
      takenDown.add(latest());
      return completedFuture(
          List.of(new Outcome.Written(Head.absent(SPEC.keyOf("1")), true, new byte[0], false)));
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      byte[] source = ("{\"body\":\"" + textRead + "\"}").getBytes(UTF_8);
      var read = new Change(SPEC.keyOf("1"), latest(), source);
      writes++;
      return completedFuture(ids.stream().<Outcome>map(_ -> new Outcome.Found(read)).toList());
    }
  }
}
