package quillstone.node;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.InvalidValueException;
import quillstone.control.state.ClusterState;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Builds long analyzers, and loads the rules of transforms, as soon as a coordinator hears of them,
 * which takes longer than a first search could wait. Owned by the loop that watches the cluster's
 * state.
 */
final class AnalyzerBuilder {
  /** Only the latest catalog waits. */
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("analyzer-builder").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /** Used only by the thread. */
  private final Set<AnalyzerSpec> prepared = Collections.newSetFromMap(new WeakHashMap<>());

  private @Nullable CollectionCatalog seen;

  @SuppressWarnings("ReferenceEquality")
  void update(ClusterState state) {
    CollectionCatalog catalog = state.catalog();
    if (catalog != seen) {
      seen = catalog;
      thread.execute(
          () ->
              catalog.entries().stream()
                  .filter(CollectionEntry::isListed)
                  .flatMap(entry -> Analyzers.specsOf(entry.spec().mapping()))
                  .forEach(this::prepare));
    }
  }

  private void prepare(AnalyzerSpec spec) {
    try {
      if (prepared.add(spec) || spec.isSlowToBuild()) {
        spec.prepare();
      }
    } catch (InvalidValueException _) {
      // The requests that need it will say so.
    }
  }
}
