package quillstone.records.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.apache.lucene.util.StringHelper;
import quillstone.api.document.Receipt;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * The takedowns that this coordinator's sweeps have had acknowledged in their whole lineage, as
 * hashes of their ids. One that it forgets is only sent again. Owned by the loop.
 */
final class FinishedTakedowns {
  /** 8 MB. */
  private static final int MAX_HASHES = 1 << 20;

  /** It differs in each process, so that no client can prepare ids that collide. */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  private static final Known NONE = new Known(List.of(), new long[0]);

  /** Sorted hashes of one shard's ids, which these collections have all taken down. */
  private record Known(List<Integer> heirs, long[] hashes) {}

  private final Map<Integer, Known> byShard = new ConcurrentHashMap<>();
  private int count;

  /** Whether the whole lineage is known to have a member's takedown. Any thread may call it. */
  boolean has(Change takedown, CollectionCatalog catalog) {
    int shard = takedown.key().shard();
    CollectionEntry owner = catalog.ownerOf(shard);
    if (owner == null) {
      return false;
    }
    // A receipt says erased only once every member has it, and a later one gets it as it settles.
    if (!Receipt.isOpen(takedown.version())) {
      return !catalog.unsettled().contains(owner.lineage());
    }
    Known known = byShard.getOrDefault(shard, NONE);
    return known.heirs.containsAll(heirsOf(shard, catalog))
        && Arrays.binarySearch(known.hashes, hash(takedown.key().id())) >= 0;
  }

  /** Begins a walk of the shard. */
  Review review(int shard, CollectionCatalog catalog) {
    return new Review(shard, heirsOf(shard, catalog));
  }

  private static List<Integer> heirsOf(int shard, CollectionCatalog catalog) {
    CollectionEntry owner = catalog.ownerOf(shard);
    return owner == null
        ? List.of()
        : catalog.heirsOf(owner.lineage()).stream().map(CollectionEntry::id).toList();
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
    private final List<Integer> heirs;
    private final long[] earlier;
    private final LongStream.Builder found = LongStream.builder();
    private int room;

    private Review(int shard, List<Integer> heirs) {
      this.shard = shard;
      this.heirs = heirs;
      Known known = byShard.getOrDefault(shard, NONE);
      this.earlier = known.heirs.containsAll(heirs) ? known.hashes : NONE.hashes;
      this.room = MAX_HASHES - count + known.hashes.length;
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

    void end() {
      long[] hashes = found.build().sorted().toArray();
      count += hashes.length - byShard.getOrDefault(shard, NONE).hashes.length;
      byShard.put(shard, new Known(heirs, hashes));
    }
  }
}
