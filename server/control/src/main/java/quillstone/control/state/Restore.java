package quillstone.control.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.wire.Added;

/**
 * The backup that a cluster is filled from, and how much of it is settled. A backup has a
 * <em>part</em> for each of its shards, and a part is a run of <em>bundles</em>, numbered from 0.
 *
 * @param backup tells the backup from any other
 * @param ancestors the cluster that it was taken of, then the one that was restored from, and so on
 * @param nextBundles of the parts that are begun and not finished
 * @param listMillis when the latest list of takedowns that it was given was exported, or 0
 * @param takedownsInPlace whether those of that list and of the backup are all settled. Settled
 *     bundles do not show it: f9b1651 wrote a backup's takedowns among its documents.
 * @param placed whether its lineage was chosen by the backup's identity, and so has that
 * @param stage the id of its latest {@linkplain CollectionEntry#isStage stage}, or 0. That is 0
 *     again once its takedowns are in place
 * @param unrouted whether a command has looked through the backup, and found no routing
 */
public record Restore(
    String backup,
    int parts,
    List<String> ancestors,
    ShardSet finished,
    Map<Integer, Integer> nextBundles,
    @Added(1) long listMillis,
    @Added(2) boolean takedownsInPlace,
    @Added(3) boolean placed,
    @Added(4) int stage,
    @Added(5) boolean unrouted) {
  static Restore of(Command.BeginRestore begin) {
    return new Restore(
        begin.backup(),
        begin.parts(),
        begin.ancestors(),
        ShardSet.EMPTY,
        Map.of(),
        begin.listMillis(),
        begin.takedownsInPlace(),
        false,
        0,
        begin.unrouted());
  }

  Restore asPlaced() {
    return new Restore(
        backup,
        parts,
        ancestors,
        finished,
        nextBundles,
        listMillis,
        takedownsInPlace,
        true,
        stage,
        unrouted);
  }

  Restore withStage(int id) {
    return new Restore(
        backup,
        parts,
        ancestors,
        finished,
        nextBundles,
        listMillis,
        takedownsInPlace,
        placed,
        id,
        unrouted);
  }

  /** Its stage, while that has takedowns which the lineage may lack. */
  public @Nullable CollectionEntry stageIn(CollectionCatalog catalog) {
    return stage == 0 ? null : catalog.ownerOf(stage);
  }

  /** The same, unless it has been joined or given up. */
  public @Nullable CollectionEntry openStageIn(CollectionCatalog catalog) {
    CollectionEntry entry = stageIn(catalog);
    return entry == null || entry.isClosing() ? null : entry;
  }

  public boolean isComplete() {
    return finished.size() == parts && !awaitsList() && stage == 0;
  }

  /** Whether it was given a list, and may lack some of it. */
  boolean awaitsList() {
    return listMillis != 0 && !takedownsInPlace;
  }

  /** Whether every earlier bundle of the part is settled. */
  public boolean isReadyFor(int part, int bundle) {
    return part >= 0 && part < parts && (finished.contains(part) || bundle <= nextBundleOf(part));
  }

  Restore after(Command.BeginRestore again) {
    boolean isNews =
        again.listMillis() > listMillis || (again.listMillis() == listMillis && !takedownsInPlace);
    return new Restore(
        backup,
        parts,
        ancestors,
        finished,
        nextBundles,
        isNews ? again.listMillis() : listMillis,
        isNews ? again.takedownsInPlace() : takedownsInPlace,
        placed,
        isNews && again.takedownsInPlace() ? 0 : stage,
        unrouted || again.unrouted());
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
    return new Restore(
        backup,
        parts,
        ancestors,
        nowFinished,
        Collections.unmodifiableMap(next),
        listMillis,
        takedownsInPlace,
        placed,
        stage,
        unrouted);
  }

  private int nextBundleOf(int part) {
    return nextBundles.getOrDefault(part, 0);
  }
}
