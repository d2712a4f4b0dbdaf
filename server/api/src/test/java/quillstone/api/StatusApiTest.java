package quillstone.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.RawClient.Reply;
import quillstone.api.status.ClusterStatus;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.FaultsApi;
import quillstone.api.status.NodesApi;
import quillstone.api.status.StatusApi;
import quillstone.http.Access;
import quillstone.http.Caller;
import quillstone.http.HttpServer;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.transport.fault.Fault;
import quillstone.transport.fault.Faults;

class StatusApiTest {
  private static final ShardSet ALL = ShardSet.range(0, Served.COLLECTION.shardCount());

  @AutoClose private final Served served;
  private final RawClient client;
  private volatile List<HealthProblem> problems = List.of();
  private volatile List<Node> nodes =
      List.of(node("n1", true, ALL), node("n2", false, ALL), node("n3", true, ShardSet.of(0)));

  StatusApiTest() throws IOException {
    served = Served.starting();
    client = served.client;
    ClusterStatus status =
        () ->
            completedFuture(
                new ClusterStatus.Snapshot(Served.COLLECTION, nodes, List.of("w"), problems));
    served.server.serve(StatusApi.routes(new NodeId("n1"), status));
    served.server.serve(
        new NodesApi(new NodeId("n1"), status, _ -> completedFuture(Map.of())).routes());
    served.server.serve(StatusApi.metrics(() -> "up 1\n"));
  }

  @Test
  void onlyTheRootWaitsForTheNodeToBeReady() throws IOException {
    assertThat(client.call("GET /metrics").body()).isEqualTo("up 1\n");
    assertThat(client.call("GET /").status()).isEqualTo(503);
    served.server.ready();
    assertThat(client.call("GET /").at("/name").asText()).isEqualTo("n1");
  }

  /** HAProxy's check is an OPTIONS over HTTP/1.0, of the root or of the path that it is given. */
  @ParameterizedTest
  @CsvSource({
    "/, 'GET,HEAD'",
    "/_cluster/health?local=true, 'GET,HEAD'",
    "/archive/_takedown/1, POST"
  })
  void optionsIsAnsweredWheneverTheRootIs(String path, String allowed) throws IOException {
    assertThat(client.call("OPTIONS " + path).status()).isEqualTo(503);
    served.server.ready();
    try (var balancer = served.connect()) {
      balancer.write("OPTIONS " + path + " HTTP/1.0\r\n\r\n");
      Reply reply = balancer.read();
      assertThat(reply.status()).isEqualTo(200);
      assertThat(reply.headers()).containsEntry("allow", allowed);
    }
    assertThat(client.call("OPTIONS *").status()).isEqualTo(200);
    assertThat(client.call("OPTIONS /_no/such/path").status()).isEqualTo(400);
    assertThat(served.collection.size()).isZero();

    var cutOff = CompletableFuture.completedFuture(Optional.of("cut off"));
    served.server.serve(List.of(StatusApi.root(new NodeId("n1"), () -> cutOff)));
    assertThat(client.call("OPTIONS " + path).status()).isEqualTo(503);
  }

  @Test
  void theRootNamesItsCluster() throws IOException {
    served.server.belongTo("3f9c51d07a2be846");
    served.server.ready();

    assertThat(client.call("GET /").at("/cluster_uuid").asText()).isEqualTo("3f9c51d07a2be846");
  }

  @Test
  void healthIsRedWhileAShardLacksAMajorityAndCanBeAwaited() throws IOException {
    Reply red =
        served.callAndWait(
            "GET /_cluster/health?wait_for_status=yellow&timeout=1ms", "", Duration.ofMillis(1));
    assertThat(red.status()).isEqualTo(408);
    assertThat(red.body()).contains("\"red\"", "\"unassigned_shards\":8", "\"active_shards\":9");

    client.send("GET /_cluster/health?wait_for_status=yellow", new byte[0]);
    nodes = List.of(node("n1", true, ALL), node("n2", false, ALL), node("n3", true, ALL));
    assertThat(client.read().at("/status").asText()).isEqualTo("yellow");
    assertThat(client.call("GET /_cluster/health").at("/warnings/0").asText())
        .isEqualTo("These nodes hold replicas, and are away: n2.");
    nodes = List.of(node("n1", true, ALL), node("n2", true, ALL), node("n3", true, ALL));
    assertThat(client.call("GET /_cluster/health").at("/status").asText()).isEqualTo("green");
  }

  @Test
  void aMoveIsCountedAndItsEndCanBeAwaited() throws IOException {
    Node source = node("n3", true, ALL);
    var moving =
        new Node(source.member(), true, false, ALL, ALL, ShardSet.of(2).union(ShardSet.of(5)));
    nodes = List.of(node("n1", true, ALL), node("n2", true, ALL), moving);
    String wait = "GET /_cluster/health?wait_for_no_relocating_shards=true";

    Reply during = served.callAndWait(wait + "&timeout=1ms", "", Duration.ofMillis(1));
    assertThat(during.status()).isEqualTo(408);
    assertThat(during.body()).contains("\"green\"", "\"relocating_shards\":2");
    assertThat(client.call("GET /_cat/shards?format=json").at("").findValuesAsText("state"))
        .filteredOn("RELOCATING"::equals)
        .hasSize(2);

    client.send(wait, new byte[0]);
    nodes = List.of(node("n1", true, ALL), node("n2", true, ALL), source);
    assertThat(client.read().at("/relocating_shards").asInt(-1)).isZero();
  }

  @Test
  void healthTakesTheColourOfItsWorstProblem() throws IOException {
    problems = List.of(HealthProblem.yellow("y"));
    assertThat(client.call("GET /_cluster/health").at("/status").asText()).isEqualTo("red");

    nodes = List.of(node("n1", true, ALL), node("n2", true, ALL), node("n3", true, ALL));
    assertThat(client.call("GET /_cluster/health").at("/status").asText()).isEqualTo("yellow");

    problems = List.of(HealthProblem.yellow("w"), HealthProblem.red("r"));
    assertThat(client.call("GET /_cluster/health").body())
        .contains("\"status\":\"red\"", "\"warnings\":[\"r\",\"w\"]");
  }

  @ParameterizedTest
  @CsvSource({"/_cluster/health", "/_cluster/health/archive"})
  void aLimitedKeyReadsNoWarningThatMayNameAnotherIndex(String path) throws IOException {
    var guest = new Caller("guest", Set.of(Access.READ), List.of("archive"));
    var snapshot =
        new ClusterStatus.Snapshot(
            Served.COLLECTION,
            List.of(node("n1", true, ALL), node("n2", false, ALL), node("n3", true, ALL)),
            List.of("[merger] waits"),
            List.of(HealthProblem.red("[merger] is being restored")));
    try (var limited =
        Served.ready(
            s ->
                new HttpServer.Settings(
                    s.address(), null, _ -> guest, 9, 1 << 20, Duration.ofMinutes(1)))) {
      limited.server.serve(StatusApi.routes(new NodeId("n1"), () -> completedFuture(snapshot)));

      assertThat(limited.client.call("GET " + path).body())
          .contains("\"status\":\"red\"", "are away: n2")
          .doesNotContain("merger");
    }
  }

  @Test
  void catListsEveryReplicaAndNode() throws IOException {
    assertThat(client.call("GET /_cat/shards?format=json").at("").findValuesAsText("state"))
        .hasSize(24)
        .endsWith("STARTED", "UNASSIGNED", "INITIALIZING");
    assertThat(client.call("GET /_cat/nodes?v&h=name,state").body())
        .isEqualTo("name state\nn1   up\nn2   down\nn3   up\n");
  }

  @ParameterizedTest
  @CsvSource({"/_nodes/_all/http", "/_nodes/stats", "/_cat/nodes", "/_cat/shards"})
  void anUnknownListOfNodesIsNoEmptyOne(String path) throws IOException {
    served.server.ready();
    assertThat(client.call("GET " + path).status()).isEqualTo(200);
    nodes = List.of();

    assertThat(client.call("GET " + path).status()).isEqualTo(503);
  }

  /** Sniffing clients send nothing to a node whose only role is to manage. */
  @Test
  void aCoordinatorNeverLooksLikeADedicatedManager() throws IOException {
    served.server.ready();
    List<Role> roles = List.of(Role.COORDINATOR, Role.CONTROLLER);
    var front = new Member(new NodeId("n1"), "r1", roles, "h:1", "http://h:2");
    nodes = List.of(new Node(front, true, true, ShardSet.EMPTY, ShardSet.EMPTY, ShardSet.EMPTY));

    assertThat(client.call("GET /_nodes/_all/http").at("/nodes/n1/roles"))
        .hasToString("[\"cluster_manager\",\"ingest\"]");
  }

  @Test
  void faultsAreAddedAndCleared() throws IOException {
    var faults = new Faults();
    served.server.serve(FaultsApi.routes(faults));
    var _ = client.call("POST /_faults", "{'kind':'cut','peers':['n2'],'direction':'in'}");
    assertThat(client.call("POST /_faults", "{'kind':'lag','share':1}").reason()).contains("share");
    assertThat(faults.active())
        .containsExactly(new Fault.Cut(Set.of(new NodeId("n2")), true, false));
    var _ = client.call("DELETE /_faults");
    assertThat(faults.active()).isEmpty();
  }

  @Test
  void faultsAre404UnlessSwitchedOn() throws IOException {
    served.server.serve(FaultsApi.routes(null));
    assertThat(client.call("POST /_faults", "{'kind':'lag'}").status()).isEqualTo(404);
  }

  private static Node node(String name, boolean up, ShardSet started) {
    var member = new Member(new NodeId(name), "r1", List.of(Role.DATA), "h:1", "http://h:2");
    return new Node(member, up, false, ALL, started, ShardSet.EMPTY);
  }

  @Test
  void aWaitForHealthEndsWhenItsClientHangsUp() throws IOException {
    served.client.send("GET /_cluster/health?wait_for_nodes=999&timeout=5m", new byte[0]);
    await().until(() -> served.running() == 1);

    served.client.close();

    await().until(() -> served.running() == 0);
  }
}
