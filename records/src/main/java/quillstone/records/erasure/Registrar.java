package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.Controllers;
import quillstone.control.status.ClusterStatus;
import quillstone.http.document.Receipt;
import quillstone.http.server.Limits;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.RedactedFailure;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Selection;

/**
 * Writes into receipts when their text was erased. Each <em>round</em> lists the takedowns that do
 * not say so yet, has them inspected, and amends those that pass. Owned by the loop.
 *
 * <p>The live coordinator with the first name does it, but two at once do no harm: the first
 * amendment stands.
 */
public final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(20);
  private static final long RETRY_NANOS = SECONDS.toNanos(60);

  /** A node looks up its share of these in one go, and an order may hold 10 MB of their ids. */
  private static final int KEYS_PER_INSPECTION = 20_000;

  private static final int RECEIPTS_PER_WRITE = 250;

  /** What it uses of its coordinator. */
  public record Means(
      Controllers controllers,
      Documents documents,
      Listings listings,
      Supplier<CompletableFuture<ClusterStatus>> status,
      InstantSource clock) {}

  private final Loop loop;
  private final NodeId self;
  private final Means means;
  private final Orders orders;
  private final long periodNanos;
  private final AtomicLong unerased;

  private Registrar(
      Loop loop, Network network, Means means, Duration within, MeterRegistry meters) {
    this.loop = loop;
    this.self = network.self();
    this.means = means;
    this.orders = new Orders(loop, network, means.status);
    this.periodNanos = within.toNanos() / 4;
    this.unerased = new AtomicLong();
    meters.gauge("quillstone.takedowns.unerased", unerased);
  }

  public static void start(
      Loop loop, Network network, Means means, Duration within, MeterRegistry meters) {
    var registrar = new Registrar(loop, network, means, within, meters);
    loop.execute(() -> registrar.pauseAfter(false));
  }

  /** What was left over may only have met a restart or a move, so it is tried again sooner. */
  private void pauseAfter(boolean finished) {
    loop.schedule(finished ? periodNanos : Math.min(periodNanos, RETRY_NANOS), this::round);
  }

  private void round() {
    unerased.set(0);
    loop.when(
        means
            .status
            .get()
            .thenComposeAsync(
                status -> isOnDuty(status) ? walk(Listings.START, new ArrayList<>()) : done(),
                loop),
        _ -> pauseAfter(unerased.get() == 0),
        failure -> {
          LOG.warn(
              "cannot tell yet which takedowns are erased: {}", RedactedFailure.describe(failure));
          pauseAfter(false);
        });
  }

  private boolean isOnDuty(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.alive() && node.member().has(Role.COORDINATOR))
        .limit(1)
        .anyMatch(node -> node.member().id().equals(self));
  }

  private CompletableFuture<Void> walk(@Nullable Key after, List<Key> found) {
    if (after == null) {
      return inspect(found);
    }
    if (found.size() >= KEYS_PER_INSPECTION) {
      return inspect(found).thenComposeAsync(_ -> walk(after, new ArrayList<>()), loop);
    }
    return means
        .listings
        .page(Selection.UNERASED, after, means.controllers.state().archive().shardCount())
        .thenComposeAsync(
            page -> {
              List<Key> keys =
                  page.changes().stream().filter(this::isPastLateWrites).map(Change::key).toList();
              found.addAll(keys);
              unerased.addAndGet(keys.size());
              return walk(page.next(), found);
            },
            loop);
  }

  /**
   * A put that began before the takedown may be sent again until its timeout. It loses to the
   * takedown, but its text could pass through a log after the inspection.
   */
  private boolean isPastLateWrites(Change takedown) {
    Duration age = Duration.between(Receipt.parse(takedown.body()).time(), means.clock.instant());
    return age.abs().compareTo(Duration.ofNanos(Math.min(periodNanos, Limits.TIMEOUT.toNanos())))
        >= 0;
  }

  private CompletableFuture<Void> inspect(List<Key> keys) {
    if (keys.isEmpty()) {
      return done();
    }
    return Inspection.run(loop, means.controllers, orders, keys)
        .thenCompose(erased -> amend(erased, means.clock.instant()));
  }

  /**
   * Reads each receipt afresh, as the listing may have shown one that lost to an overlapping one.
   */
  private CompletableFuture<Void> amend(List<Key> keys, Instant erased) {
    if (keys.isEmpty()) {
      return done();
    }
    int count = Math.min(keys.size(), RECEIPTS_PER_WRITE);
    return means
        .documents
        .get(keys.subList(0, count).stream().map(Key::id).toList(), TIMEOUT_NANOS)
        .thenCompose(found -> means.documents.write(amendments(found, erased), TIMEOUT_NANOS))
        .thenComposeAsync(
            outcomes -> {
              unerased.addAndGet(
                  -outcomes.stream().filter(Outcome.Written.class::isInstance).count());
              return amend(keys.subList(count, keys.size()), erased);
            },
            loop);
  }

  private static List<Write> amendments(List<Outcome> found, Instant erased) {
    var writes = new ArrayList<Write>();
    for (Outcome outcome : found) {
      if (outcome instanceof Outcome.Found(Change change) && change.version().takenDown()) {
        writes.add(Receipt.parse(change.body()).withErased(erased).takedown(change.key().id()));
      }
    }
    return writes;
  }

  private static CompletableFuture<Void> done() {
    return CompletableFuture.completedFuture(null);
  }
}
