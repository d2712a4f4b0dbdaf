package quillstone.simulation.client;

import static java.util.Objects.requireNonNull;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.oracle.Describe;
import quillstone.simulation.oracle.Oracle;
import quillstone.simulation.oracle.Promise;
import quillstone.testkit.world.World;

/** Calls one coordinator. A future completes once its answer has passed the oracle. */
public final class Client implements Documents {
  public static final long SEARCH_NANOS = 250 * MILLIS;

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

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return call(
        () -> writes.stream().map(Describe::write).toList().toString(),
        oracle.write(writes),
        front.documents().write(writes, terms),
        terms.timeoutNanos());
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return call(
        () -> "GET " + ids,
        oracle.get(ids),
        front.documents().get(ids, timeoutNanos),
        timeoutNanos);
  }

  public CompletableFuture<Answer> search(
      Search search, boolean freshStatistics, long timeoutNanos) {
    return call(
        () -> "search for the top " + search.limit() + " of " + search.query(),
        oracle.search(search),
        front.searches().search(search, freshStatistics, node.machine().nanos() + timeoutNanos),
        timeoutNanos);
  }

  /**
   * Gathers evidence as a search would, and shows it to every data node after the delay. Evidence
   * without marks is shown twice, as by a hedge, when a replica may remember a pull for it.
   */
  public void challenge(boolean byMarks, long delayNanos) {
    Oracle.Floors floors = oracle.floors();
    ObjLongConsumer<Evidence> show =
        (evidence, nanos) ->
            world.after(nanos, () -> cluster.examiner().challengeAll(evidence, floors));
    if (byMarks) {
      var _ = front.evidence().gather().thenAccept(evidence -> show.accept(evidence, delayNanos));
    } else {
      Evidence evidence = numberedRead();
      show.accept(evidence, delayNanos);
      show.accept(evidence, 2 * delayNanos);
    }
  }

  /** The clock serves as each coordinator's count of its reads, from a start of its own. */
  private Evidence numberedRead() {
    long reader = 1L + Math.floorMod(node.id().hashCode(), Integer.MAX_VALUE);
    return new Evidence.ByPeer(Long.MAX_VALUE, reader, reader * SECONDS + world.nanos());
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
                    if (cluster.isAudited()) {
                      cluster.examiner().auditAll();
                    }
                    judged.complete(value);
                  });
            });
    return judged;
  }
}
