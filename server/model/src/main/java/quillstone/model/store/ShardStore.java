package quillstone.model.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;

/**
 * The greatest version of every id in the shards that a node holds, deletion records included. Any
 * thread may call it, and no call blocks. A call sees the effect of every call whose future
 * completed before it began. A call that names a shard that is not held fails.
 *
 * <p>A crash may take each shard back as far as the last {@link #checkpoint}. Replication's log
 * holds the rest.
 */
public interface ShardStore {
  /**
   * The shards that are held and intact. One whose files fail their checksums is not among them.
   */
  ShardSet shards();

  /** Names a listener for shards found corrupt while running. By then they are no longer held. */
  void onLoss(Consumer<ShardSet> listener);

  /**
   * The shards that damage has taken out of {@link #shards}, and of which the rest is kept: their
   * peers may be damaged too. They take changes, are erased and can be dropped, but cannot be read.
   */
  default ShardSet incomplete() {
    return ShardSet.EMPTY;
  }

  /**
   * The shards, held or not, of which any file may have text. It may name too many. Call it before
   * any shard is created or imported.
   */
  default ShardSet traces() {
    return ShardSet.ALL;
  }

  /** The shards for which damaged files are kept. */
  default ShardSet withDamagedFiles() {
    return ShardSet.EMPTY;
  }

  /**
   * Those of {@link #shards} that have every version that they had when {@link #noteRecovered} last
   * named them, and all that was applied since, but for what a crash has left to the log. Any
   * damage has been undone.
   */
  default ShardSet undiminished() {
    return ShardSet.EMPTY;
  }

  /**
   * Says that these shards go on by an override, and so may lack acknowledged writes. Their damaged
   * files that cannot be read then stay, in spite of {@link #noteRecovered}.
   */
  default void noteOverridden(ShardSet shards) {}

  /** Says which shards a search asks for together, each in one set at most. It is only a hint. */
  default void noteCopysets(List<ShardSet> groups) {}

  /** Says that these shards have every acknowledged write, so that their damaged files can go. */
  default void noteRecovered(ShardSet shards) {}

  /**
   * Durably starts to hold these shards: empty, or with every sound version of an {@link
   * #incomplete} one, which may take minutes. Those already held stay as they are.
   */
  CompletableFuture<Void> create(ShardSet shards);

  /** Durably forgets these shards and removes their files. */
  CompletableFuture<Void> drop(ShardSet shards);

  /**
   * Keeps each change that is above the held version. Completes once all are searchable.
   *
   * <p>A call with only deletes and takedowns waits for no put of another call: not for its
   * analysis, nor for room that it needs. A call with puts may wait for as long as the store needs
   * to stay within its memory, and that is what slows a load down.
   *
   * <p>A call that fails with an exception has applied each change whole or not at all, and is made
   * again. One that fails with an {@link Error} stops the node.
   */
  CompletableFuture<Void> apply(List<Change> changes);

  /**
   * Completes once the definitions of the fields that index these changes are durable here, and
   * fails if they are not known yet.
   */
  default CompletableFuture<Void> saveFieldsOf(List<Change> changes) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * As {@link #apply}, for a load or a copy, which may yield to searches and to the writes of
   * clients.
   */
  CompletableFuture<Void> applyInBulk(List<Change> changes);

  /** The head of each key, in order: {@link Head#absent} for an id never written. */
  CompletableFuture<List<Head>> heads(List<Key> keys);

  /**
   * The state of each key, in order: {@link Change#absent} for an id never written. It stops after
   * the key with which the bodies reach {@code enoughBytes}.
   */
  CompletableFuture<List<Change>> read(List<Key> keys, long enoughBytes);

  /**
   * Up to {@code limit} heads with ids above {@code afterId}, in the order of their UTF-8 bytes.
   */
  CompletableFuture<List<Head>> scan(int shard, String afterId, int limit);

  /** Like {@link #scan}, for the ids that are taken down. It reads no document's row. */
  CompletableFuture<List<Head>> takedowns(int shard, String afterId, int limit);

  /**
   * Like {@link #takedowns}, for those with external version 0, whose receipts do not say erased
   * yet. Every erasure pass lists them, and they are a tiny part of a shard's takedowns.
   */
  CompletableFuture<List<Head>> openTakedowns(int shard, String afterId, int limit);

  /** Makes durable everything whose {@link #apply} had completed. It may take many seconds. */
  CompletableFuture<Void> checkpoint();

  /**
   * The first of the shards and any number of the next, with everything whose {@link #apply} had
   * completed.
   */
  CompletableFuture<ShardExport> export(ShardSet shards, ShardExport.Limits limits);

  /** Starts to take a copy of an export's shards, whether or not they are held. */
  ShardImport receive(ShardSet shards);

  /** The heap that it has for rewriting a file. It could never erase one that needs far more. */
  default long rewriteHeapBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Completes once no file of these shards has the text or terms of any version of an id whose
   * takedown had been applied. It takes a checkpoint, and a rewrite of the segments that have such
   * versions. Of a shard that had been dropped, or whose import had been aborted, no text at all is
   * left. A later import may bring old versions with it.
   *
   * @param spareNanos how much longer it may take, so as to leave the cores to searches
   * @return the shards for which that does not hold, as for want of room, which holds up no other,
   *     or while a damaged file is kept.
   */
  CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos);

  /** The free disk, beyond the floor, with which {@link #erase} would leave no shard out. */
  long erasureBytes();

  /**
   * How near the parts of the index that must stay in memory are to taking all that they may: from
   * 0 to 1, at which puts must stop, and a little beyond.
   */
  double memoryFill();
}
