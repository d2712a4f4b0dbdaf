package quillstone.checker.load;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import quillstone.checker.history.Search;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write;
import quillstone.checker.history.Write.Kind;

/**
 * Draws requests from a seed. Most aim at keys that were written from a moment to a minute ago,
 * which is where a replica that missed something differs. Owned by one thread.
 *
 * <p>Of eight adjacent keys, two are written with external versions, one with and without, and five
 * without. Two of the eight are ever taken down, so that a long run does not use up its keys.
 */
public final class Mix {
  private static final int RECENT_BITS = 16;
  private static final List<Shape> SHAPES =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Shape.COSTLY)));

  private final SplittableRandom random;
  private final int[] externalByKey;
  private final int[] recentKeys = new int[1 << RECENT_BITS];
  private final Search[] earlier = new Search[256];
  private final boolean totals;
  private long written;

  public Mix(long seed, int keys, boolean totals) {
    this.totals = totals;
    random = new SplittableRandom(seed);
    externalByKey = new int[keys];
  }

  int keys() {
    return externalByKey.length;
  }

  int nextInt(int bound) {
    return random.nextInt(bound);
  }

  /** One write, or a bulk in which keys often repeat. */
  List<Write> writes() {
    var writes = new ArrayList<Write>();
    for (int left = batchSize(12); left > 0; left--) {
      boolean again = !writes.isEmpty() && chance(30);
      int key = again ? writes.getLast().key() : chance(50) ? recentKey() : nextInt(keys());
      boolean takedown = key % 4 == 2 && chance(8);
      writes.add(write(takedown ? Kind.TAKEDOWN : chance(25) ? Kind.DELETE : Kind.PUT, key));
    }
    return writes;
  }

  Write write(Kind kind, int key) {
    long external = 0;
    if (kind != Kind.TAKEDOWN && (key % 8 < 2 || (key % 8 == 2 && chance(50)))) {
      external = chance(80) ? ++externalByKey[key] : Math.max(1, externalByKey[key] - nextInt(3));
    }
    recentKeys[(int) (++written % recentKeys.length)] = key;
    return new Write(written, kind, key, external);
  }

  List<Integer> gets() {
    return Stream.generate(this::keyToRead).limit(batchSize(8)).toList();
  }

  List<Search> searches() {
    List<Search> searches = Stream.generate(this::search).limit(batchSize(6)).toList();
    return searches.stream()
        .filter(search -> search.shape() == Shape.COUNT)
        .findFirst()
        .map(List::of)
        .orElse(searches);
  }

  /** A write without an external version, for a request that must be refused. */
  Write doomed(Kind kind) {
    return write(kind, recentKey() / 8 * 8 + (kind == Kind.TAKEDOWN ? 6 : 4));
  }

  /** Some repeat an earlier one exactly, since a cluster may lean on its last answer. */
  private Search search() {
    int slot = nextInt(earlier.length);
    if (earlier[slot] == null || !chance(15)) {
      earlier[slot] = search(chance(55) ? Shape.MATCH : SHAPES.get(nextInt(SHAPES.size())));
    }
    return earlier[slot];
  }

  Search search(Shape shape) {
    int span = chance(30) ? Search.WIDE : chance(80) ? Search.NARROW : 1;
    return new Search(
        shape,
        keyToRead() / span * span,
        span,
        chance(40) ? nextInt(Write.COLOURS) : Search.ANY_COLOUR,
        chance(25) ? 1 + nextInt(5) : 20,
        // With more time a search gets to its last resort, the replica that is most likely stale.
        chance(5) ? 1500 : 250,
        chance(shape == Shape.COUNT ? 30 : 3),
        totals ? countUpTo(span) : 0);
  }

  /** No search matches 10,000 documents, so only a small limit is ever reached. */
  private int countUpTo(int span) {
    return chance(60) ? Search.DEFAULT_COUNT : nextInt(span + 1);
  }

  private int batchSize(int most) {
    return chance(85) ? 1 : 2 + nextInt(most - 1);
  }

  private int keyToRead() {
    return chance(90) ? recentKey() : nextInt(keys());
  }

  /** Each order of magnitude of age is as likely as the next. Something must have been written. */
  private int recentKey() {
    int age = nextInt(1 << nextInt(RECENT_BITS + 1));
    return recentKeys[(int) ((written - age % written) % recentKeys.length)];
  }

  private boolean chance(int percent) {
    return nextInt(100) < percent;
  }
}
