package quillstone.simulation.client;

import static java.util.Objects.requireNonNull;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.oracle.Describe;
import quillstone.simulation.oracle.Oracle;
import quillstone.simulation.oracle.Promise;
import quillstone.testkit.world.World;

/** Calls one coordinator. A future completes once its answer has passed the oracle. */
public final class Client {
  public static final long SEARCH_NANOS = 250 * MILLIS;
  private static final long PROOF_PATIENCE_NANOS = 20 * MILLIS;

  private final SimCluster cluster;
  private final World world;
  private final Oracle oracle;
  private final SimNode node;
  private final SimNode.Front front;

  /** The node must be a coordinator that has joined. */
  public Client(SimCluster cluster, SimNode node) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.oracle = cluster.oracle();
    this.node = node;
    this.front = requireNonNull(node.front());
  }

  /** A client for each coordinator that can be called. */
  public static List<Client> all(SimCluster cluster) {
    return cluster.running().stream()
        .filter(node -> node.front() != null)
        .map(node -> new Client(cluster, node))
        .toList();
  }

  public SimNode node() {
    return node;
  }

  public CompletableFuture<List<Outcome>> write(List<Write> writes, long timeoutNanos) {
    return call(
        () -> writes.stream().map(Describe::write).toList().toString(),
        oracle.write(writes),
        front.documents().write(writes, timeoutNanos),
        timeoutNanos);
  }

  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return call(
        () -> "GET " + ids,
        oracle.get(ids),
        front.documents().get(ids, timeoutNanos),
        timeoutNanos);
  }

  public CompletableFuture<Answer> search(Search search, boolean freshStatistics) {
    return call(
        () -> "search for the top " + search.limit() + " of " + search.query(),
        oracle.search(search),
        front.searches().search(search, freshStatistics, node.machine().nanos() + SEARCH_NANOS),
        SEARCH_NANOS);
  }

  /**
   * Shows fresh evidence to every data node after the delay, as a router with no sense might. Real
   * searches avoid the replicas that are behind, and so seldom put their proofs to the test.
   */
  public void challenge(boolean byMarks, long delayNanos) {
    Oracle.Floors floors = oracle.floors();
    CompletableFuture<Evidence> gathered =
        byMarks
            ? front.evidence().gather()
            : CompletableFuture.completedFuture(new Evidence.ByPeer());
    var _ =
        gathered.thenAccept(
            evidence ->
                world.after(
                    delayNanos,
                    () ->
                        cluster.running().forEach(asked -> demandProof(asked, evidence, floors))));
  }

  private void demandProof(SimNode asked, Evidence evidence, Oracle.Floors floors) {
    SimNode.Data data = asked.data();
    if (data == null) {
      return;
    }
    var verdict =
        new Prover.Verdict() {
          @Override
          public void fresh(ShardSet shards) {
            floors.checkHeld(
                Promise.ONLY_FRESH_REPLICAS_ANSWER,
                () -> asked.id() + ", fresh " + evidence + ",",
                shards.filter(data.store()::holds),
                data.store()::peek);
          }

          @Override
          public void unproven(ShardSet shards) {}
        };
    ShardSet all = ShardSet.range(0, cluster.shape().shards());
    data.loop().execute(() -> data.replica().prove(all, evidence, PROOF_PATIENCE_NANOS, verdict));
  }

  private <T> CompletableFuture<T> call(
      Supplier<String> request, Consumer<T> judge, CompletableFuture<T> answer, long limitNanos) {
    long began = world.nanos();
    world.trace(() -> "CLIENT asks " + node.id() + " to " + request.get());
    var deadline =
        world.after(
            limitNanos + 1,
            () -> {
              // No server can answer while it is itself stopped.
              if (node.boot().ranFreelySince(began)) {
                throw Promise.DEADLINE.broken(node.id() + " was late to " + request.get());
              }
            });
    var judged = new CompletableFuture<T>();
    var _ =
        answer.whenComplete(
            (_, _) -> {
              deadline.cancel();
              // A future would swallow the oracle's objection, so the world runs it.
              world.after(
                  0,
                  () -> {
                    T value = answer.join();
                    world.trace(() -> "CLIENT of " + request.get() + " is told " + value);
                    judge.accept(value);
                    judged.complete(value);
                  });
            });
    return judged;
  }
}
