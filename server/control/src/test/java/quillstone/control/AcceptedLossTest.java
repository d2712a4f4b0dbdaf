package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.control.Fleet.member;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.control.state.Delta;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Network;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** How a node that has joined takes the news that an operator has accepted a loss. */
class AcceptedLossTest {
  private static final NodeId CONTROLLER = new NodeId("c");
  private static final long CLUSTER = 7;

  private final World world = new World(1);
  private final Network.Port<Reply> replies =
      world.machine(CONTROLLER).start().network().port(Reply.PROTOCOL);

  @Test
  void aNodeStopsAtOnce() {
    Member member = member(1, 1, Role.COORDINATOR);
    join(member);

    tell(member, new Position(Position.nextEra(1), 9));

    assertThatThrownBy(() -> world.runFor(100 * MILLIS))
        .hasStackTraceContaining("start the node again");
  }

  @Test
  void aControllerStaysUntilTheOthersCanHaveHeardAndTakesNothingMeanwhile() {
    Member member = member(1, 1, Role.CONTROLLER);
    ControlClient client = join(member);
    Position held = client.state().position();

    tell(member, new Position(Position.nextEra(1), 9));
    world.runFor(100 * MILLIS);
    tell(member, new Position(1, 5));
    world.runFor(SECONDS);

    assertThat(client.state().position()).isEqualTo(held);
    assertThatThrownBy(() -> world.runFor(2 * SECONDS))
        .hasStackTraceContaining("start the node again");
  }

  private ControlClient join(Member member) {
    Boot boot = world.machine(member.id()).start();
    ControlClient client =
        ControlClient.start(
            boot.loop(),
            boot.network(),
            boot.disk(),
            member,
            List.of(CONTROLLER),
            ControlSettings.DEFAULT,
            new SimpleMeterRegistry());
    world.runFor(100 * MILLIS);
    tell(member, new Position(1, 3));
    world.await(client.joined());
    return client;
  }

  private void tell(Member member, Position position) {
    var whole =
        new Delta(
            CLUSTER,
            Position.START,
            position,
            new CollectionSpec("archive", 1, Mapping.DEFAULT),
            null,
            false,
            null,
            null,
            null,
            true,
            true,
            List.of(member),
            0,
            List.of(),
            Map.of(),
            null);
    replies.send(member.id(), new Reply.Update(true, whole));
  }
}
