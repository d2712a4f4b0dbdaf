package quillstone.records.jobs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;

/**
 * Shows what a job by query would change, or gives the refusal that it would meet. It blocks.
 *
 * @param size how many ids it lists
 */
record DryRun(List<Matches> all, Action action, int size, long maxDocs) {
  static final int USUAL_SIZE = 100;
  static final int MAX_SIZE = 10_000;

  private static final int HEADS_AT_ONCE = 1000;

  /** These are outside the jobs' share of memory. */
  private static final int SOURCES_AT_ONCE = 16;

  Response answer() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("dry_run", true);
    ArrayNode shown =
        json.put("total", Math.min(maxDocs, all.stream().mapToLong(Matches::count).sum()))
            .putArray("hits");
    for (Matches matches : all) {
      matches
          .first(size - shown.size())
          .forEach(id -> shown.addObject().put("_index", matches.index().name()).put("_id", id));
      if (action != Action.PUT && matches.lateExclusions().mayRefuseAny()) {
        requireNoneLeftAlone(matches);
      }
    }
    return LocalJobs.respond(200, json);
  }

  /** It looks at all the matches that a dry run can list. */
  private void requireNoneLeftAlone(Matches matches) {
    List<String> ids = matches.first((int) Math.min(maxDocs, MAX_SIZE));
    LateExclusions late = matches.lateExclusions();
    var suspects = new ArrayList<String>();
    read(
        matches,
        ids,
        /* withSources= */ false,
        head -> {
          if (late.suspects(head)) {
            suspects.add(head.key().id());
          }
        });
    read(
        matches,
        suspects,
        /* withSources= */ true,
        match -> {
          ApiException refusal = late.refusalOf(match);
          if (refusal != null) {
            throw refusal;
          }
        });
  }

  private static void read(
      Matches matches, List<String> ids, boolean withSources, Consumer<Change> use) {
    int step = withSources ? SOURCES_AT_ONCE : HEADS_AT_ONCE;
    for (int from = 0; from < ids.size(); from += step) {
      var retries = new Retries();
      retries.untilDone(
          ids.subList(from, Math.min(ids.size(), from + step)),
          some -> {
            Documents documents = matches.binding().current().documents();
            var obstacles = new LinkedHashMap<String, Outcome>();
            var outcomes =
                withSources
                    ? documents.get(some, retries.leftNanos())
                    : documents.getWithoutSources(some, retries.leftNanos());
            Retries.found(some, outcomes, obstacles).values().forEach(use);
            return obstacles;
          });
    }
  }
}
