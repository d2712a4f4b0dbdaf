package quillstone.search;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The best rows of a collapsed search: only so many for each group. */
final class GroupedRows implements BestRows {
  private final int limit;
  private final int rowsPerGroup;
  private final IntUnaryOperator groupOfDoc;

  /** Each row's group. */
  private final TreeMap<long[], Integer> all = new TreeMap<>(Arrays::compare);

  private final IntObjectHashMap<TreeSet<long[]>> byGroup = new IntObjectHashMap<>();

  GroupedRows(int limit, int rowsPerGroup, IntUnaryOperator groupOfDoc) {
    this.limit = limit;
    this.rowsPerGroup = rowsPerGroup;
    this.groupOfDoc = groupOfDoc;
  }

  @Override
  public long[] add(long[] row, int doc) {
    int group = groupOfDoc.applyAsInt(doc);
    TreeSet<long[]> own = byGroup.get(group);
    if (own == null) {
      own = new TreeSet<>(Arrays::compare);
      byGroup.put(group, own);
    } else if (own.size() == rowsPerGroup && Arrays.compare(row, own.last()) > 0) {
      return row;
    }
    own.add(row);
    all.put(row, group);
    if (own.size() > rowsPerGroup) {
      return remove(own.last());
    }
    return all.size() > limit ? remove(all.lastKey()) : new long[row.length];
  }

  @Override
  public long @Nullable [] last() {
    return all.size() == limit ? all.lastKey() : null;
  }

  @Override
  public long[][] drain() {
    return all.keySet().toArray(long[][]::new);
  }

  private long[] remove(long[] row) {
    int group = requireNonNull(all.remove(row));
    TreeSet<long[]> own = byGroup.get(group);
    own.remove(row);
    if (own.isEmpty()) {
      byGroup.remove(group);
    }
    return row;
  }
}
