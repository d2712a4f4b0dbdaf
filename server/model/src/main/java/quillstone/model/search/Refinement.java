package quillstone.model.search;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What makes a search's hits other than the best of its matches. It changes no facet.
 *
 * @param filter what the hits, and the matches in the total, must match too
 */
public record Refinement(
    @Nullable Query filter, @Nullable Collapse collapse, @Nullable Rescoring rescoring) {
  Refinement withQueries(UnaryOperator<Query> change) {
    return new Refinement(
        filter == null ? null : change.apply(filter),
        collapse,
        rescoring == null ? null : rescoring.withQueries(change));
  }
}
