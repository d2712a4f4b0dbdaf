package quillstone.control.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;

/**
 * {@link CopyRecord#trailing} and {@link CopyRecord#stale}, while one command changes them. Both
 * spread with every copy of documents, so they hold across any chain, and once its links are gone.
 */
final class StaleCopies {
  private final TreeMap<Integer, ShardSet> trailing;
  private final TreeMap<String, ShardSet> stale;

  StaleCopies(CopyRecord before) {
    trailing = new TreeMap<>(before.trailing());
    stale = new TreeMap<>(before.stale());
  }

  /** The target is about to get documents of the source. */
  void copy(int source, CollectionEntry target, NameHomes homes) {
    trailing.replaceAll(
        (id, all) -> all.contains(source) && id != target.id() ? all.union(target.shards()) : all);
    trailing.merge(source, target.shards(), ShardSet::union);
    stale.replaceAll(
        (name, all) ->
            all.contains(source) && !homes.shows(name, source) ? all.union(target.shards()) : all);
  }

  /** A copy has its source's place in a rollover. */
  void inherit(int source, CollectionEntry target, NameHomes homes) {
    ShardSet earlier = behind(source).minus(homes.shardsOfFamily(source));
    trailing.merge(target.id(), earlier.minus(target.shards()), ShardSet::union);
  }

  /** The source is being deleted, and the target has been shown to lack nothing of it. */
  void outlive(int source, CollectionEntry target) {
    trailing.computeIfPresent(source, (_, all) -> all.minus(target.shards()));
  }

  /** A name goes on in another collection, which need have no record of what was written before. */
  void succeed(String name, int from, CollectionEntry to) {
    ShardSet known = stale.getOrDefault(name, ShardSet.EMPTY);
    stale.put(name, known.union(behind(from)).minus(to.shards()));
  }

  /** Lets these shards trail the later collection, with all that trail the earlier one. */
  void putBehind(int earlier, ShardSet shards, CollectionEntry later) {
    trailing.merge(
        later.id(), behind(earlier).union(shards).minus(later.shards()), ShardSet::union);
  }

  private ShardSet behind(int id) {
    return trailing.getOrDefault(id, ShardSet.EMPTY);
  }

  List<String> namesOutdatedIn(int id) {
    return stale.entrySet().stream()
        .filter(each -> each.getValue().contains(id))
        .map(Map.Entry::getKey)
        .toList();
  }

  Map<Integer, ShardSet> trailing(Predicate<Integer> kept, ShardSet living) {
    return pruned(trailing, kept, living);
  }

  Map<String, ShardSet> stale(Predicate<String> kept, ShardSet living) {
    return pruned(stale, kept, living);
  }

  private static <K> Map<K, ShardSet> pruned(
      Map<K, ShardSet> sets, Predicate<K> kept, ShardSet living) {
    var left = new TreeMap<>(sets);
    left.replaceAll((key, all) -> kept.test(key) ? all.intersect(living) : ShardSet.EMPTY);
    left.values().removeIf(ShardSet::isEmpty);
    return Collections.unmodifiableMap(left);
  }
}
