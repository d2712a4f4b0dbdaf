package quillstone.scatter.dispatch;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Request;

/** The next request to one target, as it fills. */
final class Outbox {
  private final Target target;
  private final List<Request.Batch> batches = new ArrayList<>();
  private final LongArrayList cancels = new LongArrayList();
  private final LongArrayList probes = new LongArrayList();
  private boolean ping;
  private boolean booked;
  private long openedNanos;

  Outbox(Target target) {
    this.target = target;
  }

  Target target() {
    return target;
  }

  boolean isEmpty() {
    return !isUrgent() && cancels.isEmpty() && probes.isEmpty();
  }

  /** Cancels and probes can wait a little for company. */
  boolean isUrgent() {
    return ping || !batches.isEmpty();
  }

  /** Whether other errands go to it now, so that one more would cost no message. */
  boolean isLeaving() {
    return booked || !batches.isEmpty();
  }

  /** Whether errands are about to be added. */
  void setBooked(boolean booked) {
    this.booked = booked;
  }

  void open(long nowNanos) {
    openedNanos = nowNanos;
  }

  long ageNanos(long nowNanos) {
    return nowNanos - openedNanos;
  }

  void add(Evidence evidence, Request.Errand errand) {
    if (batches.isEmpty() || !batches.getLast().evidence().equals(evidence)) {
      batches.add(new Request.Batch(evidence, new ArrayList<>()));
    }
    batches.getLast().errands().add(errand);
  }

  void cancel(long errand) {
    cancels.add(errand);
  }

  void probe(long errand) {
    probes.add(errand);
  }

  void ping() {
    ping = true;
  }

  Request take(Level sender) {
    var narrowed = new ArrayList<Request.Batch>(batches.size());
    for (Request.Batch batch : batches) {
      ShardSet shards = ShardSet.unionOf(batch.errands(), Request.Errand::shards);
      narrowed.add(new Request.Batch(batch.evidence().about(shards), batch.errands()));
    }
    var request = new Request(sender, narrowed, cancels.toArray(), probes.toArray(), ping);
    batches.clear();
    cancels.clear();
    probes.clear();
    ping = false;
    return request;
  }
}
