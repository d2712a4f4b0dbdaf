package quillstone.checker.load;

import static quillstone.checker.history.LineageStep.Name.FIRST;
import static quillstone.checker.history.LineageStep.Name.MOVING;
import static quillstone.checker.history.LineageStep.Name.SECOND;
import static quillstone.checker.history.LineageStep.Name.SPANNING;
import static quillstone.checker.history.LineageStep.Name.STRANGER;
import static quillstone.checker.load.Dispatcher.pause;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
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

  private final String family;
  private final Dispatcher dispatcher;
  private final AtomicLong time = new AtomicLong();
  private final Queue<LineageStep> steps = new ConcurrentLinkedQueue<>();
  private final AtomicLong ids = new AtomicLong(IDS_PER_CHANGE);
  private volatile boolean over;
  private boolean joined;

  private record Taken(LineageStep step, String reason) {}

  IndexChanges(String name, Dispatcher dispatcher) {
    this.family = PREFIX + name;
    this.dispatcher = dispatcher;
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
    dispatcher.history().accept(new Event.IndicesChanged(family, List.copyOf(steps)));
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
    while (dispatcher.goesOn()) {
      pause(OPERATOR_PAUSE_MILLIS, random);
      Taken taken = take(kind, name, 0, call, random);
      LineageStep step = taken.step;
      if (name == MOVING
          && !joined
          && step.status() == 400
          && taken.reason.contains("would join two lineages")) {
        // As the manual advises, if one index has taken down an id that the other serves.
        joined = true;
        String path = "/%s,%s/_lineage".formatted(text(FIRST), text(SECOND));
        change(Kind.JOIN, MOVING, new Call("POST", path, ""), random);
        continue;
      }
      boolean refused = step.status() == 400 || step.status() == 404;
      if (refused && !mayBeMade) {
        dispatcher
            .history()
            .accept(new Event.Garbled(0, "a valid change was refused", taken + " of " + family));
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

  private Taken take(Kind kind, Name name, int id, Call call, SplittableRandom random) {
    long sentAt = time.incrementAndGet();
    Clients.Answered answer = dispatcher.send(call, random);
    int status = statusOf(kind, answer);
    var step = new LineageStep(kind, name, id, sentAt, time.incrementAndGet(), status);
    if (status != Event.NOT_SENT) {
      steps.add(step);
    }
    return new Taken(step, answer.body().at("/error/reason").asText());
  }

  private static int statusOf(Kind kind, Clients.Answered answer) {
    JsonNode body = answer.body();
    if (answer.status() != 200) {
      return answer.status();
    } else if (kind == Kind.SEARCH && body.at("/hits/hits").isEmpty()) {
      return body.at("/coverage/partial").asBoolean(true) ? 500 : 404;
    }
    return Dispatcher.isAcknowledged(body) ? 200 : 500;
  }

  private String text(Name name) {
    return family + "-" + name.name().toLowerCase(Locale.ROOT);
  }
}
