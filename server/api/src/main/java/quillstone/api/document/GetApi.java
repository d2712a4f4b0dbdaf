package quillstone.api.document;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.SourceFilter;

/** {@code GET _doc} and {@code _mget}. */
public final class GetApi {
  private static final int MAX_IDS = 1000;
  private static final long DOCUMENT_FRAME_BYTES = 200;

  /** Every read is linearizable, so the last three change nothing. */
  private static final String PARAMETERS =
      SourceChoice.PARAMETERS + " timeout realtime refresh preference";

  /** For an id that no document could have, which is no reason to fail the others of an _mget. */
  private static final Outcome NONE = new Outcome.Found(Change.absent(new Key(0, "none")));

  private final CollectionSpec collection;
  private final Documents documents;

  private record Wanted(String id, SourceChoice source) {}

  public GetApi(CollectionSpec collection, Documents documents) {
    this.collection = collection;
    this.documents = documents;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_doc/{id}", Access.READ, this::get).taking(PARAMETERS),
        Route.of("GET POST", "/_mget /{index}/_mget", Access.READ, this::getMany)
            .taking(PARAMETERS));
  }

  private CompletableFuture<Response> get(Request request) {
    Parameters url = request.parameters();
    Options.parse("get", request.body()).finish();
    Wanted wanted = wanted(url.text("index"), url.text("id"), SourceChoice.ALL.overriddenBy(url));
    var _ = Names.requireId(wanted.id);
    LongSupplier due = Timeouts.dueNanos(request, 1);
    return read(request, List.of(wanted))
        .thenApply(
            outcomes -> {
              if (!(outcomes.getFirst() instanceof Outcome.Found found)) {
                return WriteResult.errorOf(outcomes.getFirst()).toResponse();
              }
              int status = found.change().action() == Action.PUT ? 200 : 404;
              return Response.json(status, json -> writeFields(json, wanted, found))
                  .expecting(bytesOf(wanted, found))
                  .dueBy(due.getAsLong());
            });
  }

  private CompletableFuture<Response> getMany(Request request) {
    List<Wanted> wanted = parseMany(request.parameters(), Options.parse("mget", request.body()));
    LongSupplier due = Timeouts.dueNanos(request, wanted.size());
    return read(request, wanted)
        .thenApply(
            outcomes ->
                Response.json(200, json -> writeMany(json, wanted, outcomes))
                    .expecting(
                        IntStream.range(0, wanted.size())
                            .mapToLong(i -> bytesOf(wanted.get(i), outcomes.get(i)))
                            .sum())
                    .dueBy(due.getAsLong()));
  }

  private List<Wanted> parseMany(Parameters url, Options body) {
    SourceChoice source = SourceChoice.ALL.overriddenBy(url);
    var wanted = new ArrayList<Wanted>();
    // Answers are matched to requests by their place, so the two lists keep the body's order.
    for (String key : body.otherKeys()) {
      if (key.equals("ids")) {
        body.texts(key).forEach(id -> wanted.add(wanted(url.text("index"), id, source)));
      } else if (key.equals("docs")) {
        body.nodes(key).forEach(doc -> wanted.add(wanted(url, Options.of(key, doc), source)));
      }
    }
    body.finish();
    if (wanted.isEmpty() || wanted.size() > MAX_IDS) {
      throw ApiException.badRequest("[mget] takes from 1 to " + MAX_IDS + " [ids] or [docs]");
    }
    return wanted;
  }

  private Wanted wanted(Parameters url, Options doc, SourceChoice source) {
    WriteOptions.requireAbsent(doc, List.of("routing", "version", "version_type"));
    String index = doc.node("_index") == null ? url.text("index") : doc.text("_index");
    Wanted wanted = wanted(index, doc.text("_id"), source.overriddenBy(doc));
    doc.finish();
    return wanted;
  }

  private Wanted wanted(@Nullable String index, @Nullable String id, SourceChoice source) {
    Names.requireIndex(collection, index);
    return new Wanted(id == null || id.isEmpty() ? Names.requireId(id) : id, source);
  }

  private CompletableFuture<List<Outcome>> read(Request request, List<Wanted> wanted) {
    var _ = request.parameters().flag("realtime", true);
    var _ = request.parameters().flag("refresh", false);
    // This one would leave out the documents of other shards.
    if (request.parameters().text("preference", "").startsWith("_shards:")) {
      throw ApiException.badRequest("parameter [preference] does not support [_shards]");
    }
    List<String> ids = wanted.stream().map(Wanted::id).filter(Names::isId).toList();
    long nanos = Timeouts.remainingNanos(request, wanted.size());
    boolean anySource = wanted.stream().anyMatch(each -> each.source.wanted());
    return (anySource ? documents.get(ids, nanos) : documents.getWithoutSources(ids, nanos))
        .thenApply(
            outcomes -> {
              Iterator<Outcome> read = outcomes.iterator();
              return wanted.stream().map(each -> Names.isId(each.id) ? read.next() : NONE).toList();
            });
  }

  private static long bytesOf(Wanted wanted, Outcome outcome) {
    return DOCUMENT_FRAME_BYTES
        + wanted.id.length()
        + (wanted.source.wanted() && outcome instanceof Outcome.Found(Change change)
            ? change.body().length
            : 0);
  }

  private void writeMany(JsonGenerator json, List<Wanted> wanted, List<Outcome> outcomes)
      throws IOException {
    json.writeArrayFieldStart("docs");
    for (int i = 0; i < wanted.size(); i++) {
      json.writeStartObject();
      writeFields(json, wanted.get(i), outcomes.get(i));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeFields(JsonGenerator json, Wanted wanted, Outcome outcome) throws IOException {
    json.writeStringField("_index", collection.name());
    json.writeStringField("_id", wanted.id);
    if (!(outcome instanceof Outcome.Found(Change change))) {
      WriteResult.errorOf(outcome).writeFields(json);
      return;
    }
    boolean live = change.action() == Action.PUT;
    if (live) {
      json.writeNumberField("_version", change.version().number());
      WriteResult.writeStamp(json, change.version());
    }
    json.writeBooleanField("found", live);
    if (live && wanted.source.wanted()) {
      var filter = new SourceFilter(wanted.source.includes(), wanted.source.excludes());
      Response.writeRawField(json, "_source", filter.apply(change.body()));
    }
  }
}
