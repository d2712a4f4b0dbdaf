package quillstone.replication.coordinator;

import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;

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
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Head;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Beat;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.schema.CollectionEntry;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.message.Request.Intent;

/** Admits clients' writes and reads, up to a limit, and hands them to the loop. */
public final class Coordinator {
  /** A write with less time than this waits for one beat at most. */
  private static final long LEAST_PATIENT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Loop loop;
  private final Beat beat;

  private final Controllers controllers;
  private final long largeCallBytes;
  private final LoadPacer pacer;
  private final Executor smallCalls;
  private final Executor patientCalls;

  /** One for each kind of call, so that no load leaves a takedown or a read without room. */
  private final Map<Intent, Allowance> allowances = new EnumMap<>(Intent.class);

  private final CompletableFuture<Quorums> quorums;

  private Coordinator(
      Loop loop,
      Beat beat,
      Controllers controllers,
      ReplicationSettings settings,
      Function<LoadPacer, Quorums> onLoop) {
    this.loop = loop;
    this.beat = beat;
    this.controllers = controllers;

    this.pacer = new LoadPacer(loop.nanos());
    this.largeCallBytes = settings.largeCallBytes();
    for (Intent intent : Intent.values()) {
      allowances.put(
          intent,
          intent == Intent.READ
              ? Allowance.of(HeapShare.READS, settings.readBytes())
              : new Allowance(settings.coordinatorBytes()));
    }
    this.quorums = new CompletableFuture<>();
    this.smallCalls = beat.to(loop, () -> {});
    this.patientCalls = beat.patientlyTo(loop);
    loop.execute(() -> quorums.complete(onLoop.apply(pacer)));
  }

  /**
   * Any thread may call it, once the node has joined the cluster. The small calls of one beat start
   * together, and so share their messages and fsyncs.
   */
  public static Coordinator start(
      Loop loop,
      Beat beat,
      Network network,
      Controllers controllers,
      ReplicationSettings settings,
      MeterRegistry meters) {
    var coordinator =
        new Coordinator(
            loop,
            beat,
            controllers,
            settings,
            pacer -> new Quorums(loop, network, controllers, settings, pacer, meters));
    meters.gauge("quillstone.coordinator.held.bytes", coordinator, Coordinator::heldBytes);
    return coordinator;
  }

  /** Has the controllers told of silent links to replicas even while no write tries them. */
  public void watchLinks() {
    loop.execute(() -> quorums.join().probes.makeRounds());
  }

  /** Hears of the end of each client's search, on any thread. Slow ones slow bulks down. */
  public void noteSearch(boolean slow) {
    pacer.noteSearch(slow, loop.nanos());
  }

  /**
   * The writes and reads of one collection. Once this node knows that the entry has changed, those
   * that have sent nothing are refused with {@link Outcome.Reason#INDEX_CHANGED}.
   */
  public Documents documentsOf(CollectionEntry collection) {
    return new Documents() {
      @Override
      public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
        return Coordinator.this.write(collection, writes, terms);
      }

      @Override
      public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
        return read(collection, ids, timeoutNanos, /* sources= */ true);
      }

      @Override
      public CompletableFuture<List<Outcome>> getWithoutSources(
          List<String> ids, long timeoutNanos) {
        return read(collection, ids, timeoutNanos, /* sources= */ false);
      }

      @Override
      public CompletableFuture<Long> ageOf(Head head, long timeoutNanos) {
        var deadline = new Deadline(loop, timeoutNanos, /* patient= */ false);
        var documentCall = DocumentCall.toDate(head, collection, allowance(Intent.READ), deadline);
        return admitSmall(documentCall, timeoutNanos).thenApply(_ -> documentCall.ageNanos());
      }

      @Override
      public CompletableFuture<Levelling> level(long timeoutNanos) {
        return Coordinator.this.level(collection, MAJORITY, timeoutNanos);
      }

      @Override
      public CompletableFuture<Levelling> levelAll(long timeoutNanos) {
        return Coordinator.this.level(collection, REPLICAS, timeoutNanos);
      }
    };
  }

  private CompletableFuture<List<Outcome>> write(
      CollectionEntry collection, List<Write> writes, WriteTerms terms) {
    var deadline = new Deadline(loop, terms.timeoutNanos(), terms.patient());
    boolean anyPut = writes.stream().anyMatch(write -> write.action() == Action.PUT);
    Allowance allowance = allowance(anyPut ? Intent.PUT : Intent.REMOVE);
    List<Write> storable = storableAt(controllers.state().featureVersion(), writes);
    var documentCall =
        DocumentCall.toWrite(storable, collection, allowance, deadline, terms.requester());
    if (documentCall.requestBytes() > largeCallBytes) {
      return admit(documentCall, loop, Quorums::enqueue);
    }
    return terms.timeoutNanos() < LEAST_PATIENT_NANOS
        ? admitSmall(documentCall, terms.timeoutNanos())
        : admit(documentCall, patientCalls, Quorums::readVersions);
  }

  /** A node of an earlier release would drop a routing, or the sign that there is none. */
  private static List<Write> storableAt(int featureVersion, List<Write> writes) {
    if (featureVersion >= FeatureVersion.ROUTED_ORDER) {
      return writes;
    }
    return writes.stream()
        .map(write -> featureVersion >= FeatureVersion.ROUTING ? write : write.withRouting(null))
        .map(write -> write.forAnyRouting(true))
        .toList();
  }

  private CompletableFuture<List<Outcome>> read(
      CollectionEntry collection, List<String> ids, long timeoutNanos, boolean sources) {
    var deadline = new Deadline(loop, timeoutNanos, /* patient= */ false);
    return admitSmall(
        DocumentCall.toRead(ids, sources, collection, allowance(Intent.READ), deadline),
        timeoutNanos);
  }

  private CompletableFuture<Levelling> level(
      CollectionEntry collection, int toHear, long timeoutNanos) {
    if (controllers.state().featureVersion() < FeatureVersion.PROVENANCE) {
      // An earlier release cannot be asked, and its jobs must go on during an upgrade.
      return CompletableFuture.completedFuture(new Levelling(List.of(), /* complete= */ true));
    }
    return quorums.thenComposeAsync(
        steps -> {
          steps.refresh();
          return new LevelRound(steps, collection.shards(), toHear, timeoutNanos).start();
        },
        loop);
  }

  private Allowance allowance(Intent intent) {
    return Objects.requireNonNull(allowances.get(intent));
  }

  private long heldBytes() {
    return allowances.values().stream().mapToLong(Allowance::heldBytes).sum();
  }

  private CompletableFuture<List<Outcome>> admitSmall(
      DocumentCall documentCall, long timeoutNanos) {
    return admit(
        documentCall, beat.isTooLongFor(timeoutNanos) ? loop : smallCalls, Quorums::readVersions);
  }

  private CompletableFuture<List<Outcome>> admit(
      DocumentCall documentCall, Executor onLoop, BiConsumer<Quorums, Operation> begin) {
    if (documentCall.admit()) {
      onLoop.execute(
          () -> {
            quorums.resultNow().refresh();
            documentCall.start(loop, next -> begin.accept(quorums.resultNow(), next));
            documentCall.requester().onHangUp(() -> loop.execute(documentCall::giveUp));
          });
    } else {
      documentCall.giveUp();
    }
    return documentCall.outcomes();
  }
}
