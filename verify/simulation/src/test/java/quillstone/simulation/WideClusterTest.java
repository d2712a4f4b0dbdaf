package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.replication.message.Request;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimNode;
import quillstone.testkit.world.Delay;

/** What one group's life may cost the rest of a cluster. */
class WideClusterTest {
  @Test
  void aRestartCostsOnlyItsOwnGroupTheProofByMarks() {
    Shape usual = Shape.withDefaults(6, 2);
    var script =
        new Script(
            new Shape(
                usual.members(), 6, 2, usual.replication(), usual.control(), usual.scatter()));
    NodeId peer = script.group().members().getLast();
    NodeId stranger = script.cluster.groups().getLast().members().getFirst();
    script.world.runFor(SECONDS);
    Evidence.ByMarks before = gather(script);
    script.fabric.cut(K, peer);
    script.fabric.cut(K, stranger);

    script.restart(A);
    Evidence.ByMarks after = gather(script);

    assertThat(provenAtOnce(script, peer, before)).isEqualTo(ShardSet.of(0));
    assertThat(provenAtOnce(script, peer, after)).isEqualTo(ShardSet.EMPTY);
    assertThat(provenAtOnce(script, stranger, after)).isEqualTo(ShardSet.of(1));
    assertThat(((Evidence.ByMarks) after.about(ShardSet.of(1))).newViews()).isEmpty();
    for (int i = 0; i < 2; i++) {
      script.world.runFor(2 * SECONDS);
      after = gather(script);
    }
    assertThat(after.newViews()).as("once the news has had time to spread").isEmpty();
  }

  @Test
  void controllersThatHaveNotAppliedAMarkStillTellOfIt() {
    Shape usual = Shape.withDefaults(3, 1);
    var members = new ArrayList<>(usual.members());
    Stream.of("l", "m")
        .forEach(
            name ->
                members.add(
                    new Member(new NodeId(name), name, List.of(Role.CONTROLLER), name, name)));
    int readsByMarks = 0;
    for (int trial = 1; trial <= 10; trial++) {
      var script =
          new Script(
              new Shape(members, 3, 1, usual.replication(), usual.control(), usual.scatter()));
      script.world.runFor(SECONDS + trial * 7L * MILLIS);
      script.cluster.register().setLatency(Delay.between(0, trial * 20L * MILLIS));
      script.fabric.drop(
          Script.to(Y)
              .and(
                  sent ->
                      !(sent.message() instanceof Reply.Reading reading
                          && reading.delta() == null)));
      script.acknowledgeWithout(C, script.takedown());

      if (script.world.await(script.cluster.node(Y).front().evidence().gather())
          instanceof Evidence.ByMarks read) {
        assertThat(read.doubts(C, Script.SHARD)).isTrue();
        assertThat(read.doubts(C, ShardSet.ALL.minus(Script.SHARD))).isFalse();
        readsByMarks++;
      }
    }
    assertThat(readsByMarks).isPositive();
  }

  @Test
  void aFollowerThatFewWritesReachAsksTwiceInFiveSeconds() {
    var script = new Script();
    var asked = new ArrayList<Long>();
    var follows = Script.any(Request.Follow.class).and(Script.sentBy(A)).and(Script.to(B));
    script.fabric.watch(
        sent -> {
          if (follows.test(sent)) {
            asked.add(script.world.nanos());
          }
        });
    long began = script.world.nanos();
    for (int i = 0; i < 200; i++) {
      script.acknowledge(script.put());
      script.world.runFor(50 * MILLIS);
    }

    List<Long> settled = asked.stream().filter(nanos -> nanos > began + 5 * SECONDS).toList();
    assertThat(settled).hasSize(2);
    assertThat(settled.getLast() - settled.getFirst()).isBetween(2_500 * MILLIS, 2_550 * MILLIS);
  }

  private static Evidence.ByMarks gather(Script script) {
    return (Evidence.ByMarks)
        script.world.await(script.cluster.node(X).front().evidence().gather());
  }

  private static ShardSet provenAtOnce(Script script, NodeId node, Evidence evidence) {
    List<ShardSet> proven = new ArrayList<>();
    var verdict =
        new Prover.Verdict() {
          @Override
          public void fresh(ShardSet shards) {
            proven.add(shards);
          }

          @Override
          public void unproven(ShardSet shards) {}
        };
    SimNode.Data data = script.cluster.node(node).data();
    data.loop().execute(() -> data.replica().prove(ShardSet.range(0, 2), evidence, 0, verdict));
    script.world.runFor(MILLIS);
    return ShardSet.unionOf(proven, shards -> shards);
  }
}
