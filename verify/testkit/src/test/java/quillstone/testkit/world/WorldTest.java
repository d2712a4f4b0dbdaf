package quillstone.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;

class WorldTest {
  record Token(int hops) {}

  private static final Protocol<Token> TOKENS =
      new Protocol<>(1, Protocol.Traffic.CONTROL, Codec.of(Token.class));

  private final World world = new World(1);
  private final Machine a = world.machine("a");
  private final Machine b = world.machine("b");
  private final List<Object> seen = new ArrayList<>();

  @Test
  void aSeedGivesTheSameRunOfAThousandNodesAndAnotherSeedDoesNot() {
    assertThat(gossip(7)).isEqualTo(gossip(7)).isNotEqualTo(gossip(8));
  }

  @Test
  void aPausedNodeRunsNothingAndThenEverythingInOrder() {
    SimLoop loop = a.start().loop();
    a.pauseFor(SECONDS);
    loop.execute(() -> seen.add("first"));
    loop.execute(() -> seen.add("second"));
    loop.schedule(MILLIS, () -> seen.add(world.nanos()));
    loop.schedule(MILLIS, () -> seen.add("cancelled")).cancel();

    world.runFor(2 * SECONDS);

    assertThat(seen).containsExactly("first", "second", SECONDS);
  }

  @Test
  void aClockJumpHastensOnlyThatMachinesTimers() {
    a.start().loop().schedule(3 * SECONDS, () -> seen.add("a at " + world.nanos() / SECONDS));
    b.start().loop().schedule(2 * SECONDS, () -> seen.add("b at " + world.nanos() / SECONDS));
    a.jumpClock(2 * SECONDS);

    world.runFor(5 * SECONDS);

    assertThat(seen).containsExactly("a at 1", "b at 2");
  }

  @Test
  void aDeadProcessNeitherRunsNorSends() {
    Boot dead = a.start();
    listen(b.start());
    dead.loop().schedule(MILLIS, () -> seen.add("timer"));
    a.crash();
    a.start();
    dead.network().port(TOKENS).send(b.id(), new Token(1));

    world.runFor(SECONDS);

    assertThat(seen).isEmpty();
  }

  @Test
  void aCutWorksOneWayAndHeldMessagesArriveOnceReleased() {
    listen(a.start());
    listen(b.start());
    world.fabric().cut(a.id(), b.id());
    Fabric.Rule held = world.fabric().hold(envelope -> envelope.message().equals(new Token(3)));
    a.boot().network().port(TOKENS).send(b.id(), new Token(1));
    b.boot().network().port(TOKENS).send(a.id(), new Token(2));
    b.boot().network().port(TOKENS).send(a.id(), new Token(3));

    world.runFor(SECONDS);
    assertThat(seen).containsExactly(2);

    held.lift();
    world.runFor(SECONDS);
    assertThat(seen).containsExactly(2, 3);
  }

  private void listen(Boot boot) {
    boot.network().listen(TOKENS, boot.loop(), (_, token) -> seen.add(token.hops()));
  }

  private static long gossip(long seed) {
    var world = new World(seed);
    world.fabric().setLoss(0.01);
    world.fabric().setDuplication(0.01);
    world.fabric().setThroughCodecs(true);
    for (int i = 0; i < 1000; i++) {
      Boot boot = world.machine("n" + i).start();
      var port = boot.network().port(TOKENS);
      boot.network()
          .listen(
              TOKENS,
              boot.loop(),
              (_, token) -> {
                var next = new NodeId("n" + boot.loop().random().nextInt(1000));
                port.send(next, new Token(token.hops() + 1));
              });
      port.send(boot.network().self(), new Token(0));
    }
    world.runFor(10 * MILLIS);
    assertThat(world.steps()).isGreaterThan(10_000);
    return world.fingerprint();
  }
}
