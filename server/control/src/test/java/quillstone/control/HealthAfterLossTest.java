package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardSet;

class HealthAfterLossTest extends SoloCluster {
  @Test
  void aNodeIsNamedUntilItHasDeclaredThatNothingOfItsIsLeftOut() {
    found(3, 12);
    serveAll(3);
    assertThat(problems()).isEmpty();

    dataNodes(3, 3).forEach(member -> world.machine(member.id()).crash());
    world.machine(FRONT.id()).crash();
    log.enterNextEra();
    log.propose(new byte[0]);
    world.runFor(SECOND);
    start(FRONT);
    dataNodes(3, 3).forEach(this::start);
    clients.values().forEach(client -> world.await(client.joined()));
    serveAll(3);
    assertThat(problems()).hasSize(3);

    declare(1, ShardSet.EMPTY);
    declare(2, ShardSet.EMPTY);
    declare(3, client(3).state().catalog().shards());
    assertThat(problems()).singleElement().asString().startsWith("n3 may have");
  }

  private void declare(int number, ShardSet held) {
    world.await(client(number).submit(new ShardCommand.Predates(node(number), held), SECOND));
  }

  private List<String> problems() {
    return status(1).problems().stream().map(HealthProblem::description).toList();
  }
}
