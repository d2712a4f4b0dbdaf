package quillstone.checker.load;

import static quillstone.checker.load.Dispatcher.pause;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import quillstone.checker.history.AliasStep.Kind;
import quillstone.checker.history.Event;
import quillstone.checker.load.Endpoint.Call;

/**
 * An operator who keeps replacing an index by a copy, as the manual says to, while {@link
 * AliasClients} go on using it.
 */
final class Reindexing {
  private static final int COPIES = 4;
  private static final int CLIENTS = 4;
  private static final int CLIENT_PAUSE_MILLIS = 60;
  private static final int OPERATOR_PAUSE_MILLIS = 1500;
  private static final Set<Integer> FINAL_STATUSES = Set.of(200, 400, 404);

  private final String family;
  private final Dispatcher dispatcher;
  private final AliasClients clients;
  private final SplittableRandom random;
  private volatile boolean over;

  /** Whether a call has got no reply, and so may still take effect at any time. */
  private boolean inDoubt;

  Reindexing(
      String name, Dispatcher dispatcher, ReceiptSignatures signatures, SplittableRandom random) {
    this.family = IndexChanges.PREFIX + name;
    this.dispatcher = dispatcher;
    this.random = random;
    clients = new AliasClients(family + "-all", family + "-open", dispatcher, signatures);
  }

  /** Records all the steps once they are over. */
  void run() {
    create(0);
    insist(new Call("POST", "/_aliases", "{\"actions\":[%s]}".formatted(addAliases(0))));
    forEachDocument(Kind.PUT);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int client = 0; client < CLIENTS; client++) {
        repeat(threads, clients::takeAnyStep);
      }
      repeat(threads, clients::export);
      try {
        int serving = 0;
        for (int copy = 1; copy <= COPIES; copy++) {
          serving = replace(serving, copy);
        }
      } finally {
        over = true;
      }
    }
    forEachDocument(Kind.GET);
    insist(new Call("DELETE", "/" + family + "-v*", ""));
    dispatcher.history().accept(new Event.Reindexed(family, clients.steps()));
  }

  /** Returns the index that is left, which is the old one if the operator has thought again. */
  private int replace(int old, int copy) {
    create(copy);
    String body =
        "{\"source\":{\"index\":\"%s\",\"size\":16},\"dest\":{\"index\":\"%s\"}}"
            .formatted(index(old), index(copy));
    do {
      insist(new Call("POST", "/_reindex", body));
    } while (swap(old, copy) == 400);
    boolean back = !inDoubt && random.nextInt(3) == 0 && swap(copy, old) != 400;
    insist(new Call("DELETE", "/" + index(back ? copy : old), ""));
    return back ? old : copy;
  }

  private void create(int number) {
    String body =
        """
        {"settings": {"number_of_shards": %d},
         "mappings": {"properties": {"edition": {"type": "long"}, "embargoed": {"type": "boolean"}}}}
        """
            .formatted(1 + random.nextInt(4));
    insist(new Call("PUT", "/" + index(number), body));
  }

  private int swap(int from, int to) {
    String body =
        """
        {"actions": [{"remove": {"index": "%1$s", "aliases": ["%2$s-all", "%2$s-open"]}}, %3$s]}\
        """
            .formatted(index(from), family, addAliases(to));
    return insist(new Call("POST", "/_aliases", body));
  }

  private String addAliases(int number) {
    return """
    {"add": {"index": "%1$s", "alias": "%2$s-all"}}, \
    {"add": {"index": "%1$s", "alias": "%2$s-open", "filter": {"term": {"embargoed": false}}}}\
    """
        .formatted(index(number), family);
  }

  /** Sends it until it is acknowledged, or is refused, as when an earlier try has taken effect. */
  private int insist(Call call) {
    int status = Event.NOT_SENT;
    while (dispatcher.goesOn() && !FINAL_STATUSES.contains(status)) {
      pause(OPERATOR_PAUSE_MILLIS, random);
      status = clients.operate(call, random);
      inDoubt |= status == Event.NO_REPLY;
    }
    return status;
  }

  private void forEachDocument(Kind kind) {
    for (int id = 1; id <= AliasClients.DOCUMENTS && dispatcher.goesOn(); id++) {
      clients.take(kind, id, random);
    }
  }

  private void repeat(Executor threads, Consumer<SplittableRandom> work) {
    SplittableRandom own = random.split();
    threads.execute(
        () -> {
          while (!over && dispatcher.goesOn()) {
            pause(CLIENT_PAUSE_MILLIS, own);
            work.accept(own);
          }
        });
  }

  private String index(int number) {
    return family + "-v" + number;
  }
}
