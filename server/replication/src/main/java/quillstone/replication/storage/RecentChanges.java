package quillstone.replication.storage;

import java.util.HashMap;
import java.util.Map;
import quillstone.model.document.Key;
import quillstone.model.document.Version;

/**
 * The latest changes taken in, including those not yet durable. Nearly every head in a peer's log
 * is among them, so following costs no look-up in the index and fetches nothing that is queued.
 */
final class RecentChanges {
  static final long UNKNOWN = -1;

  private record Taken(Version version, long ticket) {}

  private final int generationSize;
  private Map<Key, Taken> young = new HashMap<>();
  private Map<Key, Taken> old = new HashMap<>();

  RecentChanges(int generationSize) {
    this.generationSize = generationSize;
  }

  /** The ticket under which this version or one that replaces it was taken, or {@link #UNKNOWN}. */
  long ticketOf(Key key, Version version) {
    Taken taken = young.get(key);
    if (taken == null) {
      taken = old.get(key);
    }
    return taken == null || version.addsTo(taken.version) ? UNKNOWN : taken.ticket;
  }

  void add(Key key, Version version, long ticket) {
    if (young.size() >= generationSize) {
      Map<Key, Taken> emptied = old;
      emptied.clear();
      old = young;
      young = emptied;
    }
    young.put(key, new Taken(version, ticket));
  }

  void clear() {
    young.clear();
    old.clear();
  }
}
