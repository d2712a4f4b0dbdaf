package quillstone.search.remember;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Search;
import quillstone.model.search.SearchWeight;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireWriter;

/** The remembered rankings of all of a node's collections, in a fixed room. Thread-safe. */
public final class RankingMemory {
  /** What became of a ranking that was looked for. */
  public enum Outcome {
    /** Its hits were taken with their scores. */
    REUSED,
    /** They were scored again, since the statistics had moved. */
    RESCORED,
    /** It did not have enough of the best hits for certain. */
    INSUFFICIENT,
    ABSENT
  }

  private static final int MAX_HITS = 128;

  /** About 500 terms. The heap that a digest takes is charged to no search. */
  private static final int MAX_QUERY_BYTES = 1 << 17;

  /** A ranking of a smaller share of the node's shards, such as a hedge, is not worth the look. */
  private static final int KEPT_ONE_IN = 8;

  /** A node in several copysets ranks a query once for each. */
  private static final int MAX_RANKINGS_OF_A_QUERY = KEPT_ONE_IN;

  private static final Codec<Search> SEARCH = Codec.of(Search.class);
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(RankingMemory::sha256);

  private final ByteRing ring;
  private final RepeatDetector repeats = new RepeatDetector();
  private final AtomicLong lastSerial = new AtomicLong();
  private final LoadingCache<Object, Long> serials =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(_ -> lastSerial.incrementAndGet());
  private final Map<Outcome, Counter> outcomes = new EnumMap<>(Outcome.class);

  /** It takes so much heap once a query has been repeated. */
  public RankingMemory(int bytes, MeterRegistry meters) {
    ring = new ByteRing(bytes);
    for (Outcome outcome : Outcome.values()) {
      String name = outcome.name().toLowerCase(Locale.ROOT);
      outcomes.put(outcome, meters.counter("quillstone.index.remembered", "outcome", name));
    }
  }

  /**
   * The place of a ranking, or null if it should neither be looked for nor kept.
   *
   * @param store stands for the collection, by its identity
   */
  public @Nullable RankingSlot slotOf(
      Object store, Task.Rank task, ShardSet shards, ShardSet held) {
    Search search = task.search();
    if (!search.ranksOnly()
        || search.limit() < 1
        || search.limit() > MAX_HITS
        || KEPT_ONE_IN * shards.size() < held.size()) {
      return null;
    }
    boolean isRepeat =
        repeats.note(
            search.query().hashCode() + search.limit() + System.identityHashCode(store), shards);
    if (!(isRepeat || repeats.areRepeatsCommon())
        || SearchWeight.of(search.query()) > MAX_QUERY_BYTES) {
      return null;
    }
    ByteBuffer digest = digestOf(serials.get(store), search);
    long key = digest.getLong();
    long check = digest.getLong();
    RememberedRanking found = find(key, check);
    for (int i = 1; found != null && !found.shards().intersects(shards); i++) {
      found = i < MAX_RANKINGS_OF_A_QUERY ? find(++key, check) : null;
    }
    return new RankingSlot(this, key, check, task, found);
  }

  public void count(Outcome outcome) {
    requireNonNull(outcomes.get(outcome)).increment();
  }

  /** Forgets every ranking. */
  public void clear() {
    ring.clear();
  }

  void put(long key, RememberedRanking ranking) {
    ring.put(key, RememberedRanking.CODEC.encode(ranking));
  }

  /** No other segment has had it, or will. */
  long serialOf(Segment segment) {
    return serials.get(segment);
  }

  private @Nullable RememberedRanking find(long key, long check) {
    byte[] bytes = ring.get(key);
    RememberedRanking found = bytes == null ? null : RememberedRanking.CODEC.decode(bytes);
    return found != null && found.check() == check ? found : null;
  }

  /**
   * Of all but the text that it fetches, so that no new component can share a ranking unseen. The
   * filter of an API key is a clause of the query. Nobody can make two searches collide.
   */
  private static ByteBuffer digestOf(long store, Search search) {
    var out = new WireWriter();
    out.number(store);
    SEARCH.write(out, search.forShards(search.query(), Fetch.NOTHING));
    MessageDigest digest = DIGESTS.get();
    digest.update(out.asBuffer());
    return ByteBuffer.wrap(digest.digest());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
