package quillstone.search;

import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.TermLists;

/** Finds the terms that complete a task's {@link TermLists}, and then runs the task with them. */
final class CompletedTask implements SteppedTask {
  private final Function<Set<Query.Term>, SteppedTask> completion;
  private SteppedTask steps;
  private boolean complete;

  CompletedTask(TermExpander laterTerms, Function<Set<Query.Term>, SteppedTask> completion) {
    this.completion = completion;
    steps = laterTerms;
  }

  @Override
  public @Nullable Finding step() {
    Finding finding = steps.step();
    if (complete || !(finding instanceof Finding.Measured found)) {
      return finding;
    }
    steps = completion.apply(found.statistics().documentFrequencies().keySet());
    complete = true;
    return null;
  }

  @Override
  public boolean isWorthSplitting() {
    return steps.isWorthSplitting();
  }
}
