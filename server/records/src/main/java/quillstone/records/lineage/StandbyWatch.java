package quillstone.records.lineage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quillstone.model.schema.CollectionSpec.isNameOfReplaced;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quillstone.control.state.ClusterState;
import quillstone.control.state.LineageIdentities;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;

/**
 * Greets each standby now and then. That tells it when it is whole, keeps a connection open, and
 * shows a broken link before a takedown does. It is idle while there is none. Owned by the loop.
 */
public final class StandbyWatch {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);
  private static final long ANSWER_NANOS = SECONDS.toNanos(3);
  private static final int MAX_NAMED = 3;

  private final Loop loop;
  private final LineageSteward.Means means;
  private final LongSupplier unconfirmed;
  private boolean watching;

  /** By link, why each standby's last greeting failed. */
  private volatile Map<String, String> obstacles = Map.of();

  StandbyWatch(Loop loop, LineageSteward.Means means, LongSupplier unconfirmed) {
    this.loop = loop;
    this.means = means;
    this.unconfirmed = unconfirmed;
  }

  /** Any thread may call it. It gives the obstacle, if there is one. */
  public CompletableFuture<Optional<String>> greet(Standby standby, ClusterState state) {
    if (standby.isSuspended()) {
      return CompletableFuture.completedFuture(Optional.of(GuardedLinks.SUSPENDED));
    }
    // Its lineage may have gained marks whose takedowns it has yet to get.
    LineageIdentity covered =
        standby.uncopied().isEmpty()
            ? LineageIdentities.in(state).of(standby.lineage()).covered()
            : LineageIdentity.NONE;
    return means.standbys().greet(standby.link(), covered, ANSWER_NANOS);
  }

  /** Any thread may call it. */
  public List<HealthProblem> problems() {
    if (standbys().isEmpty()) {
      return List.of();
    }
    Stream<String> waiting =
        unconfirmed.getAsLong() == 0
            ? Stream.empty()
            : Stream.of("some takedowns are not yet off site: see `quillstone standby status`");
    return Stream.concat(standbys().stream().flatMap(this::problemOf).limit(MAX_NAMED), waiting)
        .map(HealthProblem::yellow)
        .toList();
  }

  /** The takedowns that this node's last sweep could not get a standby to confirm. */
  public long unconfirmed() {
    return standbys().isEmpty() ? 0 : unconfirmed.getAsLong();
  }

  public void measureIn(MeterRegistry meters) {
    Gauge.builder("quillstone.standby.unconfirmed.takedowns", this::unconfirmed).register(meters);
    Gauge.builder("quillstone.standby.broken.links", () -> obstacles.size()).register(meters);
  }

  /**
   * The names that lead, or last led, to its lineage and no other. That under which a replaced
   * index is kept counts only while the index is open.
   */
  public static List<String> namesOf(Standby standby, CollectionCatalog catalog) {
    Stream<String> present =
        catalog.byName().entrySet().stream()
            .filter(
                it -> it.getValue().stream().allMatch(each -> each.lineage() == standby.lineage()))
            .filter(it -> !isNameOfReplaced(it.getKey()) || !it.getValue().getFirst().shut())
            .map(Map.Entry::getKey);
    Stream<String> former =
        catalog.formerNames().entrySet().stream()
            .filter(it -> it.getValue() == standby.lineage() && !isNameOfReplaced(it.getKey()))
            .map(Map.Entry::getKey);
    return Stream.concat(present, former).toList();
  }

  /** Hears of each new state. */
  void review() {
    if (!watching && !standbys().isEmpty()) {
      watching = true;
      round();
    }
  }

  private Stream<String> problemOf(Standby standby) {
    if (namesOf(standby, means.catalog()).isEmpty()) {
      return Stream.of(
          "the standby [%s] protects no index, since all of its names have passed to other lineages: remove it, with --collection %s"
              .formatted(standby.name(), standby.link().index()));
    }
    String obstacle = obstacles.get(standby.link().id());
    if (obstacle != null) {
      return Stream.of(
          "the standby [%s] takes no takedowns (%s)%s"
              .formatted(standby.name(), obstacle, standby.required() ? ", so they get 500" : ""));
    }
    return standby.uncopied().isEmpty()
        ? Stream.empty()
        : Stream.of("the standby [%s] is being given earlier takedowns".formatted(standby.name()));
  }

  private void round() {
    ClusterState state = means.orders().client().state();
    List<Standby> standbys = state.catalog().offsite().standbys();
    means.standbys().keepOnly(standbys.stream().map(Standby::link).toList());
    var found = new TreeMap<String, String>();
    watching = !standbys.isEmpty();
    if (!watching) {
      obstacles = found;
      return;
    }
    CompletableFuture<?>[] greetings =
        standbys.stream()
            .map(
                standby ->
                    greet(standby, state)
                        .thenAcceptAsync(
                            it -> it.ifPresent(why -> found.put(standby.link().id(), why)), loop))
            .toArray(CompletableFuture<?>[]::new);
    // However many they are, all coordinators together greet three times a second at most.
    long coordinators = state.members().stream().filter(it -> it.has(Role.COORDINATOR)).count();
    Runnable next =
        () -> {
          obstacles = found;
          loop.schedule(PERIOD_NANOS * Math.max(1, coordinators / 3), this::round);
        };
    loop.when(CompletableFuture.allOf(greetings), _ -> next.run(), _ -> next.run());
  }

  private List<Standby> standbys() {
    return means.catalog().offsite().standbys();
  }
}
