package quillstone.search.remember;

import java.util.concurrent.atomic.AtomicLongArray;
import quillstone.model.cluster.ShardSet;

/** Tells which rankings have come before, and how many do. Threads may race, and it may err. */
final class RepeatDetector {
  private static final int SLOTS = 1 << 16;
  private static final int RANKINGS_IN_SHARE = 256;

  /** Remembering every ranking costs about what this share of repeats saves. */
  private static final float COMMON_SHARE = 0.06f;

  /** A hash, above one shard. The same query on other shards is no repeat. */
  private final AtomicLongArray seen = new AtomicLongArray(SLOTS);

  private volatile float share;

  /** Notes a ranking, and returns whether it is a repeat. */
  boolean note(int hash, ShardSet shards) {
    int slot = (hash ^ (hash >>> Character.SIZE)) & (SLOTS - 1);
    long last = seen.getAndSet(slot, ((long) hash << Integer.SIZE) | shards.next(0));
    boolean repeats = last >> Integer.SIZE == hash && shards.contains((int) last);
    float before = share;
    share = before + ((repeats ? 1 : 0) - before) / RANKINGS_IN_SHARE;
    return repeats;
  }

  boolean areRepeatsCommon() {
    return share > COMMON_SHARE;
  }
}
