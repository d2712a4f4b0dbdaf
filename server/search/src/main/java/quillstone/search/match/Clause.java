package quillstone.search.match;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled part of a query, which is the same for every segment. */
abstract class Clause {
  /** No document of any segment scores more, to within a rounding error. */
  final double ceiling;

  /** What it was bound to for the passes over the latest {@link SegmentGroup}. */
  @Nullable Matcher inPasses;

  Clause(double ceiling) {
    this.ceiling = ceiling;
  }

  /** Does the work of {@link #bind}. */
  interface Binder {
    @Nullable Matcher bind(Binding binding, double need);
  }

  static Clause of(double ceiling, Binder binder) {
    return new Clause(ceiling) {
      @Override
      @Nullable Matcher bind(Binding binding, double need) {
        return binder.bind(binding, need);
      }
    };
  }

  static Clause none() {
    return of(0, (_, _) -> null);
  }

  static double sumOfCeilings(List<Clause> clauses) {
    double sum = 0;
    for (Clause clause : clauses) {
      sum += clause.ceiling;
    }
    return sum;
  }

  /** Only {@link Binding#bind} calls it. */
  abstract @Nullable Matcher bind(Binding binding, double need);
}
