package quillstone.api.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.Access;
import quillstone.http.AnswerRoom;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;

/** {@code GET _doc} and {@code _mget}. */
public final class GetApi {
  private static final int MAX_IDS = 1000;
  private static final long DOCUMENT_FRAME_BYTES = 200;

  /** Every read is linearizable, so the last three change nothing. */
  private static final String PARAMETERS =
      SourceChoice.PARAMETERS + " timeout routing realtime refresh preference";

  /** For an id that no document could have, which is no reason to fail the others of an _mget. */
  private static final byte[] NO_SOURCE = {'{', '}'};

  private static final Outcome NONE = new Outcome.Found(Change.absent(new Key(0, "none")));

  private final Indices indices;

  private sealed interface Item {}

  /** One whose name leads to no single open index. */
  private record Unreadable(String name, String id, ApiException error) implements Item {}

  private record Wanted(Index index, String id, @Nullable String routing, SourceChoice source)
      implements Item {
    /** A document of another routing is not the one that was asked for. */
    Outcome from(Outcome read) {
      if (!(read instanceof Outcome.Found(Change change))) {
        return read;
      }
      if (!change.version().answersTo(routing)) {
        return NONE;
      }
      // A source that is not shown is not charged, so it must not wait for the other documents.
      return source.wanted() || change.action() != Action.PUT
          ? read
          : new Outcome.Found(new Change(change.key(), change.version(), NO_SOURCE));
    }
  }

  public GetApi(Indices indices) {
    this.indices = indices;
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/{index}/_doc/{id}",
                Access.READ,
                request -> indices.attempt(names -> get(request, names, GetApi::documentOf)))
            .taking(PARAMETERS)
            .countingItself(),
        Route.of(
                "GET",
                "/{index}/_source/{id}",
                Access.READ,
                request -> indices.attempt(names -> get(request, names, GetApi::sourceOf)))
            .taking(PARAMETERS)
            .countingItself(),
        Route.of(
                "GET POST",
                "/_mget /{index}/_mget",
                Access.READ,
                request -> indices.attempt(names -> getMany(request, names, /* latest= */ false)))
            .taking(PARAMETERS)
            .within(Timeouts.UNPARSED)
            .countingItself());
  }

  private static CompletableFuture<Response> get(
      Request request, IndexNames names, BiFunction<Wanted, Outcome.Found, Response> show) {
    Parameters url = request.parameters();
    Options.parse("get", request.body()).finish();
    Wanted wanted =
        wanted(
            names.toRead(url.text("index"), request.caller()),
            url.text("id"),
            WriteOptions.routing(url, null),
            SourceChoice.ALL.overriddenBy(url));
    var _ = Names.requireId(wanted.id);
    LongSupplier due = Timeouts.dueNanos(request, 1);
    return read(request, List.of(wanted))
        .thenApply(
            outcomes -> {
              if (!(outcomes.getFirst() instanceof Outcome.Found found)) {
                return WriteResult.errorOf(outcomes.getFirst()).toResponse();
              }
              return show.apply(wanted, found)
                  .expecting(bytesOf(wanted, found))
                  .dueBy(due.getAsLong());
            });
  }

  private static Response documentOf(Wanted wanted, Outcome.Found found) {
    int status = found.change().action() == Action.PUT ? 200 : 404;
    return Response.json(status, json -> writeFields(json, wanted, found));
  }

  private static Response sourceOf(Wanted wanted, Outcome.Found found) {
    if (!wanted.source.wanted()) {
      return ApiException.badRequest("[_source] cannot be false here").toResponse();
    }
    if (found.change().action() != Action.PUT) {
      return new ApiException(
              404, "resource_not_found_exception", "[" + wanted.id + "]: document missing")
          .toResponse();
    }
    return Response.jsonValue(
        200,
        json ->
            json.writeRawValue(
                new String(
                    wanted.source.shownOf(found.change().body(), wanted.index.spec().mapping()),
                    UTF_8)));
  }

  /** Only the controllers' latest names can show that an index is absent. */
  private CompletableFuture<Response> getMany(Request request, IndexNames names, boolean latest) {
    List<Item> items = parseMany(request, names, Options.parse("mget", request.body()));
    if (!latest
        && items.stream()
            .anyMatch(
                item -> item instanceof Unreadable bad && IndexNames.mayBeOutdated(bad.error))) {
      return indices.withLatest(now -> getMany(request, now, /* latest= */ true));
    }
    List<Wanted> wanted =
        items.stream().filter(Wanted.class::isInstance).map(Wanted.class::cast).toList();
    LongSupplier due = Timeouts.dueNanos(request, items.size());
    return read(request, wanted)
        .thenApply(
            outcomes ->
                Response.json(200, json -> writeMany(json, items, outcomes.iterator()))
                    .expecting(
                        DOCUMENT_FRAME_BYTES * (items.size() - wanted.size())
                            + IntStream.range(0, wanted.size())
                                .mapToLong(i -> bytesOf(wanted.get(i), outcomes.get(i)))
                                .sum())
                    .dueBy(due.getAsLong()));
  }

  private static List<Item> parseMany(Request request, IndexNames names, Options body) {
    Parameters url = request.parameters();
    SourceChoice source = SourceChoice.ALL.overriddenBy(url);
    String routing = WriteOptions.routing(url, null);
    var items = new ArrayList<Item>();
    // Answers are matched to requests by their place, so the two lists keep the body's order.
    for (String key : body.otherKeys()) {
      if (key.equals("ids")) {
        body.texts(key)
            .forEach(id -> items.add(item(request, names, url.text("index"), id, routing, source)));
      } else if (key.equals("docs")) {
        body.nodes(key)
            .forEach(doc -> items.add(item(request, names, Options.of(key, doc), routing, source)));
      }
    }
    body.finish();
    if (items.isEmpty() || items.size() > MAX_IDS) {
      throw ApiException.badRequest("[mget] takes from 1 to " + MAX_IDS + " [ids] or [docs]");
    }
    return items;
  }

  private static Item item(
      Request request,
      IndexNames names,
      Options doc,
      @Nullable String routing,
      SourceChoice source) {
    // OpenSearch's older Java client spells out that it wants no stored fields, and any version.
    WriteOptions.requireAbsent(doc, List.of("stored_fields"));
    if (!doc.text("version", "").equals("-3")
        || !doc.text("version_type", "internal").equals("internal")) {
      WriteOptions.requireAbsent(doc, List.of("version", "version_type"));
    }
    String index =
        doc.node("_index") == null ? request.parameters().text("index") : doc.text("_index");
    Item item =
        item(
            request,
            names,
            index,
            doc.text("_id"),
            WriteOptions.routing(doc, routing),
            source.overriddenBy(doc));
    doc.finish();
    return item;
  }

  private static Item item(
      Request request,
      IndexNames names,
      @Nullable String name,
      @Nullable String id,
      @Nullable String routing,
      SourceChoice source) {
    Index index;
    try {
      index = names.toRead(name, request.caller());
    } catch (ApiException error) {
      // A request fails whole for its own path, or if it is forbidden or to be sent again.
      if (name == null
          || name.equals(request.parameters().text("index"))
          || (error.status() != 400 && error.status() != 404)) {
        throw error;
      }
      return new Unreadable(name, givenId(id), error);
    }
    return wanted(index, id, routing, source);
  }

  private static String givenId(@Nullable String id) {
    return id == null || id.isEmpty() ? Names.requireId(id) : id;
  }

  private static Wanted wanted(
      Index index, @Nullable String id, @Nullable String routing, SourceChoice source) {
    return new Wanted(index, givenId(id), routing, source);
  }

  private static CompletableFuture<List<Outcome>> read(Request request, List<Wanted> wanted) {
    var _ = request.parameters().flag("realtime", true);
    var _ = request.parameters().flag("refresh", false);
    // This one would leave out the documents of other shards.
    if (request.parameters().text("preference", "").startsWith("_shards:")) {
      throw ApiException.badRequest("parameter [preference] does not support [_shards]");
    }
    long nanos = Timeouts.remainingNanos(request, wanted.size());
    boolean anySource = wanted.stream().anyMatch(each -> each.source.wanted());
    var places = new IdentityHashMap<Index, List<Integer>>(2);
    for (int i = 0; i < wanted.size(); i++) {
      if (Names.isId(wanted.get(i).id)) {
        places.computeIfAbsent(wanted.get(i).index, _ -> new ArrayList<>()).add(i);
      }
    }
    var outcomes = new ArrayList<>(Collections.nCopies(wanted.size(), NONE));
    var reads = new ArrayList<CompletableFuture<Void>>();
    AnswerRoom.Part held = request.answerRoom().newPart();
    places.forEach(
        (index, own) ->
            reads.add(
                read(
                        request,
                        index,
                        own.stream().map(place -> wanted.get(place).id).toList(),
                        anySource,
                        nanos)
                    .thenAccept(
                        found -> {
                          for (int i = 0; i < own.size(); i++) {
                            held.add(bytesOf(wanted.get(own.get(i)), found.get(i)));
                            outcomes.set(own.get(i), wanted.get(own.get(i)).from(found.get(i)));
                          }
                        })));
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              if (outcomes.stream().anyMatch(Outcome::isIndexChanged)) {
                throw Indices.changed();
              }
              return outcomes;
            });
  }

  private static CompletableFuture<List<Outcome>> read(
      Request request, Index index, List<String> ids, boolean sources, long nanos) {
    if (!index.filter().isEmpty()) {
      return FilteredReads.get(index, ids, request.clock()::nanos, nanos);
    }
    return sources
        ? index.documents().get(ids, nanos)
        : index.documents().getWithoutSources(ids, nanos);
  }

  private static long bytesOf(Wanted wanted, Outcome outcome) {
    return DOCUMENT_FRAME_BYTES
        + wanted.id.length()
        + (wanted.source.wanted() && outcome instanceof Outcome.Found(Change change)
            ? change.body().length
            : 0);
  }

  private static void writeMany(JsonGenerator json, List<Item> items, Iterator<Outcome> outcomes)
      throws IOException {
    json.writeArrayFieldStart("docs");
    for (Item item : items) {
      json.writeStartObject();
      switch (item) {
        case Wanted wanted -> writeFields(json, wanted, outcomes.next());
        case Unreadable(String name, String id, ApiException error) -> {
          json.writeStringField("_index", name);
          json.writeStringField("_id", id);
          error.writeFields(json);
        }
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeFields(JsonGenerator json, Wanted wanted, Outcome outcome)
      throws IOException {
    json.writeStringField("_index", wanted.index.name());
    json.writeStringField("_id", wanted.id);
    if (!(outcome instanceof Outcome.Found(Change change))) {
      WriteResult.errorOf(outcome).writeFields(json);
      return;
    }
    boolean live = change.action() == Action.PUT;
    if (live) {
      json.writeNumberField("_version", change.version().number());
      WriteResult.writeSeqNo(json, change.version().seqNo(), change.version().primaryTerm());
    }
    if (change.routing() != null) {
      json.writeStringField("_routing", change.routing());
    }
    json.writeBooleanField("found", live);
    if (live && wanted.source.wanted()) {
      Response.writeRawField(
          json, "_source", wanted.source.shownOf(change.body(), wanted.index.spec().mapping()));
    }
  }
}
