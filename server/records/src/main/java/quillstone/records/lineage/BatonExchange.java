package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import quillstone.control.BatonOrders;
import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.control.state.Batons;
import quillstone.control.state.Batons.Baton;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Requester;
import quillstone.model.schema.Standby;

/**
 * One coordinator's part in the {@link Batons}. Thread-safe, and no call blocks.
 *
 * <p>Invariant: a process is <i>admitted</i> to a standby only once that has held a token which
 * fits. All of a clone's processes are new, so none is admitted once the original has moved on.
 * Takedowns carry no token, and so never wait for either site's controllers.
 */
public final class BatonExchange {
  /** A clone takes longer to start. Each token costs both sites an entry in their logs. */
  private static final long PERIOD_MILLIS = 2_000;

  /** With more standbys the period grows, so that all together draw five tokens a second. */
  private static final long MILLIS_PER_STANDBY = 200;

  private static final long ANSWER_NANOS = SECONDS.toNanos(3);

  private final StandbyLinks links;
  private final ControlClient controllers;
  private final InstantSource clock;
  private final LongSupplier random;

  /** The ids of links. */
  private final Set<String> admitted = ConcurrentHashMap.newKeySet();

  private final Map<Standby.Link, CompletableFuture<Optional<String>>> underWay =
      new ConcurrentHashMap<>();

  /** A clone must not repeat the numbers that {@code random} gives. */
  public BatonExchange(
      StandbyLinks links, ControlClient controllers, InstantSource clock, LongSupplier random) {
    this.links = links;
    this.controllers = controllers;
    this.clock = clock;
    this.random = random;
  }

  boolean admits(Standby.Link link) {
    return admitted.contains(link.id());
  }

  /** Compares tokens, or joins a comparison. Gives the obstacle if this process is not admitted. */
  CompletableFuture<Optional<String>> compare(Standby.Link link) {
    var own = new CompletableFuture<Optional<String>>();
    CompletableFuture<Optional<String>> earlier = underWay.putIfAbsent(link, own);
    if (earlier != null) {
      return earlier;
    }
    var _ =
        offer(link)
            .exceptionally(
                _ -> Optional.of("the controllers cannot confirm that this cluster is no copy"))
            .thenAccept(
                obstacle -> {
                  underWay.remove(link, own);
                  own.complete(obstacle.filter(_ -> !admits(link)));
                });
    return own;
  }

  /**
   * Goes on from whatever the standby holds, on the operator's word that this is the real cluster.
   * Gives the obstacle, if there is one.
   */
  public CompletableFuture<Optional<String>> takeBack(Standby.Link link) {
    return links
        .offer(link, Baton.NONE, ANSWER_NANOS)
        .thenCompose(
            answer ->
                answer.obstacle().isPresent()
                    ? completedFuture(answer.obstacle())
                    : pass(link, batonOf(link), answer.token()).thenApply(_ -> Optional.empty()));
  }

  void keepOnly(List<Standby.Link> used) {
    admitted.retainAll(used.stream().map(Standby.Link::id).collect(Collectors.toSet()));
  }

  private CompletableFuture<Optional<String>> offer(Standby.Link link) {
    Baton baton = batonOf(link);
    return links
        .offer(link, baton, ANSWER_NANOS)
        .thenCompose(
            answer -> {
              if (answer.obstacle().isPresent()) {
                return completedFuture(answer.obstacle());
              }
              if (!baton.fits(answer.token())) {
                return controllers
                    .read(ANSWER_NANOS)
                    .thenCompose(
                        _ -> batonOf(link).equals(baton) ? suspend(link, baton) : offer(link));
              }
              admitted.add(link.id());
              if (answer.token() == baton.token() && isDue(baton)) {
                var _ = pass(link, baton, baton.token());
              }
              return completedFuture(Optional.empty());
            });
  }

  /** The next comparison hands it on. By then a copy in other folders has found itself out. */
  private CompletableFuture<?> pass(Standby.Link link, Baton seen, long held) {
    var next = new Baton((random.getAsLong() >>> 1) | 1, held, clock.millis());
    return new BatonOrders(controllers).pass(link.id(), seen.token(), next, ANSWER_NANOS);
  }

  private CompletableFuture<Optional<String>> suspend(Standby.Link link, Baton outrun) {
    admitted.remove(link.id());
    if (controllers.state().featureVersion() >= FeatureVersion.BATONS) {
      var command = new OffsiteCommand.Outrun(link.id(), outrun.token());
      var _ =
          new CollectionOrders(controllers, Requester.INSIDE)
              .giveRepeatable(new CollectionCommand.OnOffsite(command));
    }
    return completedFuture(Optional.of(GuardedLinks.SUSPENDED));
  }

  private boolean isDue(Baton baton) {
    ClusterState state = controllers.state();
    long periodMillis =
        Math.max(PERIOD_MILLIS, MILLIS_PER_STANDBY * state.catalog().offsite().standbys().size());
    return state.featureVersion() >= FeatureVersion.BATONS
        && Math.abs(clock.millis() - baton.drawnMillis()) >= periodMillis;
  }

  private Baton batonOf(Standby.Link link) {
    return controllers.state().batons().of(link.id());
  }
}
