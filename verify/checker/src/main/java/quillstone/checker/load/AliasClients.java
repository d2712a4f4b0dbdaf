package quillstone.checker.load;

import static quillstone.checker.load.Dispatcher.pause;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import quillstone.checker.history.AliasStep;
import quillstone.checker.history.AliasStep.Kind;
import quillstone.checker.history.Event;
import quillstone.checker.history.Promise;
import quillstone.checker.load.Clients.Answered;
import quillstone.checker.load.Endpoint.Call;

/** Writes, reads and exports documents through an alias and a filtered one. Thread-safe. */
final class AliasClients {
  static final int DOCUMENTS = 128;

  /** Only every so many ids are ever taken down, or soon all would be. */
  private static final int IDS_PER_TAKEDOWN = 4;

  private static final int PAGE_PAUSE_MILLIS = 100;
  private static final List<Kind> USES =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Kind.OPERATE, Kind.EXPORT)));

  private final String alias;
  private final String filteredAlias;
  private final Dispatcher dispatcher;
  private final ReceiptSignatures signatures;
  private final AtomicLong time = new AtomicLong();
  private final AtomicInteger editions = new AtomicInteger();
  private final Queue<AliasStep> steps = new ConcurrentLinkedQueue<>();
  private volatile int lastWritten = 1;

  AliasClients(
      String alias, String filteredAlias, Dispatcher dispatcher, ReceiptSignatures signatures) {
    this.alias = alias;
    this.filteredAlias = filteredAlias;
    this.dispatcher = dispatcher;
    this.signatures = signatures;
  }

  List<AliasStep> steps() {
    return List.copyOf(steps);
  }

  /** Records an operator's call among the clients', and returns its status. */
  int operate(Call call, SplittableRandom random) {
    return take(Kind.OPERATE, 0, 0, call, random);
  }

  void takeAnyStep(SplittableRandom random) {
    Kind kind = USES.get(random.nextInt(USES.size()));
    int id = random.nextBoolean() ? lastWritten : 1 + random.nextInt(DOCUMENTS);
    if (kind.takesDown() && (id % IDS_PER_TAKEDOWN != 0 || random.nextBoolean())) {
      kind = Kind.PUT;
    }
    take(kind, id, random);
    if (kind.writes()) {
      lastWritten = id;
    }
  }

  void take(Kind kind, int id, SplittableRandom random) {
    int edition = kind.puts() ? editions.incrementAndGet() : 0;
    var _ = take(kind, id, edition, callOf(kind, id, edition), random);
  }

  private int take(Kind kind, int id, int edition, Call call, SplittableRandom random) {
    long sentAt = time.incrementAndGet();
    Answered answer = dispatcher.send(call, random);
    long answeredAt = time.incrementAndGet();
    JsonNode body = answer.body();
    int status = statusOf(kind, answer);
    if (kind != Kind.OPERATE && (status == 400 || (status == 404 && body.has("error")))) {
      dispatcher.history().accept(new Event.Garbled(0, call + " was refused", body.toString()));
    } else if (status != Event.NOT_SENT) {
      JsonNode found = body.has("hits") ? body.at("/hits/hits/0") : body;
      int named = kind.puts() ? edition : found.at("/_source/edition").asInt();
      String note =
          (kind == Kind.OPERATE ? call.toString() : found.path("_index").asText())
              + body.at("/error/reason").asText();
      steps.add(new AliasStep(kind, id, named, sentAt, answeredAt, status, note));
    }
    if (kind == Kind.RECEIPT && status == 200 && !signatures.isSigned(body)) {
      dispatcher.history().accept(new Event.Breach(Promise.SIGNED_RECEIPTS, body.toString()));
    }
    return status;
  }

  /** A hit is a read by its page. Any other id is one that the whole walk found absent. */
  void export(SplittableRandom random) {
    var seen = new BitSet();
    long beganAt = time.incrementAndGet();
    String query = "{\"size\":16,\"sort\":\"_doc\"}";
    var call = new Call("POST", "/" + alias + "/_search?scroll=1m", query);
    JsonNode hits;
    do {
      pause(PAGE_PAUSE_MILLIS, random);
      long sentAt = time.incrementAndGet();
      Answered page = dispatcher.send(call, random);
      if (page.status() != 200) {
        return;
      }
      hits = page.body().at("/hits/hits");
      for (JsonNode hit : hits) {
        int id = hit.path("_id").asInt();
        if (seen.get(id)) {
          dispatcher.history().accept(new Event.Breach(Promise.EXPORTS, "twice: " + hit));
        }
        seen.set(id);
        exported(id, hit.at("/_source/edition").asInt(), sentAt, hit.path("_index").asText());
      }
      String next = "{\"scroll_id\":%s}".formatted(page.body().path("_scroll_id"));
      call = new Call("POST", "/_search/scroll", next);
    } while (!hits.isEmpty());
    for (int id = seen.nextClearBit(1); id <= DOCUMENTS; id = seen.nextClearBit(id + 1)) {
      exported(id, 0, beganAt, "");
    }
  }

  private void exported(int id, int edition, long sentAt, String index) {
    long now = time.incrementAndGet();
    steps.add(new AliasStep(Kind.EXPORT, id, edition, sentAt, now, edition > 0 ? 200 : 404, index));
  }

  private Call callOf(Kind kind, int id, int edition) {
    String index = "/" + (kind.isFiltered() ? filteredAlias : alias);
    String source =
        "{\"edition\":%d,\"embargoed\":%b}".formatted(edition, AliasStep.isEmbargoed(edition));
    String query = "{\"query\":{\"ids\":{\"values\":[\"%d\"]}}}".formatted(id);
    return switch (kind) {
      case PUT -> new Call("PUT", index + "/_doc/" + id, source);
      case UPSERT ->
          new Call(
              "POST", index + "/_update/" + id, "{\"doc_as_upsert\":true,\"doc\":" + source + "}");
      case DELETE -> new Call("DELETE", index + "/_doc/" + id, "");
      case DELETE_BY_QUERY -> new Call("POST", index + "/_delete_by_query", query);
      case TAKEDOWN -> new Call("POST", index + "/_takedown/" + id, "");
      case TAKEDOWN_BY_QUERY -> new Call("POST", index + "/_takedown_by_query", query);
      case UPDATE_BY_QUERY -> new Call("POST", index + "/_update_by_query", query);
      case GET, FILTERED_GET -> new Call("GET", index + "/_doc/" + id, "");
      case SEARCH, FILTERED_SEARCH -> new Call("POST", index + "/_search", query);
      case RECEIPT -> new Call("GET", index + "/_takedown/" + id, "");
      case OPERATE, EXPORT -> throw new IllegalArgumentException(kind + " is not about one id");
    };
  }

  private static int statusOf(Kind kind, Answered answer) {
    JsonNode body = answer.body();
    int status = answer.status();
    if (kind == Kind.DELETE_BY_QUERY || kind == Kind.TAKEDOWN_BY_QUERY) {
      // A job that fails or counts nothing may have had a write time out.
      boolean done = body.path("deleted").asInt() + body.path("taken_down").asInt() > 0;
      return done ? 200 : status <= Event.NOT_SENT || status == 400 ? status : 500;
    } else if (status != 200) {
      return status;
    } else if (body.has("hits") && body.at("/hits/hits").isEmpty()) {
      return body.at("/coverage/partial").asBoolean(true) ? 500 : 404;
    }
    return Dispatcher.isAcknowledged(body) && body.path("failures").isEmpty() ? 200 : 500;
  }
}
