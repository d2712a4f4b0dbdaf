package quillstone.simulation.records;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.oracle.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static quillstone.simulation.oracle.Promise.CATALOG_OUTLIVES_THE_CONTROLLERS;
import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.World;

/**
 * Changes indices between overrides, and demands at the end that all which was acknowledged still
 * holds. Each name and id is used once, so only the deletion of an index undoes anything.
 *
 * <p>Two disks had each change. So it is excused if two have been wiped since, if one has gone back
 * and so spoke falsely, or if the operator would not wait for a node.
 */
public final class CatalogDriver {
  private record Damage(int wiped, int restored, int givenUp) {
    boolean excuses(Damage then) {
      return wiped > then.wiped + 1 || restored > then.restored || givenUp > then.givenUp;
    }
  }

  /** What a client was told. It holds until any of those collections is asked to be deleted. */
  private record Fact(
      String told, List<Integer> about, Damage then, Predicate<CollectionCatalog> holds) {}

  private record Written(CollectionEntry collection, Write write, Damage then) {}

  private static final long TIMEOUT_NANOS = 500 * MILLIS;
  private static final long PATIENCE_NANOS = 60 * SECONDS;
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(TIMEOUT_NANOS, Requester.INSIDE);

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final List<Fact> facts = new ArrayList<>();
  private final List<Written> writes = new ArrayList<>();

  /** Those that were asked to be closed or deleted, whose documents cannot be read. */
  private final Set<Integer> retired = new LinkedHashSet<>();

  /** Far above the workload's, so that no two documents have one text. */
  private int serial = 1_000_000;

  private int givenUp;
  private int emptiedOnAdvice;

  /** Such a change may be on one disk alone, until a later one is acknowledged. */
  private boolean lastChangeIsUnanswered;

  private boolean lossFollowedUnansweredChange;
  private boolean changedSinceThen;

  public CatalogDriver(SimCluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
  }

  /** Makes a few changes, one at a time. */
  public void work() {
    for (int left = dice.oneOf(0, 3, 8); left > 0 && !Client.all(cluster).isEmpty(); left--) {
      CollectionService service = anyService();
      List<CollectionEntry> open =
          service.catalog().entries().stream()
              .filter(it -> it.id() > 0 && it.isListed() && it.isOpen())
              .filter(it -> !retired.contains(it.id()))
              .toList();
      if (open.isEmpty() || dice.oneIn(5)) {
        create(service);
      } else if (dice.oneIn(2)) {
        write(service, dice.among(open));
      } else {
        change(service, dice.among(open), dice.among(open));
      }
    }
  }

  public void noteLoss() {
    lossFollowedUnansweredChange |= lastChangeIsUnanswered;
  }

  public void noteNodeGivenUp() {
    givenUp++;
  }

  /** A folder that the cluster asked to have emptied excuses no loss. */
  public void emptyOnAdvice(Runnable emptying) {
    int before = damage().wiped();
    emptying.run();
    emptiedOnAdvice += damage().wiped() - before;
  }

  /**
   * Whether anything has happened after which a stored catalog may conflict with the cluster's:
   * damage, or a change on each side of a loss, of which the first was never acknowledged.
   */
  public boolean mayConflict() {
    return changedSinceThen || damage().excuses(new Damage(0, 0, 0));
  }

  /** Call it on a cluster that has healed. */
  public void check() {
    Damage now = damage();
    CollectionCatalog catalog = requireNonNull(cluster.register().ledger()).catalog();
    for (Fact fact : facts) {
      if (!now.excuses(fact.then) && !fact.holds.test(catalog)) {
        throw CATALOG_OUTLIVES_THE_CONTROLLERS.broken(fact.told + " is forgotten: " + catalog);
      }
    }
    for (Written written : writes) {
      if (!now.excuses(written.then) && !retired.contains(written.collection.id())) {
        CollectionEntry collection = catalog.ownerOf(written.collection.id());
        Change found = collection == null ? null : read(collection, written.write.id());
        if (found == null
            || found.action() != written.write.action()
            || (found.action() == Action.PUT
                && !Arrays.equals(found.body(), written.write.body()))) {
          throw ACKNOWLEDGED_WRITES_SURVIVE.broken(written + " is now " + found);
        }
      }
    }
  }

  private Change read(CollectionEntry collection, String id) {
    for (long began = world.nanos(); ; world.runFor(100 * MILLIS)) {
      List<Outcome> outcomes =
          answerTo(anyService().documentsOf(collection).get(List.of(id), TIMEOUT_NANOS));
      if (outcomes != null && outcomes.getFirst() instanceof Outcome.Found(Change change)) {
        return change;
      }
      if (world.nanos() - began > PATIENCE_NANOS) {
        throw PROGRESS_AFTER_HEALING.broken(collection + " gave " + outcomes);
      }
    }
  }

  private void create(CollectionService service) {
    String name = "index" + ++serial;
    var spec = new CollectionSpec(name, dice.oneOf(1, 2, 3), Mapping.DEFAULT);
    Damage then = damage();
    boolean told = isAcknowledged(service.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    CollectionEntry created = service.catalog().named(name);
    if (told && created != null) {
      int id = created.id();
      facts.add(
          new Fact(
              "the creation of " + name,
              List.of(id),
              then,
              catalog -> has(catalog, id, it -> it.isListed() && it.name().equals(name))));
    }
  }

  private void write(CollectionService service, CollectionEntry collection) {
    String id = "doc" + ++serial;
    Write write =
        dice.oneIn(3)
            ? Filing.takedown(id, serial)
            : new Write(Action.PUT, id, 0, Filing.source(serial, 1));
    Damage then = damage();
    List<Outcome> outcomes =
        answerTo(service.documentsOf(collection).write(List.of(write), TIMEOUT_NANOS));
    if (outcomes != null && outcomes.getFirst() instanceof Outcome.Written) {
      writes.add(new Written(collection, write, then));
    }
  }

  private void change(CollectionService service, CollectionEntry one, CollectionEntry other) {
    int id = one.id();
    List<Integer> own = List.of(id);
    String name = "name" + ++serial;
    switch (dice.below(5)) {
      case 0 ->
          expect(
              "the alias " + name,
              own,
              service.changeAliases(List.of(new Alias.Add(id, name, "", null)), false, TERMS),
              catalog -> has(catalog, id, it -> it.aliases().containsKey(name)));
      case 1 ->
          expect(
              "the template " + name,
              List.of(),
              service.keepTemplate(name, "{}", _ -> {}, TERMS),
              catalog -> catalog.templates().containsKey(name));
      case 2 ->
          expect(
              "the join of " + one.name() + " and " + other.name(),
              List.of(id, other.id()),
              service.join(List.of(id, other.id()), TERMS),
              catalog ->
                  has(catalog, id, a -> has(catalog, other.id(), b -> a.lineage() == b.lineage())));
      case 3 -> {
        retired.add(id);
        expect(
            "the closing of " + one.name(),
            own,
            service.shut(own, true, TERMS),
            catalog -> has(catalog, id, CollectionEntry::shut));
      }
      default -> {
        retired.add(id);
        facts.removeIf(fact -> fact.about.contains(id));
        expect(
            "the deletion of " + one.name(),
            own,
            service.delete(own, /* separate= */ true, TERMS),
            catalog -> !catalog.isListed(id));
      }
    }
  }

  private void expect(
      String told,
      List<Integer> about,
      CompletableFuture<Boolean> call,
      Predicate<CollectionCatalog> holds) {
    Damage then = damage();
    if (isAcknowledged(call)) {
      world.trace(() -> "CATALOG: " + told + " is acknowledged");
      facts.add(new Fact(told, about, then, holds));
    }
  }

  private boolean isAcknowledged(CompletableFuture<?> change) {
    changedSinceThen |= lossFollowedUnansweredChange;
    lastChangeIsUnanswered = answerTo(change) == null;
    return !lastChangeIsUnanswered;
  }

  private static boolean has(CollectionCatalog catalog, int id, Predicate<CollectionEntry> test) {
    CollectionEntry entry = catalog.ownerOf(id);
    return entry != null && test.test(entry);
  }

  /** Null if it fails, or if its coordinator dies or takes too long. */
  private <T> @Nullable T answerTo(CompletableFuture<T> call) {
    return world.runUntil(call::isDone, 2 * TIMEOUT_NANOS) && !call.isCompletedExceptionally()
        ? call.join()
        : null;
  }

  private Damage damage() {
    List<Drive> drives =
        cluster.shape().withRole(Role.DATA).stream().map(it -> world.machine(it).drive()).toList();
    return new Damage(
        drives.stream().mapToInt(Drive::timesWiped).sum() - emptiedOnAdvice,
        drives.stream().mapToInt(Drive::timesRestored).sum(),
        givenUp);
  }

  private CollectionService anyService() {
    return requireNonNull(dice.among(Client.all(cluster)).node().front()).collections();
  }
}
