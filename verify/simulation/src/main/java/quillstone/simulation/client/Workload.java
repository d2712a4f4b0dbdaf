package quillstone.simulation.client;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.simulation.Dice;
import quillstone.simulation.cluster.Scale;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.oracle.Filing;
import quillstone.simulation.oracle.Promise;
import quillstone.testkit.world.Delay;

/** Random requests about a few ids, so that they collide. Each seed has its own mix. */
public final class Workload {
  private static final long FULL_TIMEOUT_NANOS = 2 * SECONDS;
  private static final Delay CHALLENGE_DELAY = Delay.anyScale(10 * MICROS, 100 * MILLIS);
  private static final Delay THINKING_TIME = Delay.anyScale(10 * MICROS, 800 * MILLIS);

  /** So much text that a coordinator fetches it in a round of its own. */
  private static final Fetch COSTLY_TEXT =
      new Fetch(
          true,
          List.of(),
          List.of(),
          Collections.nCopies(8, new Fetch.Highlight("body", 100, 1, "<", ">", false)));

  /** A twentieth of these is enough to guess a floor from. */
  private static final int WIDE_IDS = 200;

  /** The best documents of a wide cluster crowd into one shard in so many, to spoil guesses. */
  private static final int RICH_ONE_IN = 10;

  private final SimCluster cluster;
  private final Scale scale;
  private final Dice dice;
  private final List<String> ids;
  private final int externalPercent;
  private final int takedownPercent;
  private final int routedFrom;
  private final Delay timeout;
  private final Predicate<NodeId> mustServe;
  private int serial;

  public Workload(SimCluster cluster, Dice dice, Scale scale, Predicate<NodeId> mustServe) {
    this.scale = scale;
    this.mustServe = mustServe;
    this.cluster = cluster;
    this.dice = dice;
    int count =
        switch (scale) {
          case WIDE -> WIDE_IDS;
          case SMALL, RESTORE, BEAT, UPGRADE -> dice.oneOf(1, 2, 4, 8, 12);
          case ERASURE, COLLECTIONS -> dice.oneOf(4, 8, 12);
          case OVERRIDE -> dice.oneOf(2, 4, 12);
          case CONDITIONS -> dice.oneOf(1, 1, 2, 4);
        };
    ids = IntStream.range(0, count).mapToObj(i -> "doc" + i).toList();
    externalPercent = scale == Scale.OVERRIDE ? dice.oneOf(30, 60, 90) : dice.oneOf(0, 0, 20, 60);
    takedownPercent =
        scale == Scale.OVERRIDE || scale == Scale.CONDITIONS
            ? dice.oneOf(0, 1)
            : (scale == Scale.ERASURE ? 2 : dice.oneOf(0, 1, 2)) * Math.min(count, 12);
    timeout = dice.oneOf(Delay.fixed(FULL_TIMEOUT_NANOS), Delay.anyScale(2 * MILLIS, 500 * MILLIS));
    boolean routed =
        (scale == Scale.SMALL || scale == Scale.CONDITIONS || scale == Scale.OVERRIDE)
            && !cluster.shape().isUpgrading()
            && dice.oneIn(3);
    routedFrom = routed ? dice.oneOf(0, dice.below(40)) : Integer.MAX_VALUE;
  }

  public List<String> ids() {
    return ids;
  }

  /** One at a time, since some seeds have queues too small for more. */
  public void putEveryId() {
    Client client = dice.among(Client.all(cluster));
    for (String id : ids) {
      cluster.world().await(client.write(List.of(put(id, 0)), FULL_TIMEOUT_NANOS));
    }
  }

  /** Reads every id, writes one and searches. Gives whether all three were served. */
  public CompletableFuture<Boolean> useEverything(Client client) {
    var got = client.get(ids, FULL_TIMEOUT_NANOS).thenApply(Workload::served);
    var put = client.write(List.of(put(dice.among(ids), 0)), FULL_TIMEOUT_NANOS);
    return got.thenCombine(put.thenApply(Workload::served), Boolean::logicalAnd)
        .thenCombine(
            client.search(search(), false, Client.SEARCH_NANOS).thenApply(Workload::complete),
            Boolean::logicalAnd);
  }

  /** Sends one request to any coordinator. Half of the answered writes are checked at once. */
  public void sendOne() {
    List<Client> clients = Client.all(cluster);
    if (clients.isEmpty()) {
      return;
    }
    Client client = dice.among(clients);
    if (scale == Scale.CONDITIONS && dice.oneIn(2)) {
      update(client, dice.among(ids));
      return;
    }
    if (dice.oneIn(3)) {
      read(client);
      return;
    }
    var writes = Stream.generate(this::write).limit(dice.oneOf(1, 1, 1, 1, 2, 4)).toList();
    var answered = send(client, writes);
    if (dice.oneIn(2)) {
      var _ = answered.thenRun(() -> cluster.world().after(0, this::readAnywhere));
    }
  }

  private CompletableFuture<List<Outcome>> send(Client client, List<Write> writes) {
    var answered = client.write(writes, timeoutNanos(client));
    demand(client, answered, Workload::served);
    return answered;
  }

  /** Reads the id, and then has up to three clients race to replace what was read. */
  private void update(Client reader, String id) {
    var got = reader.get(List.of(id), timeoutNanos(reader));
    demand(reader, got, Workload::served);
    var _ =
        got.thenAccept(
            outcomes -> {
              if (outcomes.getFirst() instanceof Outcome.Found(Change read)) {
                for (int rivals = dice.below(4); rivals > 0; rivals--) {
                  cluster.world().after(dice.nanos(THINKING_TIME), () -> replace(read));
                }
              }
            });
  }

  private void replace(Change found) {
    Head read = found.head();
    List<Client> clients = Client.all(cluster);
    if (clients.isEmpty()) {
      return;
    }
    if (!read.version().takenDown() && dice.oneIn(4)) {
      Write noop = read.live() && !dice.oneIn(4) ? Write.keeping(found) : Write.checking(read);
      var _ = send(dice.among(clients), List.of(noop));
      return;
    }
    String id = read.key().id();
    Write write =
        read.live() && dice.oneIn(4) ? new Write(Action.DELETE, id, 0, new byte[0]) : put(id, 0);
    Condition condition =
        read.live() ? Condition.Unchanged.since(read.version()) : new Condition.Absent();
    Write named = read.live() ? write.withRoutingOf(found) : write;
    var _ = send(dice.among(clients), List.of(named.onCondition(condition)));
  }

  /** A put that no other write can be mistaken for. */
  public Write put(String id, long external) {
    return new Write(Action.PUT, id, external, Filing.source(++serial, occurrencesIn(id)))
        .withRouting(routing());
  }

  /** The first is drawn at any time, so that the collection becomes routed among other writes. */
  private @Nullable String routing() {
    return serial < routedFrom || dice.oneIn(5) ? null : dice.oneOf("a", "a", "b");
  }

  private int occurrencesIn(String id) {
    if (scale != Scale.WIDE) {
      return dice.below(Filing.WORDS + 1);
    }
    int shards = cluster.shape().shards();
    boolean rich = Key.of(id, shards).shard() < shards / RICH_ONE_IN;
    return rich && !dice.oneIn(4) ? Filing.WORDS : dice.below(Filing.WORDS);
  }

  private Search search() {
    return new Search(
        dice.oneOf(Filing.WORD, new Query.MatchAll()),
        dice.oneOf(1, 2, 20, 20),
        List.of(),
        null,
        dice.oneOf(0L, Long.MAX_VALUE),
        List.of(),
        dice.oneOf(Fetch.SOURCE, Fetch.SOURCE, COSTLY_TEXT));
  }

  private void readAnywhere() {
    List<Client> clients = Client.all(cluster);
    if (!clients.isEmpty()) {
      read(dice.among(clients));
    }
  }

  private void read(Client client) {
    // Wide seeds are there for their searches.
    switch (scale == Scale.WIDE && !dice.oneIn(4) ? 1 : dice.below(5)) {
      case 0 ->
          demand(
              client, client.get(List.of(dice.among(ids)), timeoutNanos(client)), Workload::served);
      case 1 -> {
        long nanos = Math.min(Client.SEARCH_NANOS, timeoutNanos(client));
        demand(client, client.search(search(), dice.oneIn(4), nanos), Workload::complete);
      }
      default -> client.challenge(dice.oneIn(2), dice.nanos(CHALLENGE_DELAY));
    }
  }

  private long timeoutNanos(Client client) {
    return mustServe.test(client.node().id()) ? FULL_TIMEOUT_NANOS : dice.nanos(timeout);
  }

  private <T> void demand(Client client, CompletableFuture<T> answer, Predicate<T> served) {
    NodeId node = client.node().id();
    if (mustServe.test(node)) {
      client
          .node()
          .boot()
          .loop()
          .when(
              answer,
              value -> {
                if (!served.test(value)) {
                  throw Promise.SERVICE_WITH_ONE_NODE_DOWN.broken(node + " answered " + value);
                }
              },
              _ -> {});
    }
  }

  /** Overload counts as service, since some seeds have queues too small for a burst. */
  private static boolean served(List<Outcome> outcomes) {
    return outcomes.stream()
        .noneMatch(
            outcome ->
                outcome instanceof Outcome.Unknown
                    || (outcome instanceof Outcome.Refused(Outcome.Reason reason, _)
                        && (reason == Outcome.Reason.NO_MAJORITY
                            || reason == Outcome.Reason.DISK_FULL)));
  }

  private static boolean complete(Answer answer) {
    return answer instanceof Answer.Found found && !found.coverage().partial();
  }

  private Write write() {
    String id = dice.among(ids);
    if (dice.below(100) < takedownPercent) {
      return Filing.takedown(id, ++serial);
    }
    // External versions drift upwards, so that some conflict and some do not.
    long external = dice.below(100) < externalPercent ? 1 + serial / 3 + dice.below(4) : 0;
    if (scale == Scale.OVERRIDE && external != 0 && dice.oneIn(3)) {
      external = 1L + dice.below((int) external); // A feed replays an old version.
    }
    Write write =
        dice.oneIn(4)
            ? new Write(Action.DELETE, id, external, new byte[0]).withRouting(routing())
            : put(id, external);
    if (scale == Scale.CONDITIONS && write.action() == Action.PUT && dice.oneIn(3)) {
      return write.onCondition(external == 0 ? new Condition.Absent() : new Condition.NotNewer());
    }
    return write;
  }
}
