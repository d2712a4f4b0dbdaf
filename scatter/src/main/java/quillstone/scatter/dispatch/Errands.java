package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Attempt.Reason;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Request;

/** Opens and closes attempts, and finds the one that a reply is about. */
final class Errands {
  private final Post post;
  private final Router router;
  private final ShortLists shortLists = new ShortLists();
  private final LongObjectHashMap<Attempt> open = new LongObjectHashMap<>();
  private final Map<Reason, Counter> shardsAsked = new EnumMap<>(Reason.class);
  private long nextId;

  Errands(Level level, Loop loop, Post post, Router router, MeterRegistry meters) {
    this.post = post;
    this.router = router;
    for (Reason reason : Reason.values()) {
      shardsAsked.put(
          reason,
          meters.counter(
              "quillstone.search.shards.asked", "by", tag(level), "reason", tag(reason)));
    }
    // Invariant: an id is never reused. A reply meant for the process before a restart was proved
    // fresh for an older query, and must not pass for the answer to a new one.
    loop.execute(() -> nextId = loop.random().nextLong(1L << 61));
  }

  void open(Gather gather, Router.Leg leg, Reason reason, long nowNanos) {
    var attempt = new Attempt(nextId++, gather, leg, reason, nowNanos);
    gather.attempts().add(attempt);
    open.put(attempt.id(), attempt);
    leg.peer().attemptOpened(nowNanos);
    int shards = leg.shards().size();
    Objects.requireNonNull(shardsAsked.get(reason)).increment(shards);
    int shortList =
        gather.allowsShortLists() && gather.parcel().task() instanceof Task.Rank rank
            ? shortLists.length(rank.search().limit(), (double) shards / router.shardCount())
            : 0;
    long remainingMicros = NANOSECONDS.toMicros(gather.remainingNanos(nowNanos));
    post.to(leg.peer())
        .add(
            gather.evidence(),
            new Request.Errand(
                attempt.id(),
                gather.parcel(),
                leg.shards(),
                shortList,
                gather.floor(),
                remainingMicros));
  }

  @Nullable Attempt find(long id, Peer peer) {
    Attempt attempt = open.get(id);
    return attempt != null && attempt.peer().equals(peer) ? attempt : null;
  }

  void probe(Attempt attempt) {
    attempt.probed();
    post.to(attempt.peer()).probe(attempt.id());
  }

  /** Cancels whatever the peer has not yet reported on. It does nothing the second time. */
  void close(Attempt attempt) {
    if (open.remove(attempt.id()) != null) {
      if (!attempt.pending().isEmpty()) {
        post.to(attempt.peer()).cancel(attempt.id());
      }
      attempt.close();
    }
  }

  private static String tag(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
