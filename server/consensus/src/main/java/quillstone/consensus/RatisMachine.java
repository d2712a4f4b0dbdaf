package quillstone.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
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
import quillstone.model.runtime.DurableFiles;

/** Feeds the controller's machine from Ratis's log, and keeps its snapshots. */
final class RatisMachine extends BaseStateMachine {
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Consensus.Machine machine;
  private final LogFolder folder;
  private final Runnable onApplied;
  private final Consumer<Throwable> onBrokenEntry;
  private volatile Position snapshotPosition = Position.START;
  private volatile boolean logFailed;

  RatisMachine(
      Consensus.Machine machine,
      LogFolder folder,
      Runnable onApplied,
      Consumer<Throwable> onBrokenEntry) {
    this.machine = machine;
    this.folder = folder;
    this.onApplied = onApplied;
    this.onBrokenEntry = onBrokenEntry;
  }

  /** Of the latest snapshot on disk. Unlike Ratis's own way of asking, it never reads a folder. */
  Position snapshotPosition() {
    return snapshotPosition;
  }

  boolean logHasFailed() {
    return logFailed;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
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

  /** Ratis calls this for its own entries only. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    apply(new Position(term, index), new byte[0]);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    folder.passGate();
    FileInfo info = writeSnapshot(file.toPath(), machine.snapshot());
    folder.syncAll();
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, last));
    snapshotPosition = new Position(last.getTerm(), last.getIndex());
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
    try {
      machine.apply(position, entry);
    } catch (RuntimeException e) {
      onBrokenEntry.accept(e);
      throw e;
    }
    updateLastAppliedTermIndex(position.term(), position.index());
    onApplied.run();
  }

  private void loadSnapshot() throws IOException {
    noteLatestSnapshot();
    SingleFileSnapshotInfo latest = storage.getLatestSnapshot();
    if (latest != null) {
      machine.restore(Files.readAllBytes(latest.getFile().getPath()));
      setLastAppliedTermIndex(latest.getTermIndex());
    }
  }
}
