package quillstone.records.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.Controllers;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.RedactedFailure;

/**
 * Clears a node's disk of the shards that have left it, and tells the controllers, so that receipts
 * need not wait for this node any more. Every node has one, whatever its roles. Owned by the loop.
 */
public final class Purger {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(1);
  private static final int ROUNDS_PER_PERIOD = 8;
  private static final long RETRY_NANOS = SECONDS.toNanos(10);
  private static final long SUBMIT_NANOS = SECONDS.toNanos(5);

  /** What a disk may keep of shards that have left. */
  public interface Leftovers {
    /** Gives those of the shards of which nothing is left. Any that are still in use stay. */
    CompletableFuture<ShardSet> purge(ShardSet shards);
  }

  private final Loop loop;
  private final NodeId self;
  private final Controllers controllers;
  private final Leftovers leftovers;
  private final long pauseNanos;

  private Purger(
      Loop loop, NodeId self, Controllers controllers, Leftovers leftovers, Duration within) {
    this.loop = loop;
    this.self = self;
    this.controllers = controllers;
    this.leftovers = leftovers;
    this.pauseNanos = Math.min(within.toNanos() / ROUNDS_PER_PERIOD, LONGEST_PAUSE_NANOS);
  }

  public static void start(
      Loop loop, NodeId self, Controllers controllers, Leftovers leftovers, Duration within) {
    loop.execute(new Purger(loop, self, controllers, leftovers, within)::round);
  }

  private void round() {
    FormerHolders known = controllers.state().formerHolders();
    ShardSet departed = known.shardsOf(self);
    if (departed.isEmpty()) {
      loop.schedule(pauseNanos, this::round);
      return;
    }
    loop.when(
        leftovers.purge(departed).thenCompose(purged -> report(purged, known.serial())),
        _ -> loop.schedule(pauseNanos, this::round),
        failure -> {
          LOG.warn("cannot purge shards {} yet: {}", departed, RedactedFailure.describe(failure));
          loop.schedule(RETRY_NANOS, this::round);
        });
  }

  private CompletableFuture<?> report(ShardSet purged, long serial) {
    return purged.isEmpty()
        ? completedFuture(purged)
        : controllers.submit(
            new ShardCommand.Purged(self, purged, serial, controllers.folder()), SUBMIT_NANOS);
  }
}
