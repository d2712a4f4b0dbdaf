package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.Controllers;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.store.ShardStore;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.Retry;
import quillstone.replication.log.CopyClaims;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.Frame;
import quillstone.replication.log.LogReader;
import quillstone.replication.log.LogReader.Opened;
import quillstone.replication.log.Pieces;
import quillstone.replication.log.StartNote;
import quillstone.replication.storage.DecidedVersions;
import quillstone.replication.storage.History;
import quillstone.replication.storage.Holdings;

/**
 * All the replicas of one data node, owned by the loop. It replays the log and takes a boot number
 * from the controllers. Until then it answers nobody, as it cannot know how old its disk is.
 */
public final class Replica implements Prover {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** Long, since a boot that takes effect after its attempt has ended must be made again. */
  private static final long ATTEMPT_NANOS = SECONDS.toNanos(10);

  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);
  private static final String AWAITING_BOOT =
      "waiting for the controllers, to learn whether its disk is old";

  private final ReplicaEnvironment outside;
  private final History history;
  private final Holdings holdings;
  private final CompletableFuture<ReplicaContext> started = new CompletableFuture<>();
  private final DecidedVersions decidedEarlier = DecidedVersions.forReplay();
  private ShardSet replayed = ShardSet.EMPTY;

  /** The shards into which the replay has put changes from before they were rebuilt. */
  private ShardSet revived = ShardSet.EMPTY;

  private StartNote note = StartNote.blank(LogPosition.START, List.of());
  private boolean noteHasFile;

  private @Nullable Duties duties;
  private Consumer<ShardSet> servingWatcher = _ -> {};
  private volatile ReplicaStatus status =
      new ReplicaStatus(ShardSet.EMPTY, ShardSet.EMPTY, List.of(), List.of(), List.of());

  private Replica(ReplicaEnvironment outside) {
    this.outside = outside;
    this.history = new History(outside.loop(), outside.disk(), outside.settings());
    this.holdings = new Holdings(outside.loop(), outside.store(), this::shardsLost);
  }

  /**
   * Any thread may call it, once the node has joined the cluster.
   *
   * @param clock the time of day, which only orders one accepted loss after another
   * @param disk a folder for the log alone
   */
  public static Replica start(
      Loop loop,
      InstantSource clock,
      Network network,
      Disk disk,
      ShardStore store,
      Controllers controllers,
      ReplicationSettings settings,
      MeterRegistry meters) {
    var replica =
        new Replica(
            new ReplicaEnvironment(
                loop, clock, network, disk, store, controllers, settings, meters));
    replica.waitFor("replaying its log");
    loop.execute(() -> LogReader.open(loop, disk, replica.new Replay(), replica::boot));
    return replica;
  }

  /** Any thread may call it. */
  public ReplicaStatus status() {
    return status;
  }

  /**
   * Tells the one watcher which shards serve, now and at every change. It hears that a copy has
   * ceased to serve before another can take its place. Call it on the loop.
   */
  public void watchServing(Consumer<ShardSet> watcher) {
    servingWatcher = watcher;
    tellServing();
  }

  /** Whether any damaged file is kept, which holds up erasure. Any thread may call it. */
  public boolean keepsDamagedFiles() {
    return !outside.store().withDamagedFiles().isEmpty()
        || (started.isDone() && !started.join().keptLogs.gone().isDone());
  }

  /**
   * Completes once the controllers' record of overrides covers this node's copies. Any thread may
   * call it.
   */
  public CompletableFuture<Void> overridesOnRecord() {
    return started.thenCompose(local -> local.earlierOverrides.onRecord());
  }

  @Override
  public void prove(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict) {
    if (duties == null) {
      verdict.unproven(shards);
    } else {
      duties.prove(shards, evidence, patienceNanos, verdict);
    }
  }

  @Override
  public void expect(Evidence.ByPeer evidence) {
    if (duties != null) {
      duties.expect(evidence);
    }
  }

  @Override
  public void proveLevel(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict) {
    if (duties == null) {
      verdict.unproven(shards);
    } else {
      duties.proveLevel(shards, evidence, patienceNanos, verdict);
    }
  }

  /**
   * Completes once no file of the log has anything taken before the call. Nor will the log take a
   * put of an id that the store showed as taken down. Call it on the loop.
   */
  public CompletableFuture<Void> trimLog() {
    var trimmed = new CompletableFuture<Void>();
    var _ =
        started.thenAccept(
            local -> {
              local.screen.erasureBegins();
              local.trimmer.trim(() -> trimmed.complete(null));
            });
    return trimmed;
  }

  /**
   * The shards that this node holds, or may be taking in by the latest state that has reached it.
   * Call it on the loop.
   */
  public ShardSet inUse() {
    if (!started.isDone()) {
      return ShardSet.ALL;
    }
    ReplicaContext local = started.join();
    local.placement.refresh();
    return local
        .seating()
        .wanted()
        .union(local.imports.replacing())
        .union(local.store.shards())
        .union(local.store.incomplete());
  }

  private final class Replay implements LogReader.Replay {
    @Override
    public void accept(List<Frame> frames, List<Frame> strays, Runnable next) {
      frames.forEach(history::add);
      frames.forEach(decidedEarlier::replay);
      var batches = new ArrayList<Frame.Batch>();
      for (Frame frame : Stream.concat(frames.stream(), strays.stream()).toList()) {
        for (Frame.Batch batch : frame.batches()) {
          replayed = replayed.union(batch.shards());
          batches.add(batch);
        }
        revived = revived.union(frame.rebuilt().intersect(replayed));
      }
      holdings.apply(batches, /* inBulk= */ true, next);
    }

    @Override
    public CompletableFuture<Void> commit() {
      return outside.store().checkpoint();
    }
  }

  private void boot(Opened log) {
    waitFor(AWAITING_BOOT);
    Retry.untilAnswered(
        outside.loop(),
        "looking for an unfinished start",
        () -> StartNote.read(outside.disk(), log.end()),
        earlier -> {
          noteHasFile = earlier.hasFile();
          note = earlier.note();
          attemptBoot(log);
        });
  }

  private void attemptBoot(Opened log) {
    Loop loop = outside.loop();
    Controllers controllers = outside.controllers();
    ShardSet intact = holdings.held();
    // What cannot be read may be the latest writes, which no report would expose as missing.
    LogPosition end = log.pieces() == null ? log.end() : LogPosition.START;
    loop.when(
        controllers
            .read(ATTEMPT_NANOS)
            .thenComposeAsync(
                state -> noteSeats(state.groups(), intact, log).thenApply(_ -> state), loop)
            .thenCompose(
                state -> {
                  NodeId self = outside.network().self();
                  ShardSet unproven =
                      intact.intersect(
                          NodeSeats.perhapsBlank(state.groups(), self, end, log.knowledge()));
                  return controllers.submit(
                      new ShardCommand.Boot(
                          self,
                          state.groups().revision(),
                          end,
                          intact.minus(unproven),
                          Math.max(1, outside.clock().millis()),
                          outside.store().incomplete().union(unproven),
                          perhapsLeftOut(log, state.groups()),
                          state.featureVersion() < FeatureVersion.SUCCESSION ? null : traces(log),
                          controllers.folder()),
                      ATTEMPT_NANOS);
                }),
        receipt -> {
          switch (receipt.outcome()) {
            case ShardOutcome.Booted booted -> begin(log, booted);
            case ShardOutcome.Rejected(String why) -> bootLater(log, "cannot start: " + why);
            case ShardOutcome.Marked _, ShardOutcome.Changed _ ->
                throw new IllegalStateException("a boot gave " + receipt.outcome());
          }
        },
        _ -> bootLater(log, AWAITING_BOOT));
  }

  private @Nullable ShardSet traces(Opened log) {
    return log.hasScraps() ? null : replayed.union(outside.store().traces());
  }

  /**
   * A log that is lost cannot say, so then it may be any copy of a shard that has had an override.
   */
  private @Nullable ShardSet perhapsLeftOut(Opened log, Groups groups) {
    if (!log.end().equals(LogPosition.START)) {
      return log.knowledge().leftOut();
    }
    ShardSet shards =
        ShardSet.unionOf(
                groups.list(), group -> group.epoch() > 0 ? group.shards() : ShardSet.EMPTY)
            .intersect(outside.store().shards().union(outside.store().withDamagedFiles()));
    return shards.isEmpty() ? null : shards;
  }

  /** The start goes on if the note cannot be written, since no answer depends on it. */
  private CompletableFuture<Void> noteSeats(Groups groups, ShardSet intact, Opened log) {
    note = note.with(NodeSeats.reliedOn(groups, outside.network().self()), intact);
    if (note.lost().isEmpty() && log.pieces() == null) {
      return CompletableFuture.completedFuture(null);
    }
    noteHasFile = true;
    return note.write(outside.disk()).exceptionally(_ -> null);
  }

  /** The note must be gone before any copy changes, which it would go on vouching for. */
  private void dropNote(Runnable then) {
    if (noteHasFile) {
      Retry.untilDone(
          outside.loop(), "ending the start", () -> StartNote.delete(outside.disk()), then);
    } else {
      then.run();
    }
  }

  private void bootLater(Opened log, String why) {
    waitFor(why);
    outside.loop().schedule(PAUSE_NANOS, () -> attemptBoot(log));
  }

  private void begin(Opened opened, ShardOutcome.Booted booted) {
    var local = new ReplicaContext(outside, opened, booted.boot(), holdings, history);
    local.supersededCopies.recall(opened, booted);
    holdings.setLeftOut(local.overridden());
    // An old disk may have been copied file by file, so that its log and its index are of different
    // moments. Its data is of use, but not what its log claims.
    if (!booted.diskIsOld()) {
      recall(opened, local.self);
    }
    // A copy that comes back whole is as good as one that was never lost, whatever its log's end.
    if (!booted.diskIsOld() && !opened.ofEarlierRelease()) {
      local.lostCopies.note(note.lost(), opened.knowledge().vouchedAt(local.self, opened.end()));
      local.lostCopies.recall(opened.knowledge().losses());
    }
    Pieces pieces = opened.pieces();
    if (pieces != null && booted.reported() != null) {
      pieces.require(booted.reported());
      local.lostCopies.note(
          new CopyClaims.Unread(
              local.seating().answerable(),
              note.reliedOn(),
              local.keptLogs.names(),
              pieces.found()));
    }
    local.lostCopies.forgetAllBut(local.seating().answerable());
    local.lostCopies.restoreCursors(holdings.held());
    waitFor("writing to its log");
    // A blank seat's recovery may have been cut short just after it took a peer's files. And
    // peers that compared a shard after its rebuild have not seen what the replay revived.
    boolean suspect = booted.diskIsOld() || opened.damaged();
    if (!suspect && pieces == null && !opened.ofEarlierRelease()) {
      local.intake.decided().recall(decidedEarlier.summarize());
    }
    local.intake.recordRebuilt(
        suspect ? holdings.held() : local.seating().blank().union(revived),
        () -> dropNote(() -> takeUpDuties(local)));
  }

  private void takeUpDuties(ReplicaContext local) {
    duties = new Duties(local, this::publish);
    duties.start();
    started.complete(local);
  }

  private void recall(Opened log, NodeId self) {
    Cursors claimed = log.knowledge().vouchedAt(self, log.end());
    holdings.doubt(log.knowledge().inDoubt());
    if (log.ofEarlierRelease()) {
      holdings.doubt(claimed);
    } else {
      holdings.learn(claimed);
    }
  }

  private void shardsLost() {
    if (duties != null) {
      duties.reconcile();
    }
  }

  private void waitFor(String what) {
    publish(
        new ReplicaStatus(ShardSet.EMPTY, holdings.held(), List.of(what), List.of(), List.of()));
  }

  private void publish(ReplicaStatus latest) {
    if (!latest.equals(status)) {
      LOG.info(
          "serving {} shards, recovering {} {} {}{}",
          latest.serving().size(),
          latest.recovering().size(),
          latest.waits(),
          latest.alarms(),
          latest.silentPeers().isEmpty() ? "" : ", with no answer from " + latest.silentPeers());
    }
    status = latest;
    tellServing();
  }

  private void tellServing() {
    ShardSet replacing = started.isDone() ? started.join().imports.replacing() : ShardSet.EMPTY;
    servingWatcher.accept(status.serving().minus(replacing));
  }
}
