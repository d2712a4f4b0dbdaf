package quillstone.control.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quillstone.model.cluster.ShardSet;

/**
 * The backup that a cluster is filled from, and how much of it is settled. A backup has a
 * <em>part</em> for each of its shards, and a part is a run of <em>bundles</em>, numbered from 0.
 *
 * @param backup tells the backup from any other
 * @param ancestors the cluster that it was taken of, then the one that was restored from, and so on
 * @param nextBundles of the parts that are begun and not finished
 */
public record Restore(
    String backup,
    int parts,
    List<String> ancestors,
    ShardSet finished,
    Map<Integer, Integer> nextBundles) {
  public boolean isComplete() {
    return finished.size() == parts;
  }

  /** Whether any bundle is settled. A restore writes every takedown before its first bundle. */
  public boolean hasTakedownsInPlace() {
    return !finished.isEmpty() || !nextBundles.isEmpty();
  }

  /** Whether every earlier bundle of the part is settled. */
  public boolean isReadyFor(int part, int bundle) {
    return part >= 0 && part < parts && (finished.contains(part) || bundle <= nextBundleOf(part));
  }

  Restore after(Command.SettleBundle settled) {
    int part = settled.part();
    if (!isReadyFor(part, settled.bundle())
        || finished.contains(part)
        || settled.bundle() < nextBundleOf(part)) {
      return this;
    }
    var next = new TreeMap<>(nextBundles);
    next.compute(part, (_, _) -> settled.last() ? null : settled.bundle() + 1);
    ShardSet nowFinished = settled.last() ? finished.union(ShardSet.of(part)) : finished;
    return new Restore(backup, parts, ancestors, nowFinished, Collections.unmodifiableMap(next));
  }

  private int nextBundleOf(int part) {
    return nextBundles.getOrDefault(part, 0);
  }
}
