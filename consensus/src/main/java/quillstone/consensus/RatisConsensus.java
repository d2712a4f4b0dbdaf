package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.admission.Floor;
import quillstone.control.admission.Readmission;
import quillstone.control.log.Consensus;
import quillstone.control.log.Memory;
import quillstone.control.log.Standing;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * Runs a Ratis server for as long as the node runs: it opens one, and opens another if that fails
 * or must start afresh. Ratis blocks, so whatever may reach its locks or the disk runs on this
 * class's own thread, the steward, and never on the controller's loop.
 */
public final class RatisConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final long WATCH_MILLIS = 50;
  private static final int WATCHES_BETWEEN_OPENINGS = 20;

  private final LogFolder folder;
  private final Loop loop;
  private final List<NodeId> controllers;
  private final Readmission readmission;
  private final Calls calls;
  private final ScheduledExecutorService steward =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("consensus").daemon().factory());

  /** The controller keeps one entry in flight, so a later one means that it gave the last up. */
  private final AtomicReference<byte @Nullable []> proposal = new AtomicReference<>();

  /** Null while none is open. Written by the steward. */
  private volatile @Nullable Session session;

  /** The session that {@link #readmission} speaks of. Owned by the loop. */
  private @Nullable Session surveyed;

  private volatile long cluster;
  private int watchesUntilOpening;

  private RatisConsensus(
      LogFolder folder, Network network, Loop loop, Loop wire, List<NodeId> controllers) {
    this.folder = folder;
    this.loop = loop;
    this.controllers = List.copyOf(controllers);
    this.readmission = new Readmission(loop, network, controllers);
    this.calls = new Calls(network, wire, folder::cluster);
  }

  /**
   * Claims the folder. The log itself opens in the background, once the controller has started.
   *
   * @param loop the controller's
   * @param wire for Raft's messages alone, so that a busy controller is not taken for a dead one
   */
  public static RatisConsensus open(
      Path folder, Network network, Loop loop, Loop wire, List<NodeId> controllers, DiskGate gate)
      throws IOException {
    if (!controllers.contains(network.self())) {
      throw new IllegalArgumentException(
          network.self() + " is not one of the controllers " + controllers);
    }
    return new RatisConsensus(
        LogFolder.open(folder, controllers, gate), network, loop, wire, controllers);
  }

  @Override
  public void start(Machine machine) {
    byte[] empty = machine.snapshot();
    readmission.restart();
    var _ =
        steward.scheduleWithFixedDelay(() -> watch(machine, empty), 0, WATCH_MILLIS, MILLISECONDS);
  }

  @Override
  public void propose(byte[] entry) {
    if (proposal.getAndSet(entry) == null) {
      try {
        steward.execute(this::append);
      } catch (RejectedExecutionException _) {
        // Closed.
      }
    }
  }

  @Override
  public Standing standing() {
    readmission.reconsider();
    Floor floor = readmission.floor();
    return surveyed == null || floor == null || !readmission.admitted()
        ? Standing.UNSURE
        : surveyed.standing(floor.term());
  }

  @Override
  public byte @Nullable [] entryAt(long index) {
    return surveyed == null ? null : surveyed.entryAt(index);
  }

  @Override
  public @Nullable NodeId leader() {
    return surveyed == null || !readmission.admitted() ? null : surveyed.leader();
  }

  @Override
  public void belongTo(long id) {
    cluster = id;
  }

  @Override
  public void witness(Memory memory) {
    readmission.witness(memory);
  }

  @Override
  public List<String> waits() {
    return readmission.waits();
  }

  @Override
  public void acceptLoss() {
    if (surveyed != null) {
      surveyed.doorkeeper().consentToNextEra();
      readmission.acceptLoss();
    }
  }

  @Override
  public void close() {
    steward.execute(this::closeSession);
    steward.shutdown();
    try {
      if (!steward.awaitTermination(10, SECONDS)) {
        LOG.warn("The controllers' log did not close in time");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    calls.close();
  }

  private void append() {
    byte[] entry = proposal.getAndSet(null);
    Session open = session;
    if (entry != null && open != null) {
      open.append(entry);
    }
  }

  private void watch(Machine machine, byte[] empty) {
    try {
      Session open = session;
      if (open == null) {
        if (--watchesUntilOpening < 0) {
          watchesUntilOpening = WATCHES_BETWEEN_OPENINGS;
          openSession(machine, empty);
        }
      } else if (open.doorkeeper().isSuperseded()) {
        closeSession();
        folder.setAside("an operator had the other controllers go on without it");
      } else if (open.hasFailed()) {
        LOG.error("The controllers' log has failed, and will be opened again");
        closeSession();
      } else {
        open.watchDisk(WATCH_MILLIS);
        if (cluster != 0 && folder.cluster() == 0 && readmission.admitted()) {
          folder.claimFor(cluster);
        }
      }
    } catch (IOException e) {
      LOG.error("The controllers' log cannot use its disk: {}", e.toString());
    } catch (RuntimeException | Error e) {
      stopNode(e);
    }
  }

  private void openSession(Machine machine, byte[] empty) throws IOException {
    machine.restore(empty);
    var vetting = new Vetting(readmission::floor);
    Session opening = Session.open(folder, controllers, calls, vetting, machine, this::stopNode);
    if (opening != null) {
      session = opening;
      loop.execute(
          () -> {
            surveyed = opening;
            readmission.opened(opening::sample);
          });
    }
  }

  private void closeSession() {
    Session open = session;
    session = null;
    if (open != null) {
      loop.execute(
          () -> {
            surveyed = null;
            readmission.restart();
          });
      open.close();
    }
  }

  private void stopNode(Throwable cause) {
    loop.execute(
        () -> {
          throw new IllegalStateException("the controller cannot go on: " + cause, cause);
        });
  }
}
