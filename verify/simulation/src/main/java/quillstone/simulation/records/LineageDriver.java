package quillstone.simulation.records;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.api.LineageReceipts;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

/**
 * Creates and deletes three indices again and again, and moves an alias between two of them, while
 * it puts, takes down and reads the ids that the founding collection has too. Each coordinator goes
 * by its own catalog, however old.
 */
public final class LineageDriver {
  private static final List<String> OPINIONS = List.of("opinions", "opinions2");
  private static final List<String> NAMES = List.of("opinions", "opinions2", "dockets");
  private static final String ALIAS = "current";
  private static final Search EVERYTHING = Search.top(new Query.MatchAll(), 20, Fetch.SOURCE);
  private static final long TIMEOUT_NANOS = 2 * SECONDS;
  private static final long PATIENCE_NANOS = 60 * SECONDS;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final List<String> ids;
  private final LineageOracle oracle;
  private final Delay pause;
  private final int changeOneIn;

  /** Far above the workload's, so that no two documents have one text. */
  private int serial = 1_000_000;

  private boolean stopped;

  /** Starts at once. */
  public LineageDriver(SimCluster cluster, Dice dice, List<String> ids) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.ids = ids;
    oracle = new LineageOracle(cluster);
    pause = Delay.anyScale(MILLIS / 10, dice.oneOf(10, 40) * MILLIS);
    changeOneIn = dice.oneOf(4, 10, 25);
    cluster.onStoredElsewhere(oracle::stored);
    step();
  }

  /** The names whose collections may come to share a lineage with this one's. */
  static List<String> relativesOf(String name) {
    return OPINIONS.contains(name) ? OPINIONS : List.of(name);
  }

  /** A lineage takes longer to change than the founding collection's workload lasts. */
  public void goOnAndStop() {
    world.runFor(dice.oneOf(1, 2) * SECONDS);
    stopped = true;
  }

  /**
   * In a healed cluster every change must come to its end, and the deleted collections must leave
   * the nodes.
   */
  public void awaitSettled() {
    if (!world.runUntil(this::isSettled, PATIENCE_NANOS)) {
      throw PROGRESS_AFTER_HEALING.broken("not settled: " + catalog() + " " + cluster.groups());
    }
  }

  /** Brings every name back, and reads every id under it. */
  public void checkEveryName() {
    for (String name : NAMES) {
      for (long startNanos = world.nanos(); !readsAll(name); world.runFor(100 * MILLIS)) {
        if (world.nanos() - startNanos > PATIENCE_NANOS) {
          throw PROGRESS_AFTER_HEALING.broken(name + " cannot be read: " + catalog());
        }
      }
    }
  }

  private boolean readsAll(String name) {
    CollectionService service = anyService();
    CollectionEntry entry = service.catalog().named(name);
    if (entry == null) {
      create(service, name);
    }
    return entry != null
        && entry.isOpen()
        && ids.stream()
            .allMatch(id -> world.await(get(service, entry, id)) instanceof Outcome.Found);
  }

  private boolean isSettled() {
    CollectionCatalog catalog = catalog();
    return catalog.unsettled().isEmpty()
        && cluster.running().stream()
            .noneMatch(node -> node.boot().store().shards().intersects(catalog.dropped()));
  }

  private CollectionCatalog catalog() {
    return requireNonNull(cluster.register().ledger()).catalog();
  }

  private CollectionService anyService() {
    return requireNonNull(dice.among(Client.all(cluster)).node().front()).collections();
  }

  private void step() {
    if (stopped) {
      return;
    }
    world.after(dice.nanos(pause), this::step);
    if (Client.all(cluster).isEmpty()) {
      return;
    }
    CollectionService service = anyService();
    String name = dice.among(NAMES);
    CollectionEntry entry = service.catalog().named(name);
    if (entry == null) {
      create(service, name);
    } else if (dice.oneIn(changeOneIn)) {
      change(service, entry);
    } else if (entry.isOpen()) {
      use(service, entry, dice.among(ids));
    }
  }

  private void create(CollectionService service, String name) {
    var _ =
        service.create(
            new CollectionSpec(name, dice.oneOf(1, 2, 3), Mapping.DEFAULT),
            CollectionAdmin.Purpose.PLAIN,
            terms());
  }

  private void change(CollectionService service, CollectionEntry entry) {
    if (!OPINIONS.contains(entry.name()) || dice.oneIn(2)) {
      judge(
          "DELETE " + entry,
          service.delete(List.of(entry.id()), /* separate= */ serial % 2 == 0, terms()),
          done -> {
            if (done) {
              oracle.noteDeleted(entry);
            }
          });
      return;
    }
    List<CollectionEntry> holders = service.catalog().withAlias(ALIAS);
    var actions = new ArrayList<Alias.Action>();
    holders.forEach(holder -> actions.add(new Alias.Remove(holder.id(), ALIAS)));
    actions.add(new Alias.Add(entry.id(), ALIAS, "", null));
    judge(
        "ALIAS " + actions,
        service.changeAliases(actions, false, terms()),
        done -> {
          // Beside another change of the alias, the request may have added it and moved nothing.
          if (done
              && holders.size() == 1
              && catalog().withAlias(ALIAS).stream()
                  .map(CollectionEntry::id)
                  .toList()
                  .equals(List.of(entry.id()))
              && !requireNonNull(catalog().withAlias(ALIAS).getFirst().aliases().get(ALIAS))
                  .hasSpanned()
              && catalog().ownerOf(holders.getFirst().id()) != null) {
            oracle.noteJoined(holders.getFirst(), entry);
          }
        });
  }

  private void use(CollectionService service, CollectionEntry entry, String id) {
    int kind = dice.below(10);
    if (kind < 4) {
      Write write =
          kind == 0
              ? Filing.takedown(id, ++serial)
              : new Write(Action.PUT, id, 0, Filing.source(++serial, 1));
      Consumer<Outcome> verdict = oracle.write(entry, write);
      judge(
          write.action() + " " + id + " in " + entry,
          service.documentsOf(entry).write(List.of(write), TIMEOUT_NANOS).thenApply(List::getFirst),
          verdict);
    } else if (kind < 8) {
      var _ = get(service, entry, id);
    } else {
      Consumer<Answer.Found> verdict = oracle.search(entry);
      SimNode node = nodeOf(service);
      judge(
          "SEARCH " + entry,
          service
              .searchesOf(entry)
              .search(EVERYTHING, false, node.machine().nanos() + Client.SEARCH_NANOS),
          answer -> {
            if (answer instanceof Answer.Found found) {
              verdict.accept(found);
            }
          });
    }
  }

  private CompletableFuture<Outcome> get(
      CollectionService service, CollectionEntry entry, String id) {
    Consumer<Outcome> verdict = oracle.request(entry, id);
    CompletableFuture<Outcome> outcome =
        service.documentsOf(entry).get(List.of(id), TIMEOUT_NANOS).thenApply(List::getFirst);
    judge("GET " + id + " in " + entry, outcome, verdict);
    var receipts = new LineageReceipts(nodeOf(service).control()::state, service::documentsOf);
    judge(
        "RECEIPT " + id + " in " + entry,
        outcome.thenCompose(
            read ->
                receipts.qualify(
                    entry,
                    read instanceof Outcome.Found(Change change) ? List.of(change) : List.of())),
        shown -> shown.forEach(change -> oracle.shown(entry, change)));
    return outcome;
  }

  private SimNode nodeOf(CollectionService service) {
    return Client.all(cluster).stream()
        .map(Client::node)
        .filter(each -> requireNonNull(each.front()).collections().equals(service))
        .findFirst()
        .orElseThrow();
  }

  /** A future would swallow the oracle's objection, so the world runs it. */
  private <T> void judge(String request, CompletableFuture<T> answer, Consumer<T> verdict) {
    world.trace(() -> "LINEAGES: " + request);
    var _ =
        answer.thenAccept(
            value ->
                world.after(
                    0,
                    () -> {
                      world.trace(() -> "LINEAGES: " + request + " gave " + value);
                      verdict.accept(value);
                    }));
  }

  private static CollectionAdmin.Terms terms() {
    return new CollectionAdmin.Terms(TIMEOUT_NANOS, Requester.INSIDE);
  }
}
