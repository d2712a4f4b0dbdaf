package quillstone.replication.coordinator;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import quillstone.control.Controllers;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.schema.Archive;
import quillstone.replication.Beat;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.message.Request.Intent;

/** Admits clients' writes and reads, up to a limit, and hands them to the loop. */
public final class Coordinator implements Documents {
  /** A call with less time than this spends none of it waiting for company. */
  private static final long LEAST_NANOS_FOR_A_BEAT = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final Archive archive;
  private final long largeCallBytes;
  private final LoadPacer pacer;
  private final Beat beat;
  private final CallBatcher smallCalls;

  /** One for each kind of call, so that no load leaves a takedown or a read without room. */
  private final Map<Intent, Allowance> allowances = new EnumMap<>(Intent.class);

  private final CompletableFuture<Quorums> quorums;

  private Coordinator(
      Loop loop,
      Archive archive,
      ReplicationSettings settings,
      Function<LoadPacer, Quorums> onLoop) {
    this.loop = loop;
    this.archive = archive;
    this.pacer = new LoadPacer(loop.nanos());
    this.largeCallBytes = settings.largeCallBytes();
    for (Intent intent : Intent.values()) {
      allowances.put(
          intent,
          new Allowance(
              intent == Intent.READ ? settings.readBytes() : settings.coordinatorBytes()));
    }
    this.quorums = new CompletableFuture<>();
    this.beat = new Beat(loop, settings.lingerNanos(), 2 * settings.lingerNanos());
    this.smallCalls = new CallBatcher(loop, beat, () -> quorums.resultNow().isIdle());
    loop.execute(() -> quorums.complete(onLoop.apply(pacer)));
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
            controllers.state().archive(),
            settings,
            pacer -> new Quorums(loop, network, controllers, settings, pacer, meters));
    meters.gauge("quillstone.coordinator.held.bytes", coordinator, Coordinator::heldBytes);
    return coordinator;
  }

  /** Hears of the end of each client's search, on any thread. Slow ones slow bulks down. */
  public void noteSearch(boolean slow) {
    pacer.noteSearch(slow, loop.nanos());
    beat.noteSearch();
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    var deadline = new Deadline(loop, terms.timeoutNanos(), terms.patient());
    boolean anyPut = writes.stream().anyMatch(write -> write.action() == Action.PUT);
    Allowance allowance = allowance(anyPut ? Intent.PUT : Intent.REMOVE);
    var errand = Errand.toWrite(writes, archive, allowance, deadline, terms.requester());
    return errand.requestBytes() > largeCallBytes
        ? admit(errand, loop, Quorums::enqueue)
        : admitSmall(errand);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return read(ids, timeoutNanos, /* sources= */ true);
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return read(ids, timeoutNanos, /* sources= */ false);
  }

  private CompletableFuture<List<Outcome>> read(
      List<String> ids, long timeoutNanos, boolean sources) {
    var deadline = new Deadline(loop, timeoutNanos, /* patient= */ false);
    return admitSmall(Errand.toRead(ids, sources, archive, allowance(Intent.READ), deadline));
  }

  private Allowance allowance(Intent intent) {
    return Objects.requireNonNull(allowances.get(intent));
  }

  private long heldBytes() {
    return allowances.values().stream().mapToLong(Allowance::heldBytes).sum();
  }

  private CompletableFuture<List<Outcome>> admitSmall(Errand errand) {
    boolean hurried = errand.deadline().nanosUntil(1) < LEAST_NANOS_FOR_A_BEAT;
    return admit(errand, hurried ? loop : smallCalls::add, Quorums::survey);
  }

  private CompletableFuture<List<Outcome>> admit(
      Errand errand, Executor onLoop, BiConsumer<Quorums, Operation> begin) {
    if (errand.admit()) {
      onLoop.execute(() -> errand.start(loop, next -> begin.accept(quorums.resultNow(), next)));
      errand.requester().onHangUp(() -> onLoop.execute(errand::giveUp));
    } else {
      errand.giveUp();
    }
    return errand.outcomes();
  }
}
