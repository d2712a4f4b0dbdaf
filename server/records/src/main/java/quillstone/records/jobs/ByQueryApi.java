package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.analysis.InvalidValueException;
import quillstone.api.document.Receipt;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.control.shards.Group;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Lane;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.search.Query;

/** Deletes, takes down or indexes again all that a query matches. */
public record ByQueryApi(
    Indices indices, LocalJobs jobs, Copies copies, Supplier<List<Group>> groups) {
  /** The copies that an index's names are about to pass to. */
  public interface Copies {
    /** Returns once none can take a name without what the index has now, unless it is unwanted. */
    void catchUp(int source, BooleanSupplier wanted);
  }

  static final String TAKEDOWN_ACTION = actionOf("takedown");

  private static String actionOf(String verb) {
    return "indices:data/write/" + verb + "/byquery";
  }

  public List<Route> routes() {
    return List.of(
        route("delete", Access.WRITE, Action.DELETE),
        route("update", Access.WRITE, Action.PUT),
        route("takedown", Access.TAKEDOWN, Action.TAKEDOWN).in(Lane.TAKEDOWNS));
  }

  private Route route(String verb, Access access, Action action) {
    return Route.of(
            "POST",
            "/{index}/_" + verb + "_by_query",
            access,
            request -> indices.withConfirmed(request, names -> start(request, names, verb, action)))
        .taking(JobOptions.PARAMETERS)
        .taking(QueryParser.PARAMETERS)
        .taking(IndexSelection.PARAMETERS)
        .taking("scroll_size dry_run dry_run_size request_cache");
  }

  private CompletableFuture<Response> start(
      Request request, IndexNames names, String verb, Action action) {
    // Its counts tell what a search would.
    request.caller().require(Access.READ);
    Parameters url = request.parameters();
    Options body = Options.parse(verb + " by query", request.body());
    JobOptions options = JobOptions.read(url, body);
    // OpenSearch's older Java client gives it in the body. Anyone else may mean [max_docs] there.
    boolean inBody = url.text("ignore_throttled") != null && url.text("scroll_size") == null;
    int batchSize =
        inBody ? JobOptions.batchSize(body, "size") : JobOptions.batchSize(url, "scroll_size");
    if (inBody) {
      var _ = body.choice("_source", "false");
    }
    BiFunction<String, byte[], Write> write = writesOf(action, body, request.caller());
    IndexSelection selection = IndexSelection.of(url);
    Caller caller = request.caller();
    List<Matches> all =
        Matches.in(
            request,
            IndexBinding.all(indices, names, now -> now.toChange(selection, caller)),
            queryOf(url, body, action).compose(options::chosenOver));
    body.finish();
    if (url.flag("dry_run", false)) {
      long maxDocs = options.limits().maxDocs();
      int size =
          (int) Math.min(maxDocs, url.count("dry_run_size", DryRun.USUAL_SIZE, DryRun.MAX_SIZE));
      var dryRun = new DryRun(all, action, size, maxDocs, () -> !request.sender().hasHungUp());
      return completedFuture(jobs.preview(request, size, dryRun::answer));
    }
    return jobs.start(
        actionOf(verb),
        verb + "-by-query " + all.stream().map(matches -> matches.index().name()).toList(),
        request,
        all.stream().map(Matches::binding).toList(),
        options,
        job -> {
          // Nothing is changed unless every shard of every index has answered.
          all.forEach(matches -> job.expect(matches.count()));
          List<LeftOutMatches> unseen =
              all.stream().map(each -> new LeftOutMatches(groups, each.index().entry())).toList();
          var updates = new ArrayList<WholeUpdate>();
          for (Matches matches : all) {
            Consumer<List<String>> change =
                ids -> new MatchChanger(matches, job, action, write).change(ids);
            if (action == Action.PUT) {
              var update = new WholeUpdate(matches, job);
              matches.walk(batchSize, job, change.andThen(update::check));
              updates.add(update);
            } else {
              matches.drain(batchSize, job, change);
            }
          }
          if (action == Action.TAKEDOWN) {
            // What an interrupted job took down in this index alone no longer matches.
            for (Matches matches : all) {
              indices
                  .finishTakedowns(matches.index().entry().id(), new Retries().terms().patiently())
                  .join();
            }
          }
          if (action != Action.PUT) {
            all.forEach(matches -> vouchForAbsence(matches.binding(), job));
          }
          // Last, so that a takedown still removes all that it can find.
          if (!job.isOver()) {
            unseen.forEach(LeftOutMatches::requireNone);
            updates.forEach(update -> update.end(indices));
          }
        });
  }

  /** That no match is left must also hold for a copy that is being swapped in. */
  private void vouchForAbsence(IndexBinding index, JobProgress job) {
    if (!job.isOver()) {
      copies.catchUp(index.first().entry().id(), () -> !job.isOver());
      var _ = index.current();
    }
  }

  private static Function<QueryParser, Query> queryOf(Parameters url, Options body, Action action) {
    JsonNode query = body.node("query");
    boolean inUrl = url.text("q") != null;
    if (query == null ? !inUrl && action != Action.PUT : inUrl) {
      throw new ApiException(
          400, "action_request_validation_exception", "give either a [query] or [q]");
    }
    return parser ->
        query != null ? parser.parse(query) : inUrl ? parser.parse(url) : new Query.MatchAll();
  }

  private static BiFunction<String, byte[], Write> writesOf(
      Action action, Options body, Caller caller) {
    if (action != Action.TAKEDOWN) {
      return (id, source) -> new Write(action, id, 0, action == Action.PUT ? source : new byte[0]);
    }
    try {
      String reason =
          new Receipt(Instant.now(), body.text("reason", ""), caller.name(), null).reason();
      return (id, _) -> new Receipt(Instant.now(), reason, caller.name(), null).takedown(id);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(e.getMessage());
    }
  }
}
