package quillstone.checker.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static quillstone.checker.history.LineageStep.Name.FIRST;
import static quillstone.checker.history.LineageStep.Name.MOVING;
import static quillstone.checker.history.LineageStep.Name.SECOND;
import static quillstone.checker.history.LineageStep.Name.SPANNING;
import static quillstone.checker.history.LineageStep.Name.STRANGER;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.checker.history.Event;
import quillstone.checker.history.LineageStep;
import quillstone.checker.history.LineageStep.Kind;
import quillstone.checker.history.LineageStep.Name;
import quillstone.checker.load.Endpoint.Call;

/**
 * An operator who creates three indices, moves an alias, and deletes indices and creates them
 * again. Meanwhile clients put, take down and read the same few ids under every name.
 */
public final class IndexChanges {
  /** Every name begins so. */
  public static final String PREFIX = "lineage-";

  private static final int CLIENTS = 3;
  private static final int CLIENT_PAUSE_MILLIS = 100;
  private static final int OPERATOR_PAUSE_MILLIS = 3000;

  /** Each change brings so many new ids into use, or soon all would be taken down. */
  private static final int IDS_PER_CHANGE = 4;

  private static final List<Name> ASKED = List.of(FIRST, SECOND, STRANGER, MOVING);
  private static final List<Kind> USES = List.of(Kind.PUT, Kind.PUT, Kind.GET, Kind.SEARCH);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String family;
  private final Supplier<List<Endpoint>> coordinators;
  private final BooleanSupplier mayWrite;
  private final BooleanSupplier goesOn;
  private final Consumer<Event> history;
  private final AtomicLong time = new AtomicLong();
  private final Queue<LineageStep> steps = new ConcurrentLinkedQueue<>();
  private final AtomicLong ids = new AtomicLong(IDS_PER_CHANGE);
  private volatile boolean over;

  IndexChanges(
      String name,
      Supplier<List<Endpoint>> coordinators,
      BooleanSupplier mayWrite,
      BooleanSupplier goesOn,
      Consumer<Event> history) {
    this.family = PREFIX + name;
    this.coordinators = coordinators;
    this.mayWrite = mayWrite;
    this.goesOn = goesOn;
    this.history = history;
  }

  /** Records all the steps once they are over. */
  void run(SplittableRandom random) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int client = 0; client < CLIENTS; client++) {
        SplittableRandom own = random.split();
        threads.execute(() -> use(own));
      }
      try {
        operate(random);
      } finally {
        over = true;
      }
    }
    history.accept(new Event.IndicesChanged(family, List.copyOf(steps)));
  }

  private void operate(SplittableRandom random) {
    create(FIRST, "\"%s\":{}".formatted(text(MOVING)), random);
    create(SECOND, "", random);
    create(STRANGER, "", random);
    changeAlias(MOVING, "remove", FIRST, random);
    renew(FIRST, random);
    renew(SECOND, random);
    changeAlias(SPANNING, "add", STRANGER, random);
    pause(OPERATOR_PAUSE_MILLIS, random);
    // One request, since the spanning alias may not leave one lineage for the other.
    long sentAt = time.incrementAndGet();
    for (Name index : List.of(SECOND, STRANGER)) {
      steps.add(new LineageStep(Kind.DELETE_INDEX, index, 0, sentAt, sentAt, Event.NO_REPLY));
    }
    change(Kind.DELETE_INDEX, FIRST, new Call("DELETE", "/" + family + "-*", ""), random);
  }

  private void renew(Name index, SplittableRandom random) {
    change(Kind.DELETE_INDEX, index, new Call("DELETE", "/" + text(index), ""), random);
    create(index, "", random);
  }

  private void create(Name index, String aliases, SplittableRandom random) {
    String body =
        "{\"settings\":{\"number_of_shards\":%d},\"aliases\":{%s}}"
            .formatted(1 + random.nextInt(3), aliases);
    change(Kind.CREATE_INDEX, index, new Call("PUT", "/" + text(index), body), random);
  }

  /** Gives the alias to the second index, along with one other action. */
  private void changeAlias(Name alias, String verb, Name index, SplittableRandom random) {
    String body =
        """
        {"actions": [{"%2$s": {"index": "%3$s", "alias": "%1$s"}},
          {"add": {"index": "%4$s", "alias": "%1$s"}}]}
        """
            .formatted(text(alias), verb, text(index), text(SECOND));
    change(Kind.CHANGE_ALIAS, alias, new Call("POST", "/_aliases", body), random);
  }

  /** Sends it until it is acknowledged, or is refused since an earlier try has taken effect. */
  private void change(Kind kind, Name name, Call call, SplittableRandom random) {
    boolean mayBeMade = false;
    while (goesOn.getAsBoolean()) {
      pause(OPERATOR_PAUSE_MILLIS, random);
      LineageStep step = take(kind, name, 0, call, random);
      boolean refused = step.status() == 400 || step.status() == 404;
      if (refused && !mayBeMade) {
        history.accept(new Event.Garbled(0, "a valid change was refused", step + " of " + family));
      }
      if (step.succeeded() || refused) {
        ids.addAndGet(IDS_PER_CHANGE);
        return;
      }
      mayBeMade |= step.mayHaveTakenEffect();
    }
  }

  private void use(SplittableRandom random) {
    while (!over) {
      pause(CLIENT_PAUSE_MILLIS, random);
      Kind kind = random.nextInt(16) == 0 ? Kind.TAKEDOWN : USES.get(random.nextInt(USES.size()));
      Name name = ASKED.get(random.nextInt(ASKED.size()));
      int id = 1 + random.nextInt(ids.intValue());
      String index = "/" + text(name);
      Call call =
          switch (kind) {
            case PUT -> new Call("PUT", index + "/_doc/" + id, "{}");
            case TAKEDOWN -> new Call("POST", index + "/_takedown/" + id, "");
            case GET -> new Call("GET", index + "/_doc/" + id, "");
            default ->
                new Call(
                    "POST",
                    index + "/_search",
                    "{\"query\":{\"ids\":{\"values\":[\"%d\"]}}}".formatted(id));
          };
      var _ = take(kind, name, id, call, random);
    }
  }

  private LineageStep take(Kind kind, Name name, int id, Call call, SplittableRandom random) {
    List<Endpoint> open = coordinators.get().stream().filter(Endpoint::hasRoom).toList();
    long sentAt = time.incrementAndGet();
    int status =
        open.isEmpty() || !mayWrite.getAsBoolean()
            ? Event.NOT_SENT
            : statusOf(kind, open.get(random.nextInt(open.size())).send(call, Event.PATIENCE));
    var step = new LineageStep(kind, name, id, sentAt, time.incrementAndGet(), status);
    if (status != Event.NOT_SENT) {
      steps.add(step);
    }
    return step;
  }

  private int statusOf(Kind kind, Endpoint.Reply reply) {
    if (reply.status() != 200) {
      return reply.status();
    }
    try {
      JsonNode body = JSON.readTree(reply.body());
      if (kind == Kind.SEARCH && body.at("/hits/hits").isEmpty()) {
        return body.at("/coverage/partial").asBoolean(true) ? 500 : 404;
      }
      boolean acknowledged =
          body.path("acknowledged").asBoolean(true)
              && body.path("shards_acknowledged").asBoolean(true);
      return acknowledged ? 200 : 500;
    } catch (JsonProcessingException notJson) {
      history.accept(new Event.Garbled(0, notJson.toString(), reply.body()));
      return Event.NO_REPLY;
    }
  }

  private String text(Name name) {
    return family + "-" + name.name().toLowerCase(Locale.ROOT);
  }

  private static void pause(int longestMillis, SplittableRandom random) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(random.nextInt(longestMillis)));
  }
}
