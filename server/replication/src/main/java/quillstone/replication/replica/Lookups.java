package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quillstone.model.document.Key;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Intent;

/**
 * Bounds the heap of the requests that wait for the index to be read, as all do while a disk stalls
 * reads. Puts, removals and reads have a limit each, so that no load can shut out a takedown.
 */
final class Lookups {
  /** About what a request and each of its keys take in memory, apart from ids and bodies. */
  private static final long REQUEST_BYTES = 1024;

  private static final long KEY_BYTES = 200;
  private static final long LEAST_LIMIT_BYTES = 4 << 20;
  private static final long STALL_NANOS = MILLISECONDS.toNanos(500);

  /** What one request holds while it waits. */
  record Share(Intent intent, long bytes) {}

  private final Loop loop;
  private final long limitBytes;
  private final Map<Intent, Long> held = new ConcurrentHashMap<>();
  private final Allowance heap = Allowance.of(HeapShare.LOOKUPS);
  private long movedNanos;

  Lookups(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = Math.max(limitBytes, LEAST_LIMIT_BYTES);
    this.movedNanos = loop.nanos();
  }

  static Share shareOf(Intent intent, List<Key> keys) {
    return new Share(intent, REQUEST_BYTES + keys.stream().mapToLong(Lookups::bytesOf).sum());
  }

  static Share shareOf(Request.Store puts) {
    long bytes =
        puts.changes().stream()
            .mapToLong(c -> bytesOf(c.key()) + c.body().length + c.version().routingBytes())
            .sum();
    return new Share(Intent.PUT, REQUEST_BYTES + bytes);
  }

  /** Takes the share, unless its kind is over the limit already. */
  boolean tryHold(Share share) {
    if (held.getOrDefault(share.intent, 0L) > limitBytes) {
      return false;
    }
    held.merge(share.intent, share.bytes, Long::sum);
    heap.take(share.bytes);
    return true;
  }

  void release(Share share) {
    held.merge(share.intent, -share.bytes, Long::sum);
    heap.release(share.bytes);
    movedNanos = loop.nanos();
  }

  long heldBytes() {
    return heap.heldBytes();
  }

  /** Whether a look-up has ended lately, so that waiting will help. */
  boolean isMoving() {
    return loop.nanos() - movedNanos < STALL_NANOS;
  }

  private static long bytesOf(Key key) {
    return KEY_BYTES + 2L * key.id().length();
  }
}
