package quillstone.records.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.StringHelper;
import quillstone.api.document.Receipt;
import quillstone.control.shards.Group;
import quillstone.control.shards.OverrideStanding;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * The takedowns that this coordinator's sweeps have had acknowledged in their whole lineage, as
 * hashes of their ids. One that it forgets is only sent again. Owned by the loop.
 *
 * <p>An override may lose a takedown in one member alone, even one whose receipt in another says
 * erased. So nothing is known of a lineage from before its latest override. A copy that it left out
 * may bring one back to one member alone, so nor is anything known from before that has been
 * merged.
 */
public final class FinishedTakedowns {
  /** 8 MB. */
  private static final int MAX_HASHES = 1 << 20;

  /** It differs in each process, so that no client can prepare ids that collide. */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  private static final Known NONE = new Known(List.of(), OverrideStanding.NONE, new long[0]);

  /** Sorted hashes of one shard's ids, which these {@linkplain #heirsOf heirs} all have. */
  private record Known(List<Long> heirs, OverrideStanding overrides, long[] hashes) {}

  private final Map<Integer, Known> byShard = new ConcurrentHashMap<>();
  private final Supplier<List<Group>> groups;
  private int count;

  public FinishedTakedowns(Supplier<List<Group>> groups) {
    this.groups = groups;
  }

  /** Whether the whole lineage is known to have a member's takedown. Any thread may call it. */
  boolean has(Change takedown, CollectionCatalog catalog) {
    int shard = takedown.key().shard();
    CollectionEntry owner = catalog.ownerOf(shard);
    if (owner == null) {
      return false;
    }
    Known known = byShard.getOrDefault(shard, NONE);
    if (!known.overrides.unmerged().isEmpty()
        || !known.overrides.equals(overridesOf(shard, catalog))) {
      return false;
    }
    // A receipt says erased only once every member has it, and a later one gets it as it settles.
    if (!Receipt.isOpen(takedown.version())) {
      return !catalog.unsettled().contains(owner.lineage());
    }
    return known.heirs.containsAll(heirsOf(shard, catalog))
        && Arrays.binarySearch(known.hashes, hash(takedown.key().id())) >= 0;
  }

  /** Begins a walk of the shard. */
  Review review(int shard, CollectionCatalog catalog) {
    return new Review(shard, heirsOf(shard, catalog), overridesOf(shard, catalog));
  }

  /** Of the shard's lineage, if that has several members. Any change voids what is known. */
  private OverrideStanding overridesOf(int shard, CollectionCatalog catalog) {
    CollectionEntry owner = catalog.ownerOf(shard);
    List<CollectionEntry> heirs = owner == null ? List.of() : catalog.heirsOf(owner.lineage());
    if (heirs.size() < 2 && catalog.standbysOf(shard).isEmpty()) {
      return OverrideStanding.NONE;
    }
    return OverrideStanding.of(
        groups.get(), shards -> heirs.stream().anyMatch(heir -> heir.shards().intersects(shards)));
  }

  /** The collections by their ids, and the standbys by their views, negated. */
  private static List<Long> heirsOf(int shard, CollectionCatalog catalog) {
    CollectionEntry owner = catalog.ownerOf(shard);
    return owner == null
        ? List.of()
        : Stream.concat(
                catalog.heirsOf(owner.lineage()).stream().map(heir -> (long) heir.id()),
                catalog.standbysOf(shard).stream().map(standby -> -standby.view()))
            .toList();
  }

  void keepOnly(ShardSet shards) {
    byShard.keySet().removeIf(shard -> !shards.contains(shard));
    count = byShard.values().stream().mapToInt(known -> known.hashes.length).sum();
  }

  private static long hash(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return StringHelper.murmurhash3_x64_128(bytes, 0, bytes.length, SEED)[0];
  }

  /** What one walk has found finished. That replaces what was known, so erased ones drop out. */
  final class Review {
    private final int shard;
    private final List<Long> heirs;
    private final OverrideStanding overrides;
    private final boolean overridden;
    private final long[] earlier;
    private final LongStream.Builder found = LongStream.builder();
    private int room;

    private Review(int shard, List<Long> heirs, OverrideStanding overrides) {
      this.shard = shard;
      this.heirs = heirs;
      Known known = byShard.getOrDefault(shard, NONE);
      this.overrides = overrides;
      this.overridden = !known.overrides.equals(overrides);
      this.earlier = !overridden && known.heirs.containsAll(heirs) ? known.hashes : NONE.hashes;
      this.room = MAX_HASHES - count + known.hashes.length;
    }

    /** Whether the walk must send the erased ones again too. */
    boolean isOfAll() {
      return overridden;
    }

    /** Whether the takedown is known to be finished, in which case it stays known. */
    boolean keeps(String id) {
      boolean known = Arrays.binarySearch(earlier, hash(id)) >= 0;
      if (known) {
        add(id);
      }
      return known;
    }

    void add(String id) {
      if (room > 0) {
        room--;
        found.add(hash(id));
      }
    }

    void end(boolean complete) {
      if (overridden && !complete) {
        return;
      }
      keep(found.build().sorted().toArray());
    }

    /** Adds to what is known, so that the next walk gets further in the same time. */
    void breakOff() {
      Known known = byShard.getOrDefault(shard, NONE);
      if (!overridden && known.overrides.equals(overrides)) {
        long[] others = known.heirs.containsAll(heirs) ? known.hashes : NONE.hashes;
        keep(
            LongStream.concat(Arrays.stream(others), found.build())
                .sorted()
                .distinct()
                .limit(Math.max(0, MAX_HASHES - count + known.hashes.length))
                .toArray());
      }
    }

    private void keep(long[] hashes) {
      count += hashes.length - byShard.getOrDefault(shard, NONE).hashes.length;
      byShard.put(shard, new Known(heirs, overrides, hashes));
    }
  }
}
