package quillstone.testkit.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;

/** Seeded rules of all the shapes that span queries or {@code intervals} can have. */
public record RandomRules(RandomGenerator random, Supplier<Query> words, boolean spans) {
  private static final List<Integer> GAPS = List.of(0, 0, 1, 2, 5, 20, 102, ProximityRule.ANY_GAPS);
  private static final int SPAN_RELATIONS = 3;

  public ProximityRule rule(int depth) {
    return switch (depth == 0 ? -1 : random.nextInt(8)) {
      case -1 -> new Word(words.get());
      case 0 -> new AnyOf(List.of(part(depth), part(depth)));
      case 1, 2 -> filtered(depth);
      case 3 -> spans ? new First(part(depth), random.nextInt(12)) : near(depth);
      default -> near(depth);
    };
  }

  private ProximityRule part(int depth) {
    return rule(random.nextInt(depth));
  }

  private ProximityRule near(int depth) {
    Order order = List.of(Order.values()).get(random.nextInt(spans ? 2 : 3));
    var parts = new ArrayList<ProximityRule>();
    for (int left = Math.max(2, random.nextInt(4)); left > 0; left--) {
      boolean widened = random.nextInt(8) == 0 && (!spans || order == Order.ORDERED);
      parts.add(widened ? new Widened(part(depth), spans ? 0 : 1, spans ? 1 : 0) : part(depth));
    }
    return new Near(parts, order, GAPS.get(random.nextInt(GAPS.size())));
  }

  private ProximityRule filtered(int depth) {
    Relation relation =
        List.of(Relation.values())
            .get(random.nextInt(spans ? SPAN_RELATIONS : Relation.values().length));
    ProximityRule other = part(depth);
    return new Filtered(
        part(depth),
        relation,
        spans && relation.excludes()
            ? new Widened(other, random.nextInt(3), random.nextInt(3))
            : other);
  }
}
