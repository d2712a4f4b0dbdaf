package quillstone.model.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The names and aliases that a cluster had when it reached feature version 9. Until then a slice of
 * an export was a run of its index's shards. These names keep those slices for good, whichever
 * index they come to stand for, since nobody can tell when an export has opened its last slice.
 *
 * @param shardCounts that of each name's indices. It is {@link #MIXED} if they differed, and each
 *     then goes by its own name
 */
public record EarlyNames(Map<String, Integer> shardCounts) {
  private static final int MIXED = 0;

  static EarlyNames of(Map<String, List<CollectionEntry>> byName) {
    var counts = new TreeMap<String, Integer>();
    byName.forEach(
        (name, entries) -> {
          int first = entries.getFirst().spec().shardCount();
          boolean alike = entries.stream().allMatch(each -> each.spec().shardCount() == first);
          counts.put(name, alike ? first : MIXED);
        });
    return new EarlyNames(Collections.unmodifiableMap(counts));
  }

  /** The number of shards by whose runs an index is sliced through this name, or 0 if it is not. */
  public int runsOf(String name, String index) {
    Integer count = shardCounts.get(name);
    return count == null ? 0 : count == MIXED ? shardCounts.getOrDefault(index, 0) : count;
  }
}
