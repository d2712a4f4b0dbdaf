package quillstone.control.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.Position;
import quillstone.control.log.StoredFormat;
import quillstone.control.state.Ancestry;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Delta;
import quillstone.control.state.KeptState;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.wire.Codec;

/**
 * A data node's stored {@link KeptState}. It is written behind the node's state, so that no search
 * or write waits for it. Owned by the control loop.
 */
public final class CatalogFile {
  private record Waiter(Position position, Runnable onKept) {}

  private record Part(ClusterState whole, KeptState kept) {}

  private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);
  private static final String NAME = "catalog";
  private static final StoredFormat<KeptState> FORMAT =
      new StoredFormat<>("the catalog file", 1, Codec.of(KeptState.class));

  /** The rest after a write, so that a large catalog which keeps changing takes 50 MB a second. */
  private static final long REST_NANOS_PER_BYTE = 20;

  private static final long REST_AFTER_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Past this the earliest are dropped, whose senders ask again or ask elsewhere. */
  private static final int MAX_WAITERS = 1000;

  private final Loop loop;
  private final Disk disk;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private @Nullable KeptState stored;

  /** The latest that was given, until it is stored or found to say nothing new. */
  private @Nullable KeptState pending;

  /** That of the latest that was given. */
  private KeptState.@Nullable Stamp taken;

  private @Nullable Part lastPart;
  private Position keptThrough = Position.START;
  private boolean busy;

  public CatalogFile(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  /** A file that cannot be read counts as none, and is written afresh. */
  public void load(Runnable onLoaded, Consumer<Throwable> onRefusal) {
    loop.when(
        disk.list()
            .thenComposeAsync(
                files ->
                    files.stream()
                        .filter(file -> file.name().equals(NAME))
                        .findAny()
                        .map(file -> disk.read(NAME, 0, Math.toIntExact(file.bytes())))
                        .orElseGet(() -> CompletableFuture.completedFuture(new byte[0])),
                loop)
            .thenAcceptAsync(
                bytes -> stored = bytes.length == 0 ? null : FORMAT.decode(bytes), loop),
        _ -> onLoaded.run(),
        failure -> {
          Throwable cause = failure.getCause() == null ? failure : failure.getCause();
          if (cause instanceof StoredFormat.UnknownVersionException) {
            onRefusal.accept(cause);
          } else {
            LOG.warn("Writing the catalog file afresh: {}", cause.toString());
            onLoaded.run();
          }
        });
  }

  /** Null if the disk has none of this cluster. */
  public @Nullable KeptState storedOf(long cluster) {
    return stored != null && stored.cluster() == cluster ? stored : null;
  }

  /** Whether the file has nothing that controllers with this news have missed after a loss. */
  public boolean isCoveredBy(Delta delta) {
    KeptState kept = storedOf(delta.cluster());
    Ancestry ancestry = delta.ancestry();
    return kept == null || ancestry == null || ancestry.covers(kept.stamp());
  }

  /** Each heartbeat gives the state again, and taking its part walks every shard. */
  @SuppressWarnings("ReferenceEquality") // So would a comparison.
  public void keepPartOf(ClusterState state) {
    if (lastPart == null || lastPart.whole() != state) {
      lastPart = new Part(state, KeptState.of(state));
    }
    keep(lastPart.kept());
  }

  /** Stores what is new in the state, as soon as no other write is under way. */
  public void keep(KeptState state) {
    KeptState last = storedOf(state.cluster());
    KeptState.Stamp reached = taken != null || last == null ? taken : last.stamp();
    if (reached == null || !isBehind(state.stamp(), reached)) {
      taken = state.stamp();
      pending = state;
      proceed();
    }
  }

  /** Runs the action once the state at this position, or a later one, has been given and stored. */
  void whenKept(Position position, Runnable onKept) {
    if (waiters.size() == MAX_WAITERS) {
      waiters.remove();
    }
    waiters.add(new Waiter(position, onKept));
    release();
  }

  /** A node's own state may lag what it was offered, or what it stored before it started. */
  private static boolean isBehind(KeptState.Stamp next, KeptState.Stamp last) {
    return last.branch() == next.branch()
        && last.isAfter(next)
        && last.position().reaches(next.position());
  }

  private void proceed() {
    KeptState next = pending;
    if (busy || next == null) {
      return;
    }
    pending = null;
    if (stored != null && stored.saysTheSameAs(next)) {
      stored = next.at(stored.stamp()); // It shares the state's catalog, so the heap holds one.
      keptThrough = next.stamp().position();
      release();
    } else {
      write(next);
    }
  }

  private void write(KeptState next) {
    byte[] bytes = FORMAT.encode(next);
    long restNanos = bytes.length * REST_NANOS_PER_BYTE;
    busy = true;
    loop.when(
        disk.replace(NAME, bytes),
        _ -> {
          stored = next;
          keptThrough = next.stamp().position();
          release();
          rest(restNanos);
        },
        failure -> {
          LOG.warn("Cannot write the catalog file: {}", failure.toString());
          pending = pending == null ? next : pending;
          rest(REST_AFTER_FAILURE_NANOS);
        });
  }

  private void rest(long nanos) {
    loop.schedule(
        nanos,
        () -> {
          busy = false;
          proceed();
        });
  }

  private void release() {
    List<Waiter> served = waiters.stream().filter(it -> keptThrough.reaches(it.position)).toList();
    waiters.removeAll(served);
    served.forEach(waiter -> waiter.onKept.run());
  }
}
