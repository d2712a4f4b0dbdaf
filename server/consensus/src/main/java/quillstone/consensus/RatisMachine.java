package quillstone.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DurableFiles;

/** Feeds the controller's machine from Ratis's log, and keeps its snapshots. */
final class RatisMachine extends BaseStateMachine {
  private static final SnapshotRetentionPolicy LAST_TWO =
      new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  /** The voters as of an applied entry. */
  record Seated(long index, List<NodeId> voters) {}

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Consensus.Machine machine;
  private final LogFolder folder;
  private final LogBudget budget;
  private final Runnable onApplied;
  private final Consumer<Throwable> onBrokenEntry;
  private volatile Position snapshotPosition = Position.START;

  /** By index, the voters of the entries that are about to be applied. */
  private final Map<Long, List<NodeId>> announced = new ConcurrentHashMap<>();

  private volatile @Nullable Seated seated;
  private volatile boolean logFailed;
  private volatile boolean applying;
  private volatile RaftServer.@Nullable Division division;

  RatisMachine(
      Consensus.Machine machine,
      LogFolder folder,
      LogBudget budget,
      Runnable onApplied,
      Consumer<Throwable> onBrokenEntry) {
    this.machine = machine;
    this.folder = folder;
    this.budget = budget;
    this.onApplied = onApplied;
    this.onBrokenEntry = onBrokenEntry;
  }

  /** Of the latest snapshot on disk. Unlike Ratis's own way of asking, it never reads a folder. */
  Position snapshotPosition() {
    return snapshotPosition;
  }

  /** Null if they have never changed. */
  @Nullable Seated seated() {
    return seated;
  }

  boolean isApplying() {
    return applying;
  }

  boolean logHasFailed() {
    return logFailed;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
    division = server.getDivision(group);
    storage.init(raftStorage);
    reinitialize();
  }

  /** Ratis calls this before it puts another controller's snapshot in place. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  /** Notes a snapshot that has just arrived, before the leader hears that it has. */
  void noteLatestSnapshot() {
    SingleFileSnapshotInfo latest = storage.loadLatestSnapshot();
    if (latest != null) {
      snapshotPosition = new Position(latest.getTerm(), latest.getIndex());
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
    apply(new Position(entry.getTerm(), entry.getIndex()), data);
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis calls this too when it receives a snapshot, with an entry that may be far ahead. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto entry) {
    announced.compute(index, (_, _) -> VoterEntries.of(entry));
  }

  /** Ratis calls this for its own entries only. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    List<NodeId> voters = announced.get(index);
    announced.keySet().removeIf(each -> each <= index);
    if (voters != null) {
      machine.seat(voters);
      noteSeated(index);
    }
    apply(new Position(term, index), new byte[0]);
  }

  private void noteSeated(long index) {
    List<NodeId> voters = machine.voters();
    seated = voters == null ? null : new Seated(index, voters);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    folder.passGate();
    byte[] state = machine.snapshot();
    FileInfo info = writeSnapshot(file.toPath(), state);
    folder.syncAll();
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, last));
    snapshotPosition = new Position(last.getTerm(), last.getIndex());
    budget.renew(state.length);
    return last.getIndex();
  }

  /**
   * Ratis's own writers put a half-written file in place when it is closed. And if it cannot read
   * one digest, it finds no snapshot at all.
   */
  static FileInfo writeSnapshot(Path file, byte[] state) throws IOException {
    MD5Hash digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(state));
    DurableFiles.replace(
        MD5FileUtil.getDigestFileForFile(file.toFile()).toPath(),
        (digest + " *" + file.getFileName() + "\n").getBytes(UTF_8));
    DurableFiles.replace(file, state);
    return new FileInfo(file, digest);
  }

  /** Ratis's log writer calls this before each of its fsyncs. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      folder.passGate();
      folder.syncIfSegmentsChanged();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
  }

  private void apply(Position position, byte[] entry) {
    applying = true;
    try {
      applyAndCompact(position, entry);
    } finally {
      applying = false;
    }
  }

  private void applyAndCompact(Position position, byte[] entry) {
    try {
      machine.apply(position, entry);
    } catch (RuntimeException e) {
      onBrokenEntry.accept(e);
      throw e;
    }
    updateLastAppliedTermIndex(position.term(), position.index());
    onApplied.run();
    budget.applied(entry.length);
    if (budget.isSpent() && getLifeCycleState() == LifeCycle.State.RUNNING) {
      compact();
    }
  }

  /**
   * Ratis would take a snapshot only once it has applied all that is committed. And it evicts
   * nothing that it replays after a start, so only a purge on the way frees that heap.
   */
  private void compact() {
    try {
      long covered = takeSnapshot();
      storage.cleanupOldSnapshots(LAST_TWO);
      var _ = requireNonNull(division).getRaftLog().purge(covered - budget.keptEntries());
    } catch (IOException e) {
      LOG.error("The controllers' log could not be shortened: {}", e.toString());
    }
  }

  private void loadSnapshot() throws IOException {
    noteLatestSnapshot();
    SingleFileSnapshotInfo latest = storage.getLatestSnapshot();
    if (latest != null) {
      byte[] state = Files.readAllBytes(latest.getFile().getPath());
      machine.restore(state);
      noteSeated(latest.getIndex());
      budget.renew(state.length);
      setLastAppliedTermIndex(latest.getTermIndex());
    }
  }
}
