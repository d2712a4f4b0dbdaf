package quillstone.testkit.world;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/** A computer with a clock and a drive, on which one node's process starts, pauses and dies. */
public final class Machine {
  /** A monotonic clock may start anywhere, below zero too. */
  private static final long MAX_CLOCK_OFFSET_NANOS = 1L << 60;

  private final World world;
  private final NodeId id;
  private final SplittableRandom random;
  private final Drive drive;
  private long clockOffsetNanos;
  private @Nullable Boot boot;

  Machine(World world, NodeId id, SplittableRandom random) {
    this.world = world;
    this.id = id;
    this.random = random;
    this.drive = new Drive(world, id, new SimLoop(world, this, random.split()));
  }

  public NodeId id() {
    return id;
  }

  public Drive drive() {
    return drive;
  }

  public boolean isUp() {
    return boot != null;
  }

  public boolean isPaused() {
    return boot != null && boot.isPaused();
  }

  /** The running process. */
  public Boot boot() {
    if (boot == null) {
      throw new IllegalStateException(id + " is down");
    }
    return boot;
  }

  /** Starts a process, with a clock unrelated to any before it. */
  public Boot start() {
    if (boot != null) {
      throw new IllegalStateException(id + " is already up");
    }
    world.trace(() -> id + " starts");
    clockOffsetNanos = random.nextLong(-MAX_CLOCK_OFFSET_NANOS, MAX_CLOCK_OFFSET_NANOS);
    boot = new Boot(world, this, random.split());
    return boot;
  }

  /** Ends the process, if any. Unsynced bytes stay readable, and stay unsynced. */
  public void kill() {
    if (boot != null) {
      world.trace(() -> id + " is killed");
      boot.stop();
      boot = null;
      drive.processDied();
    }
  }

  /** Cuts the power: ends the process, and keeps a random prefix of each file's unsynced bytes. */
  public void crash() {
    kill();
    drive.losePower();
  }

  /** Stops all of the process's threads. Its clock runs on, and messages wait for it. */
  public void pause() {
    if (boot != null && !boot.isPaused()) {
      world.trace(() -> id + " pauses");
      boot.setPaused(true);
    }
  }

  public void resume() {
    if (boot != null && boot.isPaused()) {
      world.trace(() -> id + " resumes");
      boot.setPaused(false);
    }
  }

  public void pauseFor(long nanos) {
    pause();
    world.after(nanos, this::resume);
  }

  /** Moves the clock forward, so that its timers fire early. */
  public void jumpClock(long forwardNanos) {
    if (forwardNanos < 0) {
      throw new IllegalArgumentException("a monotonic clock cannot go back");
    }
    world.trace(() -> id + "'s clock jumps by " + forwardNanos / Delay.MILLIS + " ms");
    clockOffsetNanos += forwardNanos;
    if (boot != null) {
      world.hasten(boot.loops(), forwardNanos);
    }
  }

  /** The time on this machine's clock. */
  public long nanos() {
    return world.nanos() + clockOffsetNanos;
  }
}
