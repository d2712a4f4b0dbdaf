package quillstone.bench.workload;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An endless, seeded stream of writes, to the documents that one driver owns. Three in ten of those
 * to existing documents go to a recent top hit, and four in ten to a popular document.
 */
public final class WriteMix {
  /** What a write does. */
  public enum Kind {
    UPDATE,
    CREATE,
    DELETE,
    TAKEDOWN
  }

  /** A write of the document with this number. The caller keeps track of revisions. */
  public record Write(Kind kind, long number) {}

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The share of each {@link Kind}, in its order. The corpus stays about the same size. */
  private static final int[] KIND_PERCENT = {60, 20, 15, 5};

  private static final double TOP_HIT_SHARE = 0.3;
  private static final double POPULAR_SHARE = 0.4;
  private static final double POPULARITY_OFFSET = 100;
  private static final int RECENT_HITS = 256;

  private final long loaded;
  private final Share share;
  private final Dice dice;
  private final AtomicLongArray recentHits = new AtomicLongArray(RECENT_HITS);
  private long nextNew;

  /**
   * Starts a stream.
   *
   * @param loaded how many documents the corpus began with
   * @param firstUnused no document has this number or a higher one
   */
  public WriteMix(long loaded, long firstUnused, long seed, Share share) {
    this.loaded = loaded;
    this.share = share;
    this.dice = new Dice(Dice.hash(~seed, share.index()));
    this.nextNew = share.firstFrom(firstUnused);
    for (int i = 0; i < RECENT_HITS; i++) {
      recentHits.set(i, -1);
    }
  }

  /** Notes a document that a query has just ranked high. Any thread may call this. */
  public void sawTopHit(long number) {
    if (share.owns(number)) {
      recentHits.lazySet((int) (number / share.count() % RECENT_HITS), number);
    }
  }

  /** The next write. For one thread. */
  public Write next() {
    Kind kind = KINDS.get(dice.percentile(KIND_PERCENT));
    return kind == Kind.CREATE ? create() : retarget(kind);
  }

  public Write create() {
    long number = nextNew;
    nextNew += share.count();
    return new Write(Kind.CREATE, number);
  }

  /** A write of this kind to another existing document, for when the first could not take it. */
  public Write retarget(Kind kind) {
    double choice = dice.unit();
    long topHit = recentHits.get(dice.below(RECENT_HITS));
    if (choice < TOP_HIT_SHARE && topHit >= 0) {
      return new Write(kind, topHit);
    }
    long number =
        choice > 1 - POPULAR_SHARE
            ? Math.floorMod(Dice.hash(0, dice.zipf(loaded, POPULARITY_OFFSET)), loaded)
            : dice.below(nextNew);
    return new Write(kind, share.firstFrom(number - number % share.count()));
  }
}
