package quillstone.postings.rank;

import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Task;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Segment;

/** Finds the best documents by score. */
public final class Ranker {
  private static final Comparator<Leaf> CHEAPEST_FIRST = Comparator.comparingLong(Leaf::cost);

  private Ranker() {}

  /**
   * Exactly the best matches at or above the task's floor, up to its limit, best first. Null if the
   * query is not of a kind that is ranked here, or if the search was abandoned.
   */
  public static @Nullable List<Match> rank(
      FieldNumbers fields, Scope scope, Task.Rank task, BooleanSupplier abandoned) {
    Segment[] segments = scope.segments();
    var outline = new QueryOutline(fields, segments.length);
    if (task.search().limit() == 0 || !outline.accepts(task.search().query())) {
      return null;
    }

    Lookup.resolve(outline.lookups(), segments);
    Scorer scorer =
        new ScorerCompiler(fields, task.statistics(), outline).compile(task.search().query(), 1);
    var bounds = new BoundCompiler(scorer, segments);
    var top = new TopMatches(task.search().limit(), task.floor().score());
    var verifier = new Verifier(scope, scorer, bounds, top, abandoned);
    // Any order would be right. This one spends little before the bar is high, and once the rarest
    // word of a conjunction is spent, the passes of the others have nothing to do.
    List<Leaf> drivers = bounds.drivers();
    drivers.sort(CHEAPEST_FIRST);
    for (Leaf driver : drivers) {
      new Pass(driver, scope, verifier).run();
      verifier.flush();
      driver.spend();
    }
    return verifier.wasAbandoned() ? null : top.drain();
  }
}
