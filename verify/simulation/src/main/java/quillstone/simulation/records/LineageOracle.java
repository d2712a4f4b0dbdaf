package quillstone.simulation.records;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.oracle.Promise.A_DELETED_COLLECTION_NEVER_ANSWERS;
import static quillstone.simulation.oracle.Promise.ERASED_MEANS_GONE;
import static quillstone.simulation.oracle.Promise.TAKEDOWNS_HOLD_IN_THEIR_LINEAGE;
import static quillstone.simulation.oracle.Promise.TAKEDOWNS_STAY_IN_THEIR_LINEAGE;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.search.Answer;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Drive;

/**
 * Judges the answers of the collections beside the founding one. It goes by names and by what
 * clients were told, and never by the lineages that the controllers record.
 */
final class LineageOracle {
  /** One id under one name. */
  private record Named(String name, String id) {}

  private record Put(Key key, byte[] text) {}

  private final SimCluster cluster;
  private final Map<Integer, String> names = new TreeMap<>();
  private final Set<Named> sent = new HashSet<>();
  private final Map<Named, List<Put>> puts = new HashMap<>();

  /** By collection, the ids whose takedowns any of its answers has shown. */
  private final Map<Integer, Set<String>> acknowledged = new TreeMap<>();

  private final List<List<Integer>> joined = new ArrayList<>();
  private final Set<Integer> deleted = new HashSet<>();

  /** For each receipt that says erased, the first number that no collection had when it came to. */
  private final Map<String, Integer> erasedBefore = new HashMap<>();

  LineageOracle(SimCluster cluster) {
    this.cluster = cluster;
  }

  void noteDeleted(CollectionEntry collection) {
    deleted.add(collection.id());
  }

  void noteJoined(CollectionEntry one, CollectionEntry other) {
    names.put(one.id(), one.name());
    names.put(other.id(), other.name());
    joined.add(List.of(one.id(), other.id()));
  }

  /** Call it as the write starts. */
  Consumer<Outcome> write(CollectionEntry collection, Write write) {
    var named = new Named(collection.name(), write.id());
    if (write.action() == Action.TAKEDOWN) {
      sent.add(named);
    } else {
      puts.computeIfAbsent(named, _ -> new ArrayList<>())
          .add(new Put(collection.spec().keyOf(write.id()), write.body()));
    }
    return request(collection, write.id());
  }

  /** Call it as a request for the id starts. */
  Consumer<Outcome> request(CollectionEntry collection, String id) {
    Set<String> down = takenDownIn(collection);
    boolean gone = deleted.contains(collection.id());
    return outcome -> {
      Version seen =
          switch (outcome) {
            case Outcome.Written written -> written.head().version();
            case Outcome.Found found -> found.change().version();
            case Outcome.Refused _, Outcome.Unknown _ -> null;
          };
      if (gone && seen != null) {
        throw A_DELETED_COLLECTION_NEVER_ANSWERS.broken(collection + " gave " + outcome);
      }
      if (seen != null && !seen.takenDown() && down.contains(id)) {
        throw TAKEDOWNS_HOLD_IN_THEIR_LINEAGE.broken(collection + " gave " + outcome);
      }
      boolean saysDown =
          seen != null
              ? seen.takenDown()
              : outcome instanceof Outcome.Refused(Outcome.Reason why, _)
                  && why == Outcome.Reason.TAKEN_DOWN;
      if (saysDown
          && LineageDriver.relativesOf(collection.name()).stream()
              .noneMatch(name -> sent.contains(new Named(name, id)))) {
        throw TAKEDOWNS_STAY_IN_THEIR_LINEAGE.broken(collection + " gave " + outcome);
      }
      if (saysDown) {
        acknowledged.computeIfAbsent(collection.id(), _ -> new HashSet<>()).add(id);
      }
    };
  }

  /** Call it as the search starts. */
  Consumer<Answer.Found> search(CollectionEntry collection) {
    Set<String> down = takenDownIn(collection);
    boolean gone = deleted.contains(collection.id());
    return found -> {
      if (gone && !found.coverage().covered().isEmpty()) {
        throw A_DELETED_COLLECTION_NEVER_ANSWERS.broken(collection + " gave " + found);
      }
      if (found.ranked().hits().stream().anyMatch(hit -> down.contains(hit.id()))) {
        throw TAKEDOWNS_HOLD_IN_THEIR_LINEAGE.broken(collection + " gave " + found);
      }
    };
  }

  /**
   * A receipt that says erased speaks for every collection that the name has had, unless an old
   * disk was put back. A later collection's copy of it says nothing new: lookups hold that back
   * while a joined collection may have the text, which {@link #shown} judges.
   */
  void stored(Change change) {
    if (!saysErased(change)) {
      return;
    }
    CollectionCatalog catalog = requireNonNull(cluster.register().ledger()).catalog();
    int later =
        erasedBefore.computeIfAbsent(
            change.key().id() + new String(change.body(), StandardCharsets.UTF_8),
            _ -> catalog.nextShard());
    CollectionEntry owner = catalog.ownerOf(change.key().shard());
    String name = owner == null ? null : names.get(owner.id());
    if (name != null && change.key().shard() < later) {
      requireGone(name, change);
    }
  }

  /** Judges what a lookup of the receipt shows its user, wherever that was first stored. */
  void shown(CollectionEntry collection, Change change) {
    if (saysErased(change)) {
      requireGone(collection.name(), change);
    }
  }

  private static boolean saysErased(Change change) {
    return change.version().hasClosedReceipt();
  }

  private void requireGone(String name, Change change) {
    cluster
        .world()
        .after(
            0,
            () -> {
              List<Drive> drives =
                  cluster.shape().withRole(Role.DATA).stream()
                      .map(node -> cluster.world().machine(node).drive())
                      .toList();
              if (drives.stream().allMatch(drive -> drive.timesRestored() == 0)) {
                for (Put put : puts.getOrDefault(new Named(name, change.key().id()), List.of())) {
                  if (drives.stream()
                      .anyMatch(
                          drive ->
                              drive.shardFilesHaveTextOf(put.key) || drive.anyFileHas(put.text))) {
                    throw ERASED_MEANS_GONE.broken(
                        "the receipt of "
                            + change.key()
                            + " says erased, and a disk has "
                            + put.key);
                  }
                }
              }
            });
  }

  private Set<String> takenDownIn(CollectionEntry collection) {
    names.put(collection.id(), collection.name());
    var related = new HashSet<Integer>();
    names.forEach(
        (id, name) -> {
          if (name.equals(collection.name())) {
            related.add(id);
          }
        });
    joined.stream().filter(pair -> pair.contains(collection.id())).forEach(related::addAll);
    var ids = new HashSet<String>();
    related.forEach(id -> ids.addAll(acknowledged.getOrDefault(id, Set.of())));
    return ids;
  }
}
