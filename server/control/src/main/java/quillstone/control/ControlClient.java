package quillstone.control;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.Controllers.MarksRead;
import quillstone.control.Controllers.Receipt;
import quillstone.control.client.CatalogFence;
import quillstone.control.client.CatalogFile;
import quillstone.control.client.EraGate;
import quillstone.control.client.Inspections;
import quillstone.control.client.Link;
import quillstone.control.client.LocalCopy;
import quillstone.control.client.MemoryFile;
import quillstone.control.client.Presence;
import quillstone.control.client.Reads;
import quillstone.control.client.Submissions;
import quillstone.control.log.Position;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.state.CommandVersions;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Delta;
import quillstone.control.state.KeptState;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.Fitness;
import quillstone.control.status.Vitals;
import quillstone.control.wire.Order;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * A node's side of membership: it registers, sends heartbeats, and keeps the node's copy of the
 * cluster state. Owned by the loop that it is given. Any thread may call its public methods.
 */
public final class ControlClient implements Controllers {
  private static final int MAX_WAITS = 3;
  private static final int MAX_PROBLEMS = 3;

  /** A node that has not joined after so many quick heartbeats falls back to the usual period. */
  private static final int EAGER_BEATS = 3;

  private final Loop loop;
  private final Member self;
  private final ControlSettings settings;
  private final Link link;
  private final MemoryFile memory;
  private final CatalogFile catalogFile;
  private final CatalogFence fence;
  private final LocalCopy copy;
  private final EraGate gate;
  private final Reads reads;
  private final Submissions submissions;
  private final Inspections inspections;
  private final Timer readTimes;
  private final Timer submitTimes;
  private final CompletableFuture<ClusterState> joined = new CompletableFuture<>();
  private final List<Supplier<List<HealthProblem>>> problemSources = new CopyOnWriteArrayList<>();
  private volatile Supplier<List<String>> waits = List::of;
  private volatile Supplier<? extends @Nullable Fitness> fitness = () -> null;
  private volatile Supplier<? extends @Nullable Vitals> vitals = () -> null;
  private volatile Consumer<Member> strangers = _ -> {};
  private volatile List<NodeId> unreached = List.of();
  private volatile Supplier<List<NodeId>> unheardVoters = List::of;
  private volatile LogPosition logEnd = LogPosition.START;
  private volatile long folder;
  private volatile long heapBytes;
  private volatile long process = -1;
  private long beats;

  /** Whether an operator has accepted the loss of the state that this node holds. */
  private boolean voided;

  private ControlClient(
      Loop loop,
      Network network,
      Link link,
      Disk disk,
      Member self,
      ControlSettings settings,
      MeterRegistry meters) {
    this.loop = loop;
    this.self = self;
    this.settings = settings;
    this.link = link;
    memory = new MemoryFile(loop, disk);
    copy = new LocalCopy(self, link);
    reads = new Reads(loop, link, copy, settings);
    catalogFile = new CatalogFile(loop, disk);
    gate = new EraGate(memory, copy, catalogFile);
    fence = new CatalogFence(loop, network, link, copy, catalogFile, settings);
    submissions = new Submissions(loop, link, copy, settings);
    inspections = new Inspections(loop, link, settings);
    readTimes = meters.timer("quillstone.control.reads");
    submitTimes = meters.timer("quillstone.control.commands");
    meters.gauge("quillstone.control.marks", copy, LocalCopy::markCount);
    meters.gauge("quillstone.control.feature.version", copy, LocalCopy::featureVersion);
  }

  /** Starts to join. The disk is a folder for this client alone. */
  public static ControlClient start(
      Loop loop,
      Network network,
      Disk disk,
      Member self,
      List<NodeId> controllers,
      ControlSettings settings,
      MeterRegistry meters) {
    var link = new Link(loop, network, controllers);
    var client = new ControlClient(loop, network, link, disk, self, settings, meters);
    network.listen(Reply.PROTOCOL, loop, client::receive);
    loop.execute(client::load);
    return client;
  }

  private void load() {
    Consumer<Throwable> refuse = joined::completeExceptionally;
    catalogFile.load(() -> memory.load(this::beat, refuse), refuse);
  }

  /**
   * Completes once the cluster exists and lists this node. Only {@link #watch}, the status and
   * {@link #acceptLoss} may be called before. It fails if the disk or the settings do not belong
   * here.
   */
  public CompletableFuture<ClusterState> joined() {
    return joined;
  }

  /** Fails the join or, if the node has joined, the loop. */
  public void stop(String reason) {
    loop.execute(
        () -> {
          var refusal = new IllegalStateException(reason);
          if (!joined.completeExceptionally(refusal) && !joined.isCompletedExceptionally()) {
            throw refusal;
          }
        });
  }

  @Override
  public ClusterState state() {
    return copy.state();
  }

  @Override
  public void watch(Loop on, Consumer<ClusterState> watcher) {
    loop.execute(() -> copy.watch(on, watcher));
  }

  @Override
  public CompletableFuture<ClusterState> read(long timeoutNanos) {
    return timed(readTimes, onLoop(result -> reads.begin(result, timeoutNanos)));
  }

  @Override
  public CompletableFuture<MarksRead> readMarks(long timeoutNanos) {
    return timed(readTimes, onLoop(result -> reads.beginOfMarks(result, timeoutNanos)));
  }

  @Override
  public CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos) {
    return order(new Command.OnShards(command), timeoutNanos);
  }

  @Override
  public void reportLogEnd(LogPosition end) {
    logEnd = end;
  }

  /** Tells the controllers this node's heap, by which they limit the catalog. */
  public void reportHeap(long bytes) {
    heapBytes = bytes;
  }

  /** Call it before the node reports anything of its disk. */
  public void useFolder(long number) {
    folder = number;
  }

  @Override
  public long folder() {
    return state().featureVersion() < FeatureVersion.FOLDERS ? 0 : folder;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Names what this node is waiting for, for the status. It is asked before each heartbeat. */
  public void explainWaitsWith(Supplier<List<String>> sentences) {
    waits = sentences;
  }

  /**
   * Adds a source of this node's own reasons why health is not green, which every coordinator then
   * shows. It is asked on this client's loop before each heartbeat, and must not block.
   */
  public void reportProblemsFrom(Supplier<List<HealthProblem>> source) {
    problemSources.add(source);
  }

  /** Says whether this node can do its part. It is asked before each heartbeat. */
  public void reportFitnessFrom(Supplier<Fitness> source) {
    fitness = source;
  }

  /** It is asked on this client's loop before each heartbeat, and must not block. */
  public void reportVitalsFrom(Supplier<Vitals> source) {
    vitals = source;
  }

  /** Whether this very process has leave to stop. Any thread may call it, once it has joined. */
  public boolean hasLeave() {
    return state().givesLeaveTo(process);
  }

  @Override
  public void reportUnreached(List<NodeId> replicas) {
    unreached = replicas;
  }

  /** It is asked on this client's loop before each heartbeat, if the node runs a controller. */
  public void reportUnheardVotersFrom(Supplier<List<NodeId>> source) {
    unheardVoters = source;
  }

  /** Asks who is alive and what the cluster is waiting for. Any one controller can answer. */
  public CompletableFuture<ClusterStatus> status(long timeoutNanos) {
    return onLoop(result -> inspections.begin(result, timeoutNanos));
  }

  /** The leader's own picture. This node's state then has all that was committed before it. */
  CompletableFuture<ClusterStatus> leadersStatus(long timeoutNanos) {
    return groundsForOverride(timeoutNanos)
        .thenCompose(
            grounds ->
                grounds.status().leader() == null
                    ? failedFuture(new TimeoutException("the controllers' leader does not answer"))
                    : read(timeoutNanos).thenApply(_ -> grounds.status()));
  }

  ControllerSet controllerSet() {
    return requireNonNullElse(state().controllers(), ControllerSet.of(link.configured()));
  }

  CompletableFuture<Inspections.Grounds> groundsForOverride(long timeoutNanos) {
    return onLoop(result -> inspections.beginForOverride(result, timeoutNanos));
  }

  /**
   * The {@link #status} for health. It is free of problems only if every controller has answered.
   * In a large cluster it may be a second old.
   */
  public CompletableFuture<ClusterStatus> recentStatus(long timeoutNanos) {
    return onLoop(result -> inspections.beginOrShare(result, timeoutNanos));
  }

  /**
   * Tells the controllers that wait for lost entries to go on without them, and gives whether any
   * does.
   */
  public CompletableFuture<Boolean> acceptLoss(Requester requester, long timeoutNanos) {
    return acceptLoss(requester, System.currentTimeMillis(), List.of(), timeoutNanos);
  }

  /** The same at a given time of day, and without what some data nodes know of the catalog. */
  public CompletableFuture<Boolean> acceptLoss(
      Requester requester, long clockMillis, List<NodeId> without, long timeoutNanos) {
    return onLoop(
        result -> inspections.acceptLoss(requester, clockMillis, without, result, timeoutNanos));
  }

  /**
   * For a node without the data role whose folder has an index or a log. The disk may be from
   * before a purge, so receipts must wait for this node again. It goes on until the controllers
   * have heard.
   */
  public void reportLeftovers() {
    Runnable later = () -> loop.schedule(settings.silenceNanos(), this::reportLeftovers);
    var suspect = new Command.OnShards(new ShardCommand.Suspect(self.id()));
    loop.when(
        orderOnce(suspect, Requester.INSIDE, Operator.PATIENCE_NANOS), _ -> {}, _ -> later.run());
  }

  /** The voters, as far as this node knows. */
  public List<NodeId> controllers() {
    return link.controllers();
  }

  /** The voters, and any other node that may be or become one, as far as this node knows. */
  public List<NodeId> possibleControllers() {
    return link.addressed();
  }

  /** Looks for the controllers among these too, until this node has a state. */
  public void remember(List<NodeId> controllers) {
    loop.execute(() -> link.remember(controllers));
  }

  /**
   * The action gets, on this client's loop, those that this node is referred to and did not know.
   */
  public void onStrangeController(Consumer<Member> action) {
    strangers = action;
  }

  private void referred(List<Member> controllers) {
    List<NodeId> known =
        copy.memory().cluster() == 0
            ? List.of()
            : state().members().stream().map(Member::id).toList();
    controllers.stream().filter(member -> !known.contains(member.id())).forEach(strangers);
    link.refer(controllers.stream().map(Member::id).toList());
  }

  public boolean isController(NodeId node) {
    return link.controllers().contains(node);
  }

  /** For a command that is safe if it is applied late or twice. */
  CompletableFuture<Receipt> order(Command command, long timeoutNanos) {
    return order(command, null, timeoutNanos);
  }

  /**
   * For any other. It takes effect once at most, and never after one that was given once this call
   * had ended or its requester had left. If another gets in first, this one is given again while
   * there is time.
   */
  CompletableFuture<Receipt> orderOnce(Command command, Requester requester, long timeoutNanos) {
    return orderOnceBy(command, requester, loop.nanos() + timeoutNanos);
  }

  private CompletableFuture<Receipt> orderOnceBy(
      Command command, Requester requester, long deadlineNanos) {
    return read(Math.max(0, deadlineNanos - loop.nanos()))
        .thenCompose(state -> Presence.confirm(requester, state))
        .thenCompose(
            state -> {
              long leftNanos = deadlineNanos - loop.nanos();
              return leftNanos > 0
                  ? order(command, state.position(), leftNanos)
                  : failedFuture(new TimeoutException("the controllers did not answer in time"));
            })
        .thenCompose(
            receipt ->
                receipt.outcome().equals(Order.OVERTAKEN)
                    ? orderOnceBy(command, requester, deadlineNanos)
                    : completedFuture(receipt));
  }

  private CompletableFuture<Receipt> order(
      Command command, @Nullable Position basis, long timeoutNanos) {
    KeptState.Need need = KeptState.needOf(command);
    if (need == KeptState.Need.NONE) {
      return give(command, basis, timeoutNanos);
    }
    long deadlineNanos = loop.nanos() + timeoutNanos;
    return give(command, basis, timeoutNanos)
        .thenCompose(
            receipt ->
                receipt.outcome() instanceof ShardOutcome.Rejected
                    ? completedFuture(receipt)
                    : awaitKept(need, Math.max(0, deadlineNanos - loop.nanos()))
                        .thenApply(_ -> receipt));
  }

  private CompletableFuture<Void> awaitKept(KeptState.Need need, long timeoutNanos) {
    return need == KeptState.Need.ALWAYS
        ? awaitKept(timeoutNanos)
        : awaitKept(Math.min(timeoutNanos, settings.silenceNanos())).exceptionally(_ -> null);
  }

  /** Completes once this node's state would outlive the controllers' log. */
  public CompletableFuture<Void> awaitKept(long timeoutNanos) {
    return onLoop(result -> fence.begin(result, timeoutNanos));
  }

  private CompletableFuture<Receipt> give(
      Command command, @Nullable Position basis, long timeoutNanos) {
    return timed(
        submitTimes,
        onLoop(
            result -> {
              String objection = CommandVersions.objectionTo(command, copy.featureVersion());
              if (objection == null) {
                submissions.begin(command, basis, result, timeoutNanos);
              } else {
                result.complete(new Receipt(new ShardOutcome.Rejected(objection), copy.state()));
              }
            }));
  }

  private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> begin) {
    var result = new CompletableFuture<T>();
    loop.execute(() -> begin.accept(result));
    return result;
  }

  private <T> CompletableFuture<T> timed(Timer times, CompletableFuture<T> result) {
    long began = loop.nanos();
    var _ = result.whenComplete((_, _) -> times.record(loop.nanos() - began, NANOSECONDS));
    return result;
  }

  private void beat() {
    if (joined.isCompletedExceptionally()) {
      return;
    }
    link.toAll(heartbeat());
    keepCatalog();
    memory.keep(copy.memory(), this::joinIfListed);
    beats++;
    loop.schedule(nanosUntilNextBeat(), this::beat);
  }

  private Request heartbeat() {
    KeptState kept = catalogFile.storedOf(memory.cluster());
    return new Request.Heartbeat(
        self,
        memory.latest(copy.memory()),
        copy.memory().position(),
        submissions.boot(),
        logEnd,
        waits.get().stream().limit(MAX_WAITS).toList(),
        link.configured(),
        problems(),
        fitness.get(),
        Stream.concat(unreached.stream(), unheardVoters.get().stream()).distinct().toList(),
        heapBytes,
        kept == null ? null : kept.stamp(),
        sampleVitals());
  }

  private @Nullable Vitals sampleVitals() {
    Vitals sample = vitals.get();
    process = sample == null ? process : sample.process();
    return sample;
  }

  private void keepCatalog() {
    if (self.has(Role.DATA) && copy.featureVersion() >= FeatureVersion.KEPT_CATALOG) {
      catalogFile.keepPartOf(copy.state());
    }
  }

  private void recollect(NodeId controller) {
    KeptState kept = catalogFile.storedOf(memory.cluster());
    if (kept != null && link.addressed().contains(controller)) {
      link.to(controller, new Request.Recollection(kept));
    }
  }

  private long nanosUntilNextBeat() {
    if (!joined.isDone()) {
      // At random, or nodes that started together would go on asking together.
      long periodNanos = settings.heartbeatNanos();
      return beats < EAGER_BEATS
          ? settings.retryNanos()
          : periodNanos - loop.random().nextLong(periodNanos / 4 + 1);
    }
    // Coordinators are few, and their memory is the latest, which a restarted controller awaits.
    return self.has(Role.COORDINATOR) || self.has(Role.CONTROLLER)
        ? settings.heartbeatNanos()
        : settings.heartbeatNanosAmong(copy.state().members().size());
  }

  private List<HealthProblem> problems() {
    return problemSources.stream()
        .flatMap(source -> source.get().stream())
        .sorted(HealthProblem.WORST_FIRST)
        .limit(MAX_PROBLEMS)
        .toList();
  }

  private void receive(NodeId from, Reply reply) {
    EraGate.Verdict verdict = gate.judge(reply);
    if (verdict == EraGate.Verdict.OUTLIVED && reply instanceof Reply.Referral) {
      link.to(from, heartbeat()); // It shows them the later era, and they stand down.
    }
    if (verdict == EraGate.Verdict.VOIDS && !voided) {
      voided = true;
      stopAfterLoss(loop.nanos());
    }
    if (verdict != EraGate.Verdict.TAKE || voided) {
      return;
    }
    switch (reply) {
      case Reply.Recall _ -> recollect(from);
      case Reply.Referral referral -> referred(referral.controllers());
      case Reply.Update update -> updated(from, update);
      case Reply.Reading reading -> reads.answered(from, reading);
      case Reply.Outcome outcome -> submissions.answered(outcome);
      case Reply.Inspection inspection -> inspections.answered(from, inspection);
      case Reply.Foreign(long cluster) -> refused(cluster);
      case Reply.Misconfigured(String why) ->
          // Settings never change in a process, so once it has joined this is about an earlier one.
          joined.completeExceptionally(new IllegalStateException(why));
      case Reply.Outdated(int featureVersion, String why) -> {
        // Even once it has joined: a follower that was behind may have let it in.
        if (featureVersion == self.featureVersion()) {
          stop(why);
        }
      }
    }
    Delta delta = Reply.deltaOf(reply);
    if (delta != null && delta.catalog() != null) {
      keepCatalog();
    }
    reads.finishThoseReached();
  }

  /**
   * A controller may be half of the only majority, so it stays until the other nodes have had time
   * to hear. Any node stays until it has stored the news, or its next process might join
   * controllers that have returned with the lost log. It takes no reply meanwhile, and so is like
   * any node that the news has yet to reach.
   */
  private void stopAfterLoss(long sinceNanos) {
    boolean mayGo = !self.has(Role.CONTROLLER) && memory.hasStoredEraOfNews();
    if (mayGo || loop.nanos() - sinceNanos >= settings.silenceNanos()) {
      throw new IllegalStateException(
          "an operator accepted the loss of controller state that %s has acted on: start the node again"
              .formatted(self.id()));
    }
    memory.keep(copy.memory(), () -> {});
    loop.schedule(settings.retryNanos() / 10, () -> stopAfterLoss(sinceNanos));
  }

  private void updated(NodeId from, Reply.Update update) {
    // What an earlier process on this disk was sent may still arrive.
    if (!memory.admits(update.delta().cluster())) {
      return;
    }
    copy.take(update.delta());
    if (update.fromLeader() && copy.memory().position().reaches(update.delta().position())) {
      link.refer(List.of());
    }
    if (update.fromLeader() && link.follow(from)) {
      submissions.resendAll();
    }
    if (!joined.isDone()) {
      memory.keep(copy.memory(), this::joinIfListed);
      joinIfListed();
    }
  }

  private void joinIfListed() {
    if (!joined.isDone() && memory.hasCluster() && copy.listsSelf()) {
      joined.complete(copy.state());
    }
  }

  private void refused(long cluster) {
    if (memory.hasCluster() && !memory.admits(cluster)) {
      stop(ClusterIds.describeMismatch(self.id(), memory.cluster(), cluster));
    }
  }
}
