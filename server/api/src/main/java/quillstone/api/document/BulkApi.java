package quillstone.api.document;

import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.BulkParser.Invalid;
import quillstone.api.document.BulkParser.Item;
import quillstone.api.document.BulkParser.Sendable;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Requester;
import quillstone.model.document.WriteTerms;

/** {@code _bulk}. */
public final class BulkApi {
  private static final int BODY_BYTES = 100 << 20;
  private static final long ITEM_RESPONSE_BYTES = 200;

  private final Indices indices;
  private final UpdateRoom room;

  private record Row(String action, String index, @Nullable String id, WriteResult result) {}

  public BulkApi(Indices indices, UpdateRoom room) {
    this.room = room;
    this.indices = indices;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("POST PUT", "/_bulk /{index}/_bulk", Access.WRITE, this::bulk)
            .orWith(Access.TAKEDOWN)
            .taking(WriteOptions.PARAMETERS)
            .in(Lane.BULKS)
            .withBodyUpTo(BODY_BYTES));
  }

  private CompletableFuture<Response> bulk(Request request) {
    WriteOptions.checkUrl(request.parameters());
    return TimedAnalysis.then(
        request, () -> parse(request, indices.known()), items -> createAndRun(request, items));
  }

  private CompletableFuture<Response> createAndRun(Request request, List<Item> items) {
    if (items.stream()
        .anyMatch(item -> item instanceof Invalid bad && IndexNames.mayBeOutdated(bad.error()))) {
      Stream<String> wanted =
          items.stream()
              .flatMap(
                  item ->
                      item instanceof Invalid bad
                              && !List.of("delete", "takedown").contains(bad.action())
                          ? Stream.of(bad.index())
                          : Stream.empty())
              .distinct();
      return indices.afterTryingToCreate(
          wanted.filter(name -> !name.isEmpty()),
          request,
          refusals ->
              indices.withLatest(
                  names -> run(request, explained(parse(request, names), refusals))));
    }
    return run(request, items);
  }

  /** An item whose index could not be created is told why, and not that there is none. */
  private static List<Item> explained(List<Item> items, Map<String, ApiException> refusals) {
    return items.stream()
        .map(
            item ->
                item instanceof Invalid bad && IndexNames.mayBeOutdated(bad.error())
                    ? new Invalid(
                        bad.action(),
                        bad.index(),
                        bad.id(),
                        refusals.getOrDefault(bad.index(), bad.error()))
                    : item)
        .collect(toCollection(ArrayList::new)); // A BulkRun replaces some.
  }

  private static List<Item> parse(Request request, IndexNames names) {
    return TimedAnalysis.ofBulk(
        request,
        () -> new BulkParser(names).parse(request.body(), request.parameters(), request.caller()));
  }

  private CompletableFuture<Response> run(Request request, List<Item> items) {
    var writes = new ArrayList<Sendable>(items.size());
    for (Item item : items) {
      if (item instanceof Sendable sendable) {
        writes.add(sendable);
      }
    }
    CompletableFuture<List<WriteResult>> results = submit(request, items, writes);
    LongSupplier tookMillis = request.stopwatch();
    return results.thenApply(
        done ->
            Response.json(200, json -> write(json, rows(items, done.iterator()), tookMillis))
                .expecting(ITEM_RESPONSE_BYTES * items.size() + textBytes(done)));
  }

  private static long textBytes(List<WriteResult> results) {
    return results.stream()
        .mapToLong(
            result ->
                result instanceof WriteResult.Acknowledged done
                    ? done.written().receipt().length + done.source().length
                    : 0)
        .sum();
  }

  private CompletableFuture<List<WriteResult>> submit(
      Request request, List<Item> items, List<Sendable> writes) {
    if (writes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    // One that names no timeout waits for as long as the cluster is getting on with the load.
    boolean patient = request.parameters().text("timeout") == null;
    long nanos =
        patient
            ? Timeouts.patienceNanos(request, writes.size())
            : Timeouts.remainingNanos(request, writes.size());
    long askedNanos = request.clock().nanos();
    Requester requester =
        Timeouts.requesterOfMany(request, writes.stream().allMatch(Sendable::isTakedown));
    return request
        .sender()
        .keepWaiting()
        .thenCompose(
            _ -> {
              long leftNanos = patient ? nanos : nanos - (request.clock().nanos() - askedNanos);
              return new BulkRun(
                      indices,
                      room,
                      request.caller(),
                      request.clock()::nanos,
                      items,
                      new WriteTerms(leftNanos, patient, requester))
                  .run();
            });
  }

  private static List<Row> rows(List<Item> items, Iterator<WriteResult> results) {
    var rows = new ArrayList<Row>(items.size());
    for (Item item : items) {
      rows.add(
          switch (item) {
            case Sendable sent ->
                new Row(
                    sent.action(),
                    sent.index().name(),
                    sent.id(),
                    results.next().toldThrough(sent.index(), sent.id()));
            case Invalid bad ->
                new Row(bad.action(), bad.index(), bad.id(), new WriteResult.Failed(bad.error()));
          });
    }
    return rows;
  }

  private static void write(JsonGenerator json, List<Row> rows, LongSupplier tookMillis)
      throws IOException {
    Response.writeTook(json, tookMillis);
    json.writeBooleanField(
        "errors", rows.stream().anyMatch(row -> row.result instanceof WriteResult.Failed));
    json.writeArrayFieldStart("items");
    for (Row row : rows) {
      json.writeStartObject();
      json.writeObjectFieldStart(row.action);
      json.writeStringField("_index", row.index);
      json.writeStringField("_id", row.id);
      switch (row.result) {
        case WriteResult.Acknowledged done -> done.writeFields(json);
        case WriteResult.Failed failed -> {
          json.writeObjectFieldStart("error");
          failed.error().writeCause(json);
          json.writeEndObject();
        }
      }
      json.writeNumberField("status", row.result.status());
      json.writeEndObject();
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
