package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;

/** Finds out what a cluster has under some ids. */
record IdLookup(Client client) {
  /** Each id that is absent takes a request of its own, so a batch is kept small. */
  static final int BATCH = 100;

  private static final Finding LIVE = new Finding(State.LIVE);

  enum State {
    LIVE,
    TAKEN_DOWN,
    /** Taken down, but not yet at a standby. */
    ON_SITE,
    ABSENT,
    /** The cluster could not tell just now. */
    UNKNOWN,
    /** No document has the id, and its receipt cannot be read. */
    REFUSED
  }

  record Finding(State state, String refusal) {
    Finding(State state) {
      this(state, "");
    }
  }

  /** The state of each of at most {@link #BATCH} ids. One receipt's failure is only that id's. */
  List<Finding> find(List<String> ids) throws IOException {
    Set<String> hits = search(ids);
    List<String> rest = ids.stream().filter(id -> !hits.contains(id)).toList();
    var others = (rest.isEmpty() ? List.<Finding>of() : read(rest)).iterator();
    return ids.stream().map(id -> hits.contains(id) ? LIVE : others.next()).toList();
  }

  /**
   * A hit shows that a document has the id, and no source travels for it. A read by id must first
   * copy the document if a replica lacks it. But only a read shows that there is none.
   */
  private Set<String> search(List<String> ids) {
    var body =
        JsonNodeFactory.instance
            .objectNode()
            .put("size", ids.size())
            .put("_source", false)
            .put("track_total_hits", false);
    ids.forEach(body.putObject("query").putObject("ids").putArray("values")::add);
    String target =
        client.collectionPath() + "/_search?timeout=2s&allow_partial_search_results=true";
    try {
      JsonNode answer =
          client.send(Request.read(target, body.toString().getBytes(UTF_8))).join().json();
      return answer
          .at("/hits/hits")
          .valueStream()
          .map(hit -> hit.path("_id").asText())
          .collect(toSet());
    } catch (CompletionException | UncheckedIOException _) {
      return Set.of(); // No takedown waits for searches to work.
    }
  }

  private List<Finding> read(List<String> ids) throws IOException {
    var body = JsonNodeFactory.instance.objectNode();
    ids.forEach(body.putArray("ids")::add);
    String target = client.collectionPath() + "/_mget?_source=false";
    Response response = client.send(Request.read(target, body.toString().getBytes(UTF_8))).join();
    if (Patience.isPassing(response.status())) {
      return Collections.nCopies(ids.size(), new Finding(State.UNKNOWN));
    }
    // A closed index and an alias of several refuse reads, but neither takedowns nor receipts.
    boolean unread = response.status() == 400;
    JsonNode docs = (unread ? response.json() : Connection.expectOk(response)).path("docs");
    Finding otherwise =
        unread
            ? new Finding(State.REFUSED, Connection.reason(400, response.json()))
            : new Finding(State.ABSENT);
    var receipts = new HashMap<Integer, CompletableFuture<Response>>();
    for (int i = 0; i < ids.size(); i++) {
      if (unread || isAbsent(docs.path(i))) {
        receipts.put(i, receipt(ids.get(i)));
      }
    }
    var findings = new ArrayList<Finding>();
    for (int i = 0; i < ids.size(); i++) {
      CompletableFuture<Response> answer = receipts.get(i);
      if (answer != null) {
        findings.add(byReceipt(ids.get(i), answer, otherwise));
      } else {
        boolean live = docs.path(i).path("found").asBoolean();
        findings.add(new Finding(live ? State.LIVE : State.UNKNOWN));
      }
    }
    return findings;
  }

  /** A proxy may decode and tidy a path, but leaves a query alone. */
  private CompletableFuture<Response> receipt(String id) {
    return client.send(
        Request.read(client.collectionPath() + "/_takedown?id=" + Request.escape(id)));
  }

  private static boolean isAbsent(JsonNode answer) {
    return !answer.path("found").asBoolean(true);
  }

  private static Finding byReceipt(
      String id, CompletableFuture<Response> answer, Finding otherwise) {
    try {
      State state = stateOf(id, answer.join());
      return state == null ? otherwise : new Finding(state);
    } catch (CompletionException _) {
      return new Finding(State.UNKNOWN);
    } catch (IOException | UncheckedIOException refusal) {
      return new Finding(State.REFUSED, String.valueOf(refusal.getMessage()));
    }
  }

  /** Null if there is no receipt, and the node is too old to say whether there is a document. */
  private static @Nullable State stateOf(String id, Response response) throws IOException {
    if (Patience.isPassing(response.status())) {
      return State.UNKNOWN;
    }
    if (isAbsent(response.json())) {
      JsonNode live = response.json().get("live");
      if (live == null) {
        return null;
      }
      return live.isNull() ? State.UNKNOWN : live.asBoolean() ? State.LIVE : State.ABSENT;
    }
    boolean same = Connection.expectOk(response).path("_id").asText().equals(id);
    if (!same) {
      return State.ABSENT;
    }
    return response.json().path("offsite").asBoolean(true) ? State.TAKEN_DOWN : State.ON_SITE;
  }
}
