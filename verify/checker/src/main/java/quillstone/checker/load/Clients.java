package quillstone.checker.load;

import static quillstone.checker.history.Event.PATIENCE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.checker.history.Event;
import quillstone.checker.history.Read;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Result;
import quillstone.checker.history.Search;
import quillstone.checker.history.Write;
import quillstone.checker.load.Endpoint.Call;

/** Sends each request once, and records it before and its answer after. Thread-safe. */
public final class Clients {
  /** All else would mean that a valid request was taken for a bad one. */
  private static final Set<Integer> EXPECTED = Set.of(200, 201, 404, 409, 410, 429, 500, 503);

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Requests requests;
  private final Answers answers;
  private final Consumer<Event> history;
  private final AtomicLong ids = new AtomicLong();

  private interface ItemReader<T> {
    T read(int index, int status, JsonNode item);
  }

  private record Items<T>(long micros, List<T> items) {}

  /** A status, and the body if there was one. */
  record Answered(int status, JsonNode body) {}

  public Clients(String collection, String tag, Consumer<Event> history) {
    requests = new Requests(collection, new Documents(tag));
    answers = new Answers(new Documents(tag));
    this.history = history;
  }

  List<Integer> write(Endpoint via, List<Write> writes) {
    long id = ids.incrementAndGet();
    history.accept(new Event.Writing(id, via.url(), writes));
    Items<Integer> got =
        exchange(id, via, requests.writes(writes), writes.size(), (_, s, _) -> s, s -> s);
    history.accept(new Event.Written(id, got.micros(), got.items()));
    return got.items();
  }

  /** Runs a race on an id of its own, and records it once it is over. */
  void race(long serial, Supplier<List<Endpoint>> coordinators, BooleanSupplier goesOn) {
    String id = requests.documents().tag() + "_race" + serial;
    history.accept(
        new Race(this, requests.collection(), id, coordinators, goesOn)
            .run(new SplittableRandom(serial)));
  }

  Dispatcher dispatcher(
      Supplier<List<Endpoint>> coordinators, BooleanSupplier mayWrite, BooleanSupplier goesOn) {
    return new Dispatcher(coordinators, mayWrite, goesOn, history);
  }

  /** Has one set of indices after another created, changed and deleted. */
  void changeIndices(Dispatcher dispatcher) {
    for (long serial = 0; dispatcher.goesOn(); serial++) {
      String name = requests.documents().tag() + "-" + serial;
      new IndexChanges(name, dispatcher).run(new SplittableRandom(serial));
    }
  }

  /** Has one index after another filled, and replaced by copies while it is in use. */
  void reindex(Dispatcher dispatcher, SplittableRandom random) {
    var signatures = new ReceiptSignatures();
    for (long serial = 0; dispatcher.goesOn(); serial++) {
      String name = requests.documents().tag() + "-copied" + serial;
      new Reindexing(name, dispatcher, signatures, random).run();
    }
  }

  /** Checks only the form of the answer, and leaves the record to the caller. */
  Answered send(Endpoint via, Call call) {
    return exchange(
            ids.incrementAndGet(),
            via,
            call,
            1,
            (_, status, body) -> new Answered(status, body),
            status -> new Answered(status, MissingNode.getInstance()))
        .items()
        .getFirst();
  }

  /** Sends a request that is wrong. The write in it is recorded like any other. */
  void blunder(Endpoint via, Mistake mistake, Write write) {
    long id = ids.incrementAndGet();
    history.accept(new Event.Writing(id, via.url(), List.of(write)));
    long startNanos = System.nanoTime();
    Endpoint.Reply reply = via.send(mistake.in(write, requests), PATIENCE);
    long micros = (System.nanoTime() - startNanos) / 1000;
    history.accept(new Event.Written(id, micros, List.of(reply.status())));
    history.accept(new Event.Mistaken(mistake.name(), reply.status(), micros, reason(reply)));
  }

  /** The error's reason, if the error has all the fields that it should. */
  private static String reason(Endpoint.Reply reply) {
    try {
      JsonNode body = JSON.readTree(reply.body());
      boolean whole =
          body.path("status").asInt() == reply.status() && body.at("/error/type").isTextual();
      return whole ? body.at("/error/reason").asText() : "";
    } catch (JsonProcessingException notJson) {
      return "";
    }
  }

  List<Read> get(Endpoint via, List<Integer> keys) {
    long id = ids.incrementAndGet();
    history.accept(new Event.Getting(id, via.url(), keys));
    ItemReader<Read> reader = (i, status, item) -> answers.read(keys.get(i), status, item);
    Items<Read> got = exchange(id, via, requests.gets(keys), keys.size(), reader, Read::nothing);
    history.accept(new Event.Got(id, got.micros(), got.items()));
    return got.items();
  }

  List<Result> search(Endpoint via, List<Search> searches) {
    return beginSearch(via.url(), searches).apply(via);
  }

  /** Records the request now, and sends it when the result is applied. */
  Function<Endpoint, List<Result>> beginSearch(String name, List<Search> searches) {
    long id = ids.incrementAndGet();
    history.accept(new Event.Searching(id, name, searches));
    return via -> finishSearch(id, via, searches);
  }

  private List<Result> finishSearch(long id, Endpoint via, List<Search> searches) {
    Items<Result> got =
        exchange(
            id,
            via,
            requests.searches(searches),
            searches.size(),
            (_, status, item) -> answers.result(status, item),
            status -> new Result(status, null));
    history.accept(new Event.Searched(id, got.micros(), got.items()));
    return got.items();
  }

  /** Reads the list of takedowns, up to the first page that fails. */
  Event.Listed listTakedowns(Endpoint via) {
    return beginListing(via.url()).apply(via);
  }

  Function<Endpoint, Event.Listed> beginListing(String name) {
    long id = ids.incrementAndGet();
    history.accept(new Event.Listing(id, name));
    return via -> finishListing(id, via);
  }

  private Event.Listed finishListing(long id, Endpoint via) {
    var receipts = new ArrayList<Receipt>();
    ItemReader<JsonNode> reader =
        (_, status, page) -> {
          if (status != 200) {
            return MissingNode.getInstance();
          }
          receipts.addAll(answers.receipts(page));
          return page.required("next");
        };
    long micros = 0;
    JsonNode next = TextNode.valueOf("");
    while (next.isTextual()) {
      Call call = requests.takedowns(next.asText());
      Items<JsonNode> got = exchange(id, via, call, 1, reader, _ -> MissingNode.getInstance());
      micros += got.micros();
      next = got.items().getFirst();
    }
    var listed = new Event.Listed(id, micros, receipts, next.isNull());
    history.accept(listed);
    return listed;
  }

  private <T> Items<T> exchange(
      long id, Endpoint via, Call call, int count, ItemReader<T> reader, IntFunction<T> failed) {
    long startNanos = System.nanoTime();
    Endpoint.Reply reply = via.send(call, PATIENCE);
    long micros = (System.nanoTime() - startNanos) / 1000;
    int status = reply.status();
    try {
      if (status > Event.NOT_SENT) {
        Answers.require(EXPECTED.contains(status), "a valid request got " + status);
        Answers.require(reply.noStore(), "a cache may keep an answer");
        Answers.require(status <= 404 || !reason(reply).isBlank(), "an error lacks its fields");
        JsonNode body = JSON.readTree(reply.body());
        if (count == 1) {
          return new Items<>(micros, List.of(reader.read(0, status, body)));
        } else if (status == 200) {
          return new Items<>(micros, readBatch(body, count, reader));
        }
        Answers.require(status > 410, "a whole batch got " + status);
      }
    } catch (JsonProcessingException | IllegalArgumentException | IndexOutOfBoundsException e) {
      history.accept(new Event.Garbled(id, e.toString(), reply.body()));
      status = Event.NO_REPLY;
    }
    return new Items<>(micros, Collections.nCopies(count, failed.apply(status)));
  }

  private static <T> List<T> readBatch(JsonNode body, int count, ItemReader<T> reader) {
    boolean bulk = body.has("items");
    JsonNode items = body.required(bulk ? "items" : body.has("docs") ? "docs" : "responses");
    Answers.require(items.size() == count, "a batch has " + items.size() + " items");
    return IntStream.range(0, count)
        .mapToObj(
            i -> {
              JsonNode item = bulk ? items.get(i).elements().next() : items.get(i);
              int status = item.path("status").asInt(item.has("error") ? 503 : 200);
              Answers.require(EXPECTED.contains(status), "a valid item got " + status);
              return reader.read(i, status, item);
            })
        .toList();
  }
}
