package quillstone.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.any;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Action;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** A takedown has reached one replica only. */
class LevellingTest {
  private final Trio trio = new Trio();
  private final Trio.Front asking = trio.coordinator("asking");
  private final Fabric fabric = trio.world.fabric();
  private final Fabric.Rule noCopies = fabric.drop(any(Request.Fetch.class));

  @BeforeEach
  void strandATakedownOnA() {
    trio.mustWrite(put("1", "sealed"));
    var _ = fabric.drop(any(Request.Store.class).and(sent -> !sent.to().equals(A)));
    assertThat(trio.write(takedown("1"))).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void levellingIsCompleteOnlyOnceTheOthersHaveIt() {
    assertThat(level().complete()).isFalse();

    noCopies.lift();

    assertThat(level()).matches(Levelling::complete);
    assertThat(Action.TAKEDOWN).isIn(trio.heldBy(B, "1").action(), trio.heldBy(C, "1").action());
  }

  @Test
  void aThirdReplicaThatCannotTakeItIsMarked() {
    var _ = fabric.drop(any(Request.Fetch.class).and(sent -> sent.from().equals(C)));
    noCopies.lift();
    int shard = trio.heldBy(A, "1").key().shard();
    assertThat(trio.fresh(C).contains(shard)).isTrue();

    assertThat(level().complete()).isTrue();

    assertThat(trio.heldBy(B, "1").action()).isEqualTo(Action.TAKEDOWN);
    assertThat(trio.fresh(C).contains(shard)).isFalse();
  }

  @Test
  void aReplicaThatIsSilentIsNoSource() {
    var _ = fabric.drop(any(Request.Level.class).and(sent -> sent.to().equals(A)));

    Levelling result = level();

    assertThat(result.complete()).isTrue();
    assertThat(result.sources()).map(Levelling.Source::node).containsExactlyInAnyOrder(B, C);
  }

  @Test
  void hearingAllFailsForASilentReplicaAndNamesIt() {
    var silence = fabric.drop(any(Request.Level.class).and(sent -> sent.to().equals(A)));
    assertThat(levelAll()).matches(it -> !it.complete()).returns(List.of(A), Levelling::absent);

    silence.lift();
    noCopies.lift();

    assertThat(levelAll().complete()).isTrue();
    assertThat(Action.TAKEDOWN).isIn(trio.heldBy(B, "1").action(), trio.heldBy(C, "1").action());
  }

  private Levelling level() {
    return await(asking.documents().level(SECONDS.toNanos(10)));
  }

  private Levelling levelAll() {
    return await(asking.documents().levelAll(SECONDS.toNanos(10)));
  }

  private Levelling await(CompletableFuture<Levelling> result) {
    trio.await("the levelling", result::isDone);
    return result.join();
  }
}
