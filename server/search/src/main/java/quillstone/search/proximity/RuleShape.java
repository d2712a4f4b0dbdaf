package quillstone.search.proximity;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;

/** What can be told of a rule's matches without positions. It gives each word a number. */
public final class RuleShape {
  /** What a text must hold: a word, if that is not negative, or else all or any of some parts. */
  public record Need(int word, boolean all, List<Need> parts) {
    /** Takes a count for each word, and gives the least of all parts, and the sum of any. */
    public double least(double[] counts) {
      double least = word >= 0 ? counts[word] : all ? Double.MAX_VALUE : 0;
      for (int i = 0; i < parts.size(); i++) {
        double own = parts.get(i).least(counts);
        least = all ? (own < least ? own : least) : least + own;
      }
      return least;
    }

    double sum(double[] counts) {
      double sum = word >= 0 ? counts[word] : 0;
      for (int i = 0; i < parts.size(); i++) {
        sum += parts.get(i).sum(counts);
      }
      return sum;
    }
  }

  private final List<Query> words;
  private final Map<Query, Integer> numbers = new HashMap<>();
  private final boolean spans;
  private final Need need;

  /** The rule without its filters, if that is single words near each other. */
  private final @Nullable Near flat;

  private final Need flatNeed;
  private final boolean hasPassage;
  private final boolean endsInPassage;

  RuleShape(Query.Proximity query) {
    words = ProximityRule.wordsOf(query.rule());
    words.forEach(word -> numbers.put(word, numbers.size()));
    spans = query.spans();
    need = needOf(query.rule());
    hasPassage = ProximityRule.hasPassage(query.rule());
    endsInPassage =
        query.rule() instanceof Chain chain
            && chain.passage() != null
            && chain.parts().stream().noneMatch(ProximityRule::hasPassage);
    flat =
        pairAsNear(unfiltered(query.rule())) instanceof Near near
                && near.parts().stream().allMatch(RuleShape::isOneWord)
            ? near
            : null;
    flatNeed = flat == null ? need : needOf(flat);
  }

  /** A longer chain can have more matches with one position in common than it has parts. */
  private static ProximityRule pairAsNear(ProximityRule rule) {
    if (!(rule instanceof Chain chain) || chain.connectors().size() > 1) {
      return rule;
    }
    Connector by = chain.connectors().getFirst();
    return new Near(
        chain.parts(),
        by.ordered() ? Order.ORDERED : Order.UNORDERED_NO_OVERLAP,
        by.distance() - 1);
  }

  public List<Query> words() {
    return words;
  }

  public Need need() {
    return need;
  }

  /** No text with at most so many of each word has a higher {@link Extents#frequency}. */
  public float maxFrequency(double[] counts) {
    if (need.least(counts) == 0) {
      return 0;
    }
    if (flat == null) {
      // Each match moves one word on.
      return (float) need.sum(counts);
    }
    boolean ordered = flat.order() == Order.ORDERED;
    // The first match takes one of each part.
    double moves = flatNeed.sum(counts) - flatNeed.parts.size() + 1;
    if (spans) {
      // Unordered spans count all their positions as slack.
      return (float) (ordered ? flatNeed.parts.getFirst().sum(counts) : moves / 2);
    }
    // No interval holds another. So those with one position in common start with different parts.
    return (float) Math.min(moves, flatNeed.least(counts) * (ordered ? 1 : flatNeed.parts.size()));
  }

  /**
   * Whether it has a passage, which only drops some of the matches that it would otherwise have.
   */
  public boolean endsInPassage() {
    return endsInPassage;
  }

  public boolean hasPassage() {
    return hasPassage;
  }

  int numberOf(Query word) {
    return requireNonNull(numbers.get(word));
  }

  /** The rule whose matches include this one's. */
  static ProximityRule unfiltered(ProximityRule rule) {
    return rule instanceof Filtered || rule instanceof First
        ? unfiltered(ProximityRule.partsOf(rule).getFirst())
        : rule;
  }

  /** The most positions that a match can have. */
  static long maxLength(ProximityRule rule) {
    return switch (rule) {
      case Word _ -> 1;
      case Near near ->
          near.maxGaps()
                  * (near.order() == Order.UNORDERED_NO_OVERLAP ? near.parts().size() - 1L : 1)
              + near.parts().stream().mapToLong(RuleShape::maxLength).sum();
      case AnyOf any -> any.parts().stream().mapToLong(RuleShape::maxLength).max().orElse(0);
      case Widened wide -> maxLength(wide.rule()) + wide.before() + wide.after();
      case Chain chain ->
          chain.connectors().stream().mapToLong(by -> by.distance() - 1).sum()
              + chain.parts().stream().mapToLong(RuleShape::maxLength).sum();
      case Filtered _, First _ -> maxLength(unfiltered(rule));
    };
  }

  private static boolean isOneWord(ProximityRule rule) {
    return rule instanceof Word
        || (rule instanceof AnyOf any && any.parts().stream().allMatch(RuleShape::isOneWord));
  }

  private Need needOf(ProximityRule rule) {
    return switch (rule) {
      case Word word -> new Need(numberOf(word.terms()), true, List.of());
      case Filtered filtered when filtered.relation().excludes() -> needOf(filtered.rule());
      default ->
          new Need(
              -1,
              !(rule instanceof AnyOf),
              ProximityRule.partsOf(rule).stream().map(this::needOf).toList());
    };
  }
}
