package quillstone.replication.coordinator;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.control.Controllers;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.replication.ReplicationSettings;

/** Admits clients' writes and reads, up to a limit, and hands them to the loop. */
public final class Coordinator implements Documents {
  private final Loop loop;
  private final int shardCount;
  private final Allowance allowance;
  private final CompletableFuture<Quorums> quorums;

  private Coordinator(
      Loop loop, int shardCount, ReplicationSettings settings, Supplier<Quorums> onLoop) {
    this.loop = loop;
    this.shardCount = shardCount;
    this.allowance = new Allowance(settings.coordinatorBytes());
    this.quorums = new CompletableFuture<>();
    loop.execute(() -> quorums.complete(onLoop.get()));
  }

  /** Any thread may call it, once the node has joined the cluster. */
  public static Coordinator start(
      Loop loop,
      Network network,
      Controllers controllers,
      ReplicationSettings settings,
      MeterRegistry meters) {
    var coordinator =
        new Coordinator(
            loop,
            controllers.state().archive().shardCount(),
            settings,
            () -> new Quorums(loop, network, controllers, settings, meters));
    meters.gauge("quillstone.coordinator.held.bytes", coordinator.allowance, Allowance::heldBytes);
    return coordinator;
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, long timeoutNanos) {
    return admit(Errand.toWrite(writes, shardCount, allowance, new Deadline(loop, timeoutNanos)));
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return admit(Errand.toRead(ids, shardCount, allowance, new Deadline(loop, timeoutNanos)));
  }

  private CompletableFuture<List<Outcome>> admit(Errand errand) {
    if (errand.admit()) {
      loop.execute(() -> errand.start(loop, quorums.resultNow()::survey));
    } else {
      errand.giveUp();
    }
    return errand.outcomes();
  }
}
