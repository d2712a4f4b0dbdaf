package quillstone.checker.load;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.checker.history.Event;
import quillstone.checker.history.RaceStep;
import quillstone.checker.history.RaceStep.Fields;
import quillstone.checker.history.RaceStep.Kind;
import quillstone.checker.load.Endpoint.Call;

/**
 * A few clients that write one new id in every way at once, each request through any coordinator.
 */
final class Race {
  private static final int CLIENTS = 4;
  private static final int STEPS_PER_BURST = 3;
  private static final int BURSTS = 2;

  /** Long enough for a node to restart, so that the second burst meets what an old view left. */
  private static final int LONGEST_PAUSE_MILLIS = 8000;

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** A document that some client was shown, and the options that make a write depend on it. */
  private record Seen(int writer, String condition) {}

  private final Clients clients;
  private final String collection;
  private final String id;
  private final Supplier<List<Endpoint>> coordinators;
  private final BooleanSupplier goesOn;
  private final AtomicInteger numbers = new AtomicInteger();
  private final AtomicLong time = new AtomicLong();
  private final Queue<RaceStep> steps = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Seen seen;

  Race(
      Clients clients,
      String collection,
      String id,
      Supplier<List<Endpoint>> coordinators,
      BooleanSupplier goesOn) {
    this.clients = clients;
    this.collection = collection;
    this.id = id;
    this.coordinators = coordinators;
    this.goesOn = goesOn;
  }

  Event.Raced run(SplittableRandom random) {
    for (int burst = 0; burst < BURSTS && goesOn.getAsBoolean(); burst++) {
      LockSupport.parkNanos(
          MILLISECONDS.toNanos(burst == 0 ? 0 : random.nextInt(LONGEST_PAUSE_MILLIS)));
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int client = 0; client < CLIENTS; client++) {
          SplittableRandom own = random.split();
          threads.execute(() -> takeSteps(own));
        }
      }
    }
    return new Event.Raced(id, List.copyOf(steps));
  }

  private void takeSteps(SplittableRandom random) {
    for (int i = 0; i < STEPS_PER_BURST && goesOn.getAsBoolean(); i++) {
      List<Endpoint> open = coordinators.get().stream().filter(Endpoint::hasRoom).toList();
      if (!open.isEmpty()) {
        Kind kind = random.nextInt(5) == 0 ? Kind.GET : KINDS.get(random.nextInt(KINDS.size()));
        take(kind, open.get(random.nextInt(open.size())));
      }
    }
  }

  private void take(Kind kind, Endpoint via) {
    int number = numbers.incrementAndGet();
    Seen base = requireNonNullElse(seen, new Seen(0, "?if_seq_no=0&if_primary_term=1"));
    long external = 1L + number / (2 * CLIENTS);
    long sentAt = time.incrementAndGet();
    Clients.Answered answer = clients.send(via, callOf(kind, number, base.condition, external));
    long answeredAt = time.incrementAndGet();
    JsonNode source = answer.body().at(kind == Kind.GET ? "/_source" : "/get/_source");
    Fields shown =
        source.isObject()
            ? new Fields(
                source.path("writer").asInt(),
                source.path("left").asInt(),
                source.path("right").asInt())
            : null;
    if (answer.body().has("_seq_no")) {
      seen =
          new Seen(
              shown == null ? number : shown.writer(),
              "?if_seq_no=%s&if_primary_term=%s"
                  .formatted(answer.body().get("_seq_no"), answer.body().get("_primary_term")));
    }
    steps.add(
        new RaceStep(
            number,
            kind,
            kind.isVersioned() ? external : base.writer,
            sentAt,
            answeredAt,
            answer.status(),
            shown));
  }

  private Call callOf(Kind kind, int number, String condition, long external) {
    String document = "/" + collection + "/_doc/" + id;
    String versioned = document + "?version=" + external + "&version_type=external";
    String update = "/" + collection + "/_update/" + id + "?_source=true&retry_on_conflict=5";
    String whole = "{\"writer\":%1$d,\"left\":%1$d,\"right\":%1$d}".formatted(number);
    return switch (kind) {
      case GET -> new Call("GET", document, "");
      case PUT -> new Call("PUT", document, whole);
      case DELETE -> new Call("DELETE", document, "");
      case CREATE -> new Call("PUT", "/" + collection + "/_create/" + id, whole);
      case PUT_IF_UNCHANGED -> new Call("PUT", document + condition, whole);
      case DELETE_IF_UNCHANGED -> new Call("DELETE", document + condition, "");
      case UPDATE_LEFT ->
          new Call("POST", update, "{\"doc\":{\"writer\":%1$d,\"left\":%1$d}}".formatted(number));
      case UPSERT_RIGHT ->
          new Call(
              "POST",
              update,
              "{\"doc\":{\"writer\":%1$d,\"right\":%1$d},\"doc_as_upsert\":true}"
                  .formatted(number));
      case NOOP -> new Call("POST", update, "{\"doc\":{}}");
      case PUT_EXTERNAL -> new Call("PUT", versioned, whole);
      case PUT_EXTERNAL_GTE -> new Call("PUT", versioned + "_gte", whole);
    };
  }
}
