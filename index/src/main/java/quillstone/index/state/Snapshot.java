package quillstone.index.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.postings.PostingsSnapshot;

/**
 * All of a node's shards at one moment. It never changes, and it shows exactly one version of each
 * id ever written. Its files can be read between {@link Ledger#pin} and {@link #close}.
 */
public final class Snapshot implements AutoCloseable {
  private final @Nullable Shard[] shards;
  private final ShardSet held;
  private final FieldTotals totals;
  private final Recent.View recent;
  private final Recent.@Nullable View frozen;
  private final PostingsSnapshot derived;
  private final long sequence;
  private final Epoch epoch;

  Snapshot(
      @Nullable Shard[] shards,
      ShardSet held,
      FieldTotals totals,
      Recent.View recent,
      Recent.@Nullable View frozen,
      PostingsSnapshot derived,
      long sequence,
      Epoch epoch) {
    this.shards = shards;
    this.held = held;
    this.totals = totals;
    this.recent = recent;
    this.frozen = frozen;
    this.derived = derived;
    this.sequence = sequence;
    this.epoch = epoch;
  }

  public ShardSet held() {
    return held;
  }

  public List<Shard> shards() {
    return Arrays.stream(shards).filter(Objects::nonNull).toList();
  }

  public Shard shard(int number) {
    Shard shard = number < shards.length ? shards[number] : null;
    if (shard == null) {
      throw new NotHeldException(number);
    }
    return shard;
  }

  public FieldTotals totals() {
    return totals;
  }

  public Recent.View recent() {
    return recent;
  }

  /** The changes that are being folded, if any. */
  public Recent.@Nullable View frozen() {
    return frozen;
  }

  /** The same documents, in the form that ranks fastest. It may lack some shards. */
  public PostingsSnapshot derived() {
    return derived;
  }

  /** How many changes have been kept since the node started. */
  public long sequence() {
    return sequence;
  }

  /** Null for an id never written. */
  public @Nullable Place locate(Key key) throws IOException {
    return shard(key.shard()).locate(key.id(), sequence);
  }

  /** The shard's current versions among the frozen changes, or among the later ones. */
  public List<Entry> unfolded(int shard, boolean amongFrozen) {
    return shard(shard).unfolded(amongFrozen, sequence);
  }

  /** For a caller that has it pinned: it must then be closed once more. */
  public Snapshot pinAgain() {
    if (!tryPin()) {
      throw new IllegalStateException("the snapshot was not pinned");
    }
    return this;
  }

  boolean tryPin() {
    return epoch.tryEnter();
  }

  @Override
  public void close() {
    epoch.leave();
  }
}
