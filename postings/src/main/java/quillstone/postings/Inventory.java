package quillstone.postings;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.Totals;

/**
 * Which documents are where, and which are alive. The lock of {@link NodePostings} guards it.
 *
 * <p>Invariant: a key has at most one live document, and only if its shard is complete or loading.
 * Segments are packed outside the lock, so each is told on arrival of the deaths that it missed.
 */
final class Inventory {
  /** Shards on their way in, and those of their keys that have changed since they were read. */
  static final class Load {
    private final Set<Key> superseded = new HashSet<>();
    private ShardSet shards;

    private Load(ShardSet shards) {
      this.shards = shards;
    }
  }

  private static final byte[] NO_PAYLOAD = {};

  private final FieldNumbers fields;
  private final PostingsSettings settings;
  private final Runnable onSearch;
  private final List<HeldSegment> segments = new ArrayList<>();
  private final List<Load> loads = new ArrayList<>();
  private ShardSet complete = ShardSet.EMPTY;
  private Totals totals;
  private Tail tail;

  /** The last snapshot, for as long as it shows the current documents. */
  private @Nullable PostingsSnapshot current;

  Inventory(FieldNumbers fields, PostingsSettings settings, Runnable onSearch) {
    this.onSearch = onSearch;
    this.fields = fields;
    this.settings = settings;
    totals = Totals.none(fields.size());
    tail = new Tail(fields, settings);
  }

  /** All but the growing tail. */
  List<HeldSegment> segments() {
    return segments;
  }

  /** Of all segments but these, dead documents included. */
  Totals totalsWithout(List<HeldSegment> leftOut) {
    Totals sum = Totals.none(fields.size());
    segments.stream()
        .filter(held -> !leftOut.contains(held))
        .forEach(held -> sum.add(held.segment().totals()));
    return sum;
  }

  /** The shards that are complete or loading. */
  ShardSet shards() {
    return loads.stream().map(load -> load.shards).reduce(complete, ShardSet::union);
  }

  /** Adds a document whose key has no live one. Returns whether that filled the tail. */
  boolean add(Key key, AnalyzedDocument document, byte[] payload) {
    if (!complete.contains(key.shard()) && !shards().contains(key.shard())) {
      return false;
    }
    current = null;
    tail.add(Label.of(key, payload), document);
    if (!tail.isFull()) {
      return false;
    }
    segments.add(tail.freeze(totals));
    tail = new Tail(fields, settings);
    rearranged();
    return true;
  }

  void kill(Key key) {
    current = null;
    for (Load load : loads) {
      if (load.shards.contains(key.shard())) {
        load.superseded.add(key);
      }
    }
    Label label = Label.of(key, NO_PAYLOAD);
    boolean found = tail.kill(label);
    for (int i = segments.size() - 1; i >= 0 && !found; i--) {
      found = segments.get(i).kill(label);
    }
  }

  /** A snapshot that has been taken no longer follows, and goes on showing the shards. */
  void drop(ShardSet shards) {
    current = null;
    forget(shards);
  }

  /** The shards have not changed, so even the current snapshot gives them up. */
  void evict(ShardSet shards) {
    forget(shards);
    rearranged();
  }

  Load beginLoad(ShardSet shards) {
    drop(shards);
    loads.add(new Load(shards));
    return loads.getLast();
  }

  boolean isWanted(Load load) {
    return !load.shards.isEmpty();
  }

  void addLoaded(Load load, PackedSegment segment, IntStream vacancies) {
    var held = new HeldSegment(segment, new DeadDocuments(segment.size()));
    vacancies.forEach(held.dead()::kill);
    load.superseded.forEach(key -> held.kill(Label.of(key, NO_PAYLOAD)));
    held.kill(ShardSet.range(0, ShardSet.MAX_SHARDS).minus(load.shards));
    segments.add(held);
    rearranged();
  }

  void endLoad(Load load, boolean succeeded) {
    if (succeeded) {
      complete = complete.union(load.shards);
    } else {
      forget(load.shards);
    }
    loads.remove(load);
    rearranged();
  }

  void replace(List<HeldSegment> sources, @Nullable HeldSegment merged) {
    segments.removeAll(sources);
    if (merged != null) {
      segments.add(merged);
    }
    rearranged();
  }

  PostingsSnapshot snapshot() {
    if (current == null) {
      current = new PostingsSnapshot(fields, layout(), onSearch);
    }
    return current;
  }

  private void forget(ShardSet shards) {
    ShardSet gone = shards.intersect(shards());
    if (!gone.isEmpty()) {
      complete = complete.minus(gone);
      loads.forEach(load -> load.shards = load.shards.minus(gone));
      tail.kill(gone);
      segments.forEach(held -> held.kill(gone));
    }
  }

  private void rearranged() {
    totals = totalsWithout(List.of());
    if (current != null) {
      current.follow(layout());
    }
  }

  private PostingsSnapshot.Layout layout() {
    int count = segments.size() + (tail.isEmpty() ? 0 : 1);
    var searched = new Segment[count];
    var dead = new FixedBitSet[count];
    for (int i = 0; i < count; i++) {
      HeldSegment held = i < segments.size() ? segments.get(i) : tail.freeze(totals);
      searched[i] = held.segment();
      dead[i] = held.dead().share();
    }
    return new PostingsSnapshot.Layout(searched, dead, complete, loads.isEmpty());
  }
}
