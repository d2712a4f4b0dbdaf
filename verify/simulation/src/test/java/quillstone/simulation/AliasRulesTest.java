package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.store.CollectionAdmin;

class AliasRulesTest {
  private final Script script = new Script();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatHasMissedAChangeOfAliasesGetsNoAnswerFromTheirIndex(boolean soHasAReplica) {
    script.acknowledge(script.put());
    script.fabric.drop(sentBy(K).and(soHasAReplica ? to(Y, A) : to(Y)));
    script.world.runFor(SECONDS);
    assertThat(script.search().coverage().partial()).as("before the change").isFalse();

    var embargo = new Alias.Add(0, "public", "{\"match_none\":{}}", null);
    var terms = new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);
    CollectionAdmin admin = script.cluster.node(X).front().collections();
    assertThat(script.world.await(admin.changeAliases(List.of(embargo), false, terms))).isTrue();

    for (int replica = 0; replica < 3; replica++) {
      assertThat(script.search().coverage().covered()).isEmpty();
    }
    script.healAndRecover();
    assertThat(script.search().coverage().partial()).isFalse();
  }
}
