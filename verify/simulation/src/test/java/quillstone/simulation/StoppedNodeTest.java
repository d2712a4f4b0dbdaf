package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.oracle.Filing;

/** Six nodes, as {@code cluster up} lays them out. The client fails any answer that is late. */
class StoppedNodeTest {
  private static final int DOCUMENTS = 40;
  private static final Search ALL = Search.top(new Query.MatchAll(), 100, Fetch.SOURCE);

  private int serial;

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3", "n4", "n5", "n6"})
  void anyOneStoppedNodeLeavesAnswersCompleteAndInTime(String stopped) {
    Shape usual = Shape.withDefaults(6, 1000);
    List<Member> members = IntStream.rangeClosed(1, 6).mapToObj(StoppedNodeTest::member).toList();
    var script =
        new Script(
            new Shape(members, 6, 1000, usual.replication(), usual.control(), usual.scatter()));
    Client client = script.client(new NodeId(stopped.equals("n4") ? "n1" : "n4"));
    putAll(script, client);
    searchAll(script, client);

    script.world.machine(new NodeId(stopped)).pause();

    for (int i = 0; i < 30; i++) {
      searchAll(script, client);
    }
    putAll(script, client);
  }

  private void putAll(Script script, Client client) {
    List<Write> writes =
        IntStream.range(0, DOCUMENTS)
            .mapToObj(i -> new Write(Action.PUT, "filing-" + i, 0, Filing.source(++serial, 1)))
            .toList();
    assertThat(script.world.await(client.write(writes, 2 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  private static void searchAll(Script script, Client client) {
    var found = (Answer.Found) script.world.await(client.search(ALL, false, Client.SEARCH_NANOS));
    assertThat(found.coverage().partial()).as("%s", found.coverage()).isFalse();
    assertThat(found.ranked().hits()).hasSize(DOCUMENTS);
  }

  private static Member member(int number) {
    String name = "n" + number;
    List<Role> roles =
        number <= 3
            ? List.of(Role.DATA, Role.COORDINATOR, Role.CONTROLLER)
            : List.of(Role.DATA, Role.COORDINATOR);
    return new Member(new NodeId(name), "rack-" + number % 3, roles, name, name);
  }
}
