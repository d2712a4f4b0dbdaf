package quillstone.model.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Finds which of some sets has a shard. No shard may be in two of them. Immutable. */
public final class ShardIndex {
  private record Run(int from, int to, int place) {}

  private final int[] starts;
  private final List<Run> runs = new ArrayList<>();

  public <T> ShardIndex(List<T> items, Function<T, ShardSet> shardsOf) {
    for (int place = 0; place < items.size(); place++) {
      ShardSet shards = shardsOf.apply(items.get(place));
      for (int from = shards.next(0); from >= 0; from = shards.next(runs.getLast().to)) {
        runs.add(new Run(from, shards.nextAbsent(from), place));
      }
    }
    runs.sort(Comparator.comparingInt(Run::from));
    starts = runs.stream().mapToInt(Run::from).toArray();
  }

  /** The place in the list of the item that has the shard, or -1. */
  public int placeOf(int shard) {
    int found = Arrays.binarySearch(starts, shard);
    int run = found >= 0 ? found : -found - 2;
    return run >= 0 && shard < runs.get(run).to ? runs.get(run).place : -1;
  }
}
