package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.Controllers;
import quillstone.control.shards.Group;
import quillstone.control.state.ClusterState;
import quillstone.control.state.UnpurgedShards;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.lineage.StandbyLinks;

/**
 * Writes into receipts when their text was erased. Each <em>round</em> takes the groups in turn,
 * and amends a receipt once all of these hold, in this order. Owned by the loop.
 *
 * <ol>
 *   <li>Each of the three replicas of a view has reported a pass over its present copy that covered
 *       the takedown.
 *   <li>No node that once purged the shard is starting, on a disk that may be an old one.
 *   <li>The controllers show that the shard still has that view, is not moving, and has no former
 *       holder. So those three copies are the only ones, and any later copy is of them.
 * </ol>
 *
 * <p>The live coordinator with the first name does it, but two at once do no harm: the first
 * amendment stands. The others take turns at an extra round, in case it cannot reach a replica.
 */
public final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final long READ_NANOS = SECONDS.toNanos(5);

  /** The status of a large cluster is too dear to fetch for every group. */
  private static final long STATUS_REUSE_NANOS = SECONDS.toNanos(1);

  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(60);
  private static final int ROUNDS_PER_PERIOD = 8;
  private static final int ROUNDS_PER_EXTRA = 4;

  /** Of a group whose view has changed during its poll. */
  private static final int FURTHER_POLLS = 8;

  /**
   * What it uses of its coordinator.
   *
   * @param documents each collection's own, which reach no other
   * @param clock only dates the amendments
   */
  public record Means(
      Controllers controllers,
      Function<CollectionEntry, Documents> documents,
      StandbyLinks standbys,
      Supplier<CompletableFuture<ClusterStatus>> status,
      InstantSource clock) {}

  private final Loop loop;
  private final NodeId self;
  private final Means means;
  private final ReplicaPoll poll;
  private final long withinNanos;
  private final AtomicLong unerased = new AtomicLong();

  /** Since when each former holder has kept receipts waiting. */
  private final Map<NodeId, Long> awaitedNanos = new TreeMap<>();

  /** Since when each replica has left every round unanswered, though it is up. */
  private final Map<NodeId, Long> silentNanos = new TreeMap<>();

  private volatile List<HealthProblem> problems = List.of();
  private long rounds;

  private Registrar(
      Loop loop, Network network, Means means, Duration within, MeterRegistry meters) {
    this.loop = loop;
    this.self = network.self();
    this.means = means;
    this.poll = new ReplicaPoll(loop, network);
    this.withinNanos = within.toNanos();
    meters.gauge("quillstone.takedowns.unerased", unerased);
  }

  public static Registrar start(
      Loop loop, Network network, Means means, Duration within, MeterRegistry meters) {
    var registrar = new Registrar(loop, network, means, within, meters);
    loop.execute(registrar::pause);
    return registrar;
  }

  /** Any thread may call it. */
  public List<HealthProblem> problems() {
    return problems;
  }

  private void pause() {
    loop.schedule(Math.min(withinNanos / ROUNDS_PER_PERIOD, LONGEST_PAUSE_NANOS), this::round);
  }

  private void round() {
    loop.when(
        means.status.get().thenComposeAsync(status -> new Round(status).run(), loop),
        _ -> pause(),
        failure -> {
          LOG.warn(
              "cannot tell yet which takedowns are erased: {}", RedactedFailure.describe(failure));
          pause();
        });
  }

  /** The shards that have only the three copies that they had in the view. */
  private static ShardSet confinedTo(long view, ClusterState state) {
    return ShardSet.unionOf(
            state.groups().list(),
            group -> group.view() == view && !group.moving() ? group.shards() : ShardSet.EMPTY)
        .minus(state.formerHolders().shards());
  }

  private static CompletableFuture<Void> done() {
    return CompletableFuture.completedFuture(null);
  }

  private static ShardSet unpurgedKinOf(ShardSet shards, ClusterState state) {
    return ShardSet.unionOf(
        state.catalog().entries(),
        each ->
            each.shards().intersects(shards)
                ? UnpurgedShards.of(each.lineage(), state)
                : ShardSet.EMPTY);
  }

  /** One turn of every group. Its steps run on the loop. */
  private final class Round {
    private final ClusterStatus status;
    private Set<NodeId> alive;
    private ShardSet unexamined;
    private long seenNanos = loop.nanos();
    private final Set<NodeId> silent = new TreeSet<>();
    private final ReceiptAmender amender =
        new ReceiptAmender(loop, means.documents, means.standbys);
    private ShardSet heldUp = ShardSet.EMPTY;
    private long open;

    Round(ClusterStatus status) {
      this.status = status;
      this.alive = status.alive();
      this.unexamined = status.unexamined();
    }

    CompletableFuture<Void> run() {
      CompletableFuture<Void> steps = done();
      rounds++;
      boolean acts = isOnDuty() || hasExtraTurn();
      for (Group group : acts ? means.controllers.state().groups().list() : List.<Group>of()) {
        steps = steps.thenComposeAsync(_ -> inspect(group, group.shards()), loop);
      }
      return steps.thenComposeAsync(_ -> finishShared(), loop).thenRunAsync(this::publish, loop);
    }

    private boolean isOnDuty() {
      return coordinators().indexOf(self) == 0;
    }

    /** However many they are, the others together add a quarter to the rounds. */
    private boolean hasExtraTurn() {
      List<NodeId> all = coordinators();
      int place = all.indexOf(self);
      return place > 0
          && rounds % (ROUNDS_PER_EXTRA * (all.size() - 1L)) == ROUNDS_PER_EXTRA * (place - 1L);
    }

    private List<NodeId> coordinators() {
      return status.nodes().stream()
          .filter(node -> node.alive() && node.member().has(Role.COORDINATOR))
          .map(node -> node.member().id())
          .toList();
    }

    private CompletableFuture<Void> inspect(Group group, ShardSet shards) {
      if (shards.isEmpty()) {
        return done();
      }
      return ask(group, shards)
          .thenCompose(
              result -> {
                open += result.open();
                silent.addAll(result.silent());
                return confirm(result.erased(), group.view(), FURTHER_POLLS)
                    .thenCompose(_ -> result.silent().isEmpty() ? done() : seeWhoIsAlive())
                    .thenComposeAsync(_ -> inspect(group, shards.minus(result.shards())), loop);
              });
    }

    /** Otherwise a node that dies in a round would hold up each of its groups in turn. */
    private CompletableFuture<Void> seeWhoIsAlive() {
      return renewStatus().exceptionally(_ -> null);
    }

    private CompletableFuture<Void> renewStatus() {
      return means
          .status
          .get()
          .thenAcceptAsync(
              latest -> {
                alive = latest.alive();
                unexamined = latest.unexamined();
                seenNanos = loop.nanos();
              },
              loop);
    }

    /** The status comes first: a start that it shows as over has made its node a former holder. */
    private CompletableFuture<ClusterState> readHolders() {
      return (loop.nanos() - seenNanos > STATUS_REUSE_NANOS ? renewStatus() : done())
          .thenCompose(_ -> means.controllers.read(READ_NANOS));
    }

    private CompletableFuture<Void> confirm(List<Key> keys, long view, int pollsLeft) {
      if (keys.isEmpty()) {
        return done();
      }
      return readHolders()
          .thenComposeAsync(
              after -> {
                ShardSet reported = ShardSet.of(keys, Key::shard);
                ShardSet clean = confinedTo(view, after).minus(unexamined);
                heldUp = heldUp.union(reported.minus(clean)).union(unpurgedKinOf(reported, after));
                return amender
                    .take(
                        keys.stream().filter(key -> clean.contains(key.shard())).toList(),
                        after,
                        unexamined,
                        means.clock.instant())
                    .thenComposeAsync(_ -> pollAgain(reported, view, after, pollsLeft), loop);
              },
              loop);
    }

    /** A change of any collection gives a new view to all that share a group with it. */
    private CompletableFuture<Void> pollAgain(
        ShardSet shards, long view, ClusterState state, int pollsLeft) {
      CompletableFuture<Void> steps = done();
      for (Group group : state.groups().list()) {
        if (pollsLeft > 0 && group.view() != view && group.shards().intersects(shards)) {
          steps =
              steps
                  .thenComposeAsync(_ -> ask(group, shards.intersect(group.shards())), loop)
                  .thenCompose(result -> confirm(result.erased(), group.view(), pollsLeft - 1));
        }
      }
      return steps;
    }

    private CompletableFuture<ReplicaPoll.Result> ask(Group group, ShardSet shards) {
      return poll.ask(
          group.members().stream().filter(alive::contains).toList(), group.view(), shards);
    }

    private CompletableFuture<Void> finishShared() {
      return amender.hasShared()
          ? readHolders()
              .thenComposeAsync(
                  state -> amender.finishShared(state, unexamined, means.clock.instant()), loop)
          : done();
    }

    private void publish() {
      unerased.set(isOnDuty() ? open - amender.amended() : 0);
      Map<NodeId, ShardSet> former = means.controllers.state().formerHolders().byNode();
      awaitedNanos.keySet().removeIf(node -> !isOnDuty() || !former.containsKey(node));
      former.forEach(
          (node, shards) -> {
            if (shards.intersects(heldUp)) {
              awaitedNanos.putIfAbsent(node, loop.nanos());
            }
          });
      silentNanos.keySet().removeIf(node -> !isOnDuty() || !silent.contains(node));
      silent.forEach(node -> silentNanos.putIfAbsent(node, loop.nanos()));
      problems =
          Stream.concat(
                  overdue(awaitedNanos)
                      .map(
                          node ->
                              "erasure is overdue on "
                                  + node
                                  + ", whose disk may have the text of taken-down documents"),
                  overdue(silentNanos)
                      .map(node -> node + " does not say what it has erased, so receipts may wait"))
              .map(HealthProblem::yellow)
              .toList();
    }

    /** The replicas' passes have had the first half of the time. */
    private Stream<NodeId> overdue(Map<NodeId, Long> sinceNanos) {
      return sinceNanos.entrySet().stream()
          .filter(since -> loop.nanos() - since.getValue() > withinNanos / 2)
          .map(Map.Entry::getKey);
    }
  }
}
