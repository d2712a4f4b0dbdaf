package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.C;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashSet;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.ShardSet;

class ManyGroupsTest {
  private final Trio trio = new Trio();

  @Test
  void aNodeThatReturnsTakesOnlyAFewGroupsFromEachPeerAtOnce() {
    trio.machine(C).crash();
    trio.mustWrite(Trio.puts("d", 200));
    for (int shard : Trio.ALL) {
      Group group =
          trio.groups().stream()
              .filter(each -> each.shards().contains(shard))
              .findAny()
              .orElseThrow();
      var _ = trio.controllers.apply(new ShardCommand.Lost(C, group.view(), ShardSet.of(shard)));
    }
    assertThat(trio.groups()).hasSize(8);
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
