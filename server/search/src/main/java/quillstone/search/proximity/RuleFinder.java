package quillstone.search.proximity;

import java.util.Arrays;
import java.util.stream.Stream;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Finds a rule's matches in one text after another. Owned by one thread at a time. */
public abstract class RuleFinder {
  /** About the heap of one part of a rule, without its positions. */
  static final int PART_BYTES = 256;

  /** Knows the sentences and paragraphs of the text at hand. */
  public interface Passages {
    /** Whether the words at two positions, the earlier first, are in the same passage. */
    boolean joins(Passage passage, int first, int last);
  }

  final SearchAccount account;
  private final RuleShape shape;
  private final WordPositions[] words;

  RuleFinder(RuleShape shape, SearchAccount account) {
    this.shape = shape;
    this.account = account;
    account.charge((long) PART_BYTES * shape.words().size());
    words = new WordPositions[shape.words().size()];
    Arrays.setAll(words, _ -> new WordPositions(account));
  }

  public static RuleFinder of(Query.Proximity query, SearchAccount account) {
    if (query.spans()) {
      return new SpanFinder(query, account);
    }
    if (query.rule() instanceof ProximityRule.Near near
        && near.order() == ProximityRule.Order.SLOPPY) {
      return new PhraseFinder(query, account);
    }
    return ProximityRule.hasChain(query.rule())
        ? new ChainFinder(query, account)
        : new IntervalFinder(query, account);
  }

  public final RuleShape shape() {
    return shape;
  }

  /** Those of all its words together, in order, and each once. */
  public final int[] positions() {
    int[] all = new int[Stream.of(words).mapToInt(word -> word.count).sum()];
    int count = 0;
    for (WordPositions word : words) {
      System.arraycopy(word.positions, 0, all, count, word.count);
      count += word.count;
    }
    Arrays.sort(all);
    int kept = 0;
    for (int position : all) {
      if (kept == 0 || position != all[kept - 1]) {
        all[kept++] = position;
      }
    }
    return Arrays.copyOf(all, kept);
  }

  /** Where the caller puts the positions of one of the {@link RuleShape#words}. */
  public final WordPositions word(int number) {
    return words[number];
  }

  /**
   * The matches among the words' positions, which are good until the next call.
   *
   * @param firstOnly whether it matters only that there is one
   */
  public abstract Extents find(Passages passages, boolean firstOnly);
}
