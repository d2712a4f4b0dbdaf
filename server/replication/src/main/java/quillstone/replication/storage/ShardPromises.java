package quillstone.replication.storage;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/** How far back a shard's promises are known, and what is left of those that are not kept. */
final class ShardPromises {
  private static final int SLOTS = 1024;

  /** By a hash of the id, the highest dropped or reported ballot whose version never came. */
  final Map<Integer, Stamp> unfulfilled = new TreeMap<>();

  /** Those that are kept, and whose versions have not been stored. */
  final Set<Promise> open = new HashSet<>();

  final Tenure tenure = new Tenure();

  /** No promise that was dropped is above this. */
  Stamp floor = Version.NONE.stamp();

  long lastDroppedStoredAt;

  /** Whether it has been asked for a promise in the order of a routed collection. */
  boolean routed;

  void noteUnfulfilled(int slot, Stamp ballot) {
    unfulfilled.merge(slot, ballot, ShardPromises::higher);
  }

  /** A dropped ballot whose version was stored before the index was asked ranks below its head. */
  boolean mayHaveDroppedRival(Key key, Version head, long askedAt) {
    return lastDroppedStoredAt > askedAt || hasUnfulfilledAbove(key, head);
  }

  boolean hasUnfulfilledAbove(Key key, Version version) {
    Stamp ballot = unfulfilled.get(slotOf(key));
    return ballot != null && Promise.mayOutrank(ballot, version);
  }

  static int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), SLOTS);
  }

  static Stamp higher(Stamp one, Stamp other) {
    return one.compareTo(other) >= 0 ? one : other;
  }
}
