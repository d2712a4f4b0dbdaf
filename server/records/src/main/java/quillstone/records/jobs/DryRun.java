package quillstone.records.jobs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quillstone.api.document.Timeouts;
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
 * @param awaited whether its client still waits
 */
record DryRun(List<Matches> all, Action action, int size, long maxDocs, BooleanSupplier awaited) {
  static final int USUAL_SIZE = 100;
  static final int MAX_SIZE = 10_000;

  private static final int HEADS_AT_ONCE = 1000;

  /** These are outside the jobs' share of memory. */
  private static final int SOURCES_AT_ONCE = 16;

  Response answer() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("dry_run", true);
    ArrayNode shown = json.put("total", 0).putArray("hits");
    long left = maxDocs;
    for (Matches matches : all) {
      matches
          .first(size - shown.size())
          .forEach(id -> shown.addObject().put("_index", matches.index().name()).put("_id", id));
      if (action != Action.PUT && matches.lateExclusions().mayRefuseAny()) {
        requireNoneLeftAlone(matches, left);
      }
      left -= Math.min(left, matches.count());
    }
    return LocalJobs.respond(200, json.put("total", maxDocs - left));
  }

  /** It looks at the first so many matches, as the job would. */
  private void requireNoneLeftAlone(Matches matches, long most) {
    String after = null;
    for (long left = most; left > 0; left -= HEADS_AT_ONCE) {
      if (!awaited.getAsBoolean()) {
        throw Timeouts.abandoned();
      }
      List<String> ids = matches.next((int) Math.min(left, HEADS_AT_ONCE), after);
      requireNoneLeftAlone(matches, ids);
      if (ids.size() < HEADS_AT_ONCE) {
        return;
      }
      after = ids.getLast();
    }
  }

  private static void requireNoneLeftAlone(Matches matches, List<String> ids) {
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
