package quillstone.api.document;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.api.index.Index;
import quillstone.api.query.QueryParser;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/**
 * Reads by id through a filtered alias. Only a replica can tell whether a document matches the
 * filter, so a search follows the read, and must find that very source.
 */
final class FilteredReads {
  private static final Outcome CHANGED =
      new Outcome.Refused(
          Outcome.Reason.OVERLOADED, "the document changed while the alias's filter was applied");
  private static final Outcome UNCHECKED =
      new Outcome.Refused(
          Outcome.Reason.NO_MAJORITY, "the alias's filter could not be applied in time");

  private FilteredReads() {}

  /** A document that the filter hides is absent. */
  static CompletableFuture<List<Outcome>> get(
      Index index, List<String> ids, long nowNanos, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    Query shown =
        new QueryParser(index.spec().mapping(), System.currentTimeMillis())
            .limited(new Query.Ids(ids.stream().distinct().toList()), index.filter());
    return index
        .documents()
        .get(ids, timeoutNanos / 2)
        .thenCompose(
            outcomes ->
                index
                    .searches()
                    .search(Search.top(shown, ids.size(), Fetch.SOURCE), false, deadlineNanos)
                    .thenApply(answer -> screen(outcomes, answer)));
  }

  private static List<Outcome> screen(List<Outcome> outcomes, Answer answer) {
    if (!(answer instanceof Answer.Found found) || found.coverage().partial()) {
      return outcomes.stream()
          .map(outcome -> outcome instanceof Outcome.Found ? UNCHECKED : outcome)
          .toList();
    }
    var sources = new HashMap<String, byte[]>();
    found.ranked().hits().forEach(hit -> sources.put(hit.id(), hit.source()));
    return outcomes.stream().map(outcome -> screen(outcome, sources)).toList();
  }

  private static Outcome screen(Outcome outcome, Map<String, byte[]> sources) {
    if (!(outcome instanceof Outcome.Found(Change change)) || change.action() != Action.PUT) {
      return outcome;
    }
    byte[] shown = sources.get(change.key().id());
    if (shown == null) {
      return new Outcome.Found(Change.absent(change.key()));
    }
    return Arrays.equals(shown, change.body()) ? outcome : CHANGED;
  }
}
