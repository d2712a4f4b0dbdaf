package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

class RestoredTiesTest {
  private final List<Write> sent = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatWinsATieAnswersToTheSameRoutings(boolean any) {
    Write copy = new Write(Action.PUT, "d", 5, new byte[] {1}).forAnyRouting(any).asRestored();

    new RestoredTies(new Tied(), () -> 0).write(List.of(copy), 1_000).join();

    assertThat(sent).map(Write::anyRouting).containsExactly(any, any);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 5})
  void aRoutedCopyNeitherYieldsToAPutWithNoRoutingNorReplacesIt(long external) {
    Write copy = new Write(Action.PUT, "d", external, new byte[] {1}).withRouting("a").asRestored();

    assertThatThrownBy(new RestoredTies(new Tied(), () -> 0).write(List.of(copy), 1_000)::join)
        .hasMessageContaining("[d] has a routing in the backup");
    assertThat(sent).hasSize(1);
  }

  /** Has a client's put of version 5. */
  private final class Tied implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      sent.addAll(writes);
      return completedFuture(List.of(new Outcome.Refused(Outcome.Reason.VERSION_CONFLICT, "tie")));
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      var version = new Version(false, 0, 5, new Stamp(1, 1, 1), new Stamp(0, 0, 1), 0);
      return completedFuture(
          List.of(new Outcome.Found(new Change(new Key(0, "d"), version, new byte[] {2}))));
    }
  }
}
