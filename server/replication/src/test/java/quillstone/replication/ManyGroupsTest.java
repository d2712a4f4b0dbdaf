package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.C;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.DoubleAccumulator;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.ShardSet;

class ManyGroupsTest {
  private Trio trio = new Trio();

  private void giveEachShardAGroupThatCLacks() {
    for (int shard : Trio.ALL) {
      Group group =
          trio.groups().stream()
              .filter(each -> each.shards().contains(shard))
              .findAny()
              .orElseThrow();
      var _ = trio.controllers.apply(new ShardCommand.Lost(C, group.view(), ShardSet.of(shard)));
    }
    assertThat(trio.groups()).hasSize(8);
  }

  @Test
  void answersThatComeTogetherFromSeveralPeersAreTakenOnlyWhileTheIntakeHasRoom() {
    trio = new Trio(Trio.SMALL);
    int documentBytes = 500_000;
    trio.machine(C).crash();
    for (int i = 0; i < 16; i++) {
      trio.mustWrite(List.of(Trio.put("d" + i, "x".repeat(documentBytes))));
    }
    giveEachShardAGroupThatCLacks();
    var mostBytes = new DoubleAccumulator(Math::max, 0);
    var unanswered =
        trio.world.fabric().hold(envelope -> envelope.message().toString().contains("=Bodies["));
    trio.start(C);
    trio.world.runFor(SECONDS / 2);

    unanswered.lift();
    var _ =
        trio.world.runUntil(
            () -> {
              mostBytes.accumulate(trio.measured("quillstone.replica.intake.bytes"));
              return trio.documentsOn(C) == 16;
            },
            600 * SECONDS);

    assertThat(mostBytes.get()).isBetween(1.0 * documentBytes, 1.1 * documentBytes);
    trio.awaitServing(C);
    assertThat(trio.documentsOn(C)).isEqualTo(16);
  }

  @Test
  void aNodeThatReturnsTakesOnlyAFewGroupsFromEachPeerAtOnce() {
    trio.machine(C).crash();
    trio.mustWrite(Trio.puts("d", 200));
    giveEachShardAGroupThatCLacks();
    var questions = new HashSet<String>();
    trio.world
        .fabric()
        .watch(
            envelope -> {
              String text = envelope.message().toString();
              if (text.contains("=Fetch[") || text.contains("=Export[")) {
                questions.add(text);
              }
            });
    var unanswered =
        trio.world
            .fabric()
            .hold(
                envelope -> envelope.message().toString().matches("(?s).*=(Bodies|Exported)\\[.*"));

    trio.start(C);
    trio.await("it asks", () -> !questions.isEmpty());
    trio.world.runFor(SECONDS / 10);
    assertThat(questions).hasSizeBetween(2, 4);

    unanswered.lift();
    trio.awaitServing(C);
    assertThat(trio.documentsOn(C)).isEqualTo(200);
  }
}
