package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Reply.Bodies;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Intent;
import quillstone.replication.message.Scope;

/**
 * Makes versions that were read as safe as acknowledged writes, before an answer rests on them. A
 * takedown that reached one replica must not cause a 410 and then be lost.
 */
final class ReadRepair {
  /** How long the first holder gets to send a body. Each later version round allows more. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(200);

  private static final byte[] UNREAD_SOURCE = {'{', '}'};

  /** An operation's wait for a body, which outlasts its version rounds. */
  static final class AwaitedBody {
    /** The holders that have yet to reply. Asking one again would only fill its link. */
    private final List<NodeId> asked = new ArrayList<>();

    /** What the latest version round found, or null unless the operation waits for just that. */
    private @Nullable Item item;
  }

  /** What is to become of a version that was read. */
  enum Goal {
    /** It can no longer be lost. */
    SETTLE,
    /** Nor can a {@linkplain Proposer rival} replace it. */
    DECIDE,
    /** Nothing: only its body is wanted. */
    FETCH
  }

  /**
   * A version that was read.
   *
   * @param then takes that version or a later one, with its body if the operation will show it
   */
  record Item(Operation operation, Reading reading, Goal goal, Consumer<Change> then) {
    Head read() {
      return reading.head();
    }

    boolean needsStoring(Version version) {
      boolean settled =
          version.equals(Version.NONE) || (reading.settled() && version.equals(reading.version()));
      return goal != Goal.FETCH && (!settled || needsConfirming(version));
    }

    boolean needsConfirming(Version version) {
      return goal == Goal.DECIDE
          && reading.mayHaveRivals(version)
          && !(version.equals(reading.version()) && reading.isUnrivalled());
    }

    boolean needsBody() {
      Head read = reading.head();
      boolean hasBody = read.live() || read.version().takenDown();
      boolean shown =
          operation.intent() == Intent.READ
              ? !read.live() || operation.documentCall().showsSources()
              : operation.repeats(read.version());
      return hasBody && (shown || goal == Goal.FETCH || needsStoring(read.version()));
    }

    AwaitedBody awaited() {
      return operation.awaitedBody();
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isCurrent() {
      return awaited().item == this;
    }

    long patienceNanos() {
      return PATIENCE_NANOS * operation.versionRounds();
    }
  }

  private final Quorums quorums;
  private final Scope scope;
  private final NodeId holder;
  private List<Item> items;
  private Loop.@Nullable Timer timer;

  private ReadRepair(Quorums quorums, Scope scope, NodeId holder, List<Item> items) {
    this.quorums = quorums;
    this.scope = scope;
    this.holder = holder;
    this.items = items;
  }

  static void start(Quorums quorums, Scope scope, List<Item> items) {
    var byHolder = new TreeMap<NodeId, List<Item>>();
    for (Item item : items) {
      if (item.needsBody()) {
        List<NodeId> holders = item.reading.holders();
        NodeId holder = holders.get((item.operation.versionRounds() - 1) % holders.size());
        item.awaited().item = item;
        if (item.awaited().asked.contains(holder)) {
          quorums.loop.schedule(item.patienceNanos(), () -> readVersionsAgain(quorums, item));
        } else {
          byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(item);
        }
      } else {
        // A live version is here only if it is settled, so this body is never stored.
        byte[] body = item.read().live() ? UNREAD_SOURCE : new byte[0];
        settle(quorums, item, new Change(item.read().key(), item.read().version(), body));
      }
    }
    byHolder.forEach((holder, its) -> new ReadRepair(quorums, scope, holder, its).read());
  }

  private static void settle(Quorums quorums, Item item, Change change) {
    Version version = change.version();
    if (!item.needsStoring(version)) {
      item.then.accept(change);
    } else if (item.needsConfirming(version) && !item.reading.isConfirmable(version)) {
      quorums.readVersions(item.operation);
    } else {
      var terms =
          !version.hasBallot() && !(item.goal == Goal.DECIDE && version.mayHaveRivals())
              ? null
              : new StoreRound.BallotTerms(
                  item.reading.group().view(), item.needsConfirming(version));
      boolean mayBeUnnoted =
          !version.equals(item.reading.version())
              || item.reading.holders().size() == 1
              || item.needsConfirming(version);
      quorums.store(
          new StoreRound.Item(
              item.operation, change, false, mayBeUnnoted, terms, () -> item.then.accept(change)));
    }
  }

  private void read() {
    List<Key> keys = items.stream().map(item -> item.read().key()).toList();
    var listener =
        new Exchanges.Listener() {
          @Override
          public void onReply(NodeId from, Reply reply) {
            received(((Bodies) reply).changes());
          }

          @Override
          public void onViewEnded() {
            forgetHolder();
            items.forEach(item -> readVersionsAgain(quorums, item));
          }
        };
    items.forEach(item -> item.awaited().asked.add(holder));
    awaitReply(
        quorums.exchanges.open(List.of(holder), scope, () -> new Request.Read(keys), listener));
  }

  /** A large body may be crossing a slow link, so it is still heard while others are tried. */
  private void awaitReply(Exchange exchange) {
    timer =
        quorums.loop.schedule(
            items.getFirst().patienceNanos(),
            () -> {
              items.forEach(item -> readVersionsAgain(quorums, item));
              if (items.stream().allMatch(item -> item.operation.isDone())) {
                exchange.close();
              } else if (exchange.isOpen()) {
                awaitReply(exchange);
              }
            });
  }

  private static void readVersionsAgain(Quorums quorums, Item item) {
    if (item.isCurrent()) {
      item.awaited().item = null;
      quorums.readVersions(item.operation);
    }
  }

  private void forgetHolder() {
    items.forEach(item -> item.awaited().asked.remove(holder));
  }

  private void received(List<Change> changes) {
    if (timer != null) {
      timer.cancel();
    }
    forgetHolder();
    for (int i = 0; i < changes.size(); i++) {
      take(items.get(i), changes.get(i));
    }
    items =
        items.stream()
            .skip(changes.size())
            .filter(item -> !item.operation.isDone() && item.awaited().item != null)
            .toList();
    if (!items.isEmpty()) {
      read();
    }
  }

  /**
   * A body that an earlier version round asked for counts only if the latest found that very
   * version.
   */
  private void take(Item asked, Change change) {
    Item waiting = asked.awaited().item;
    if (waiting != null
        && (asked.isCurrent() || waiting.read().version().equals(change.version()))) {
      waiting.awaited().item = null;
      if (waiting.operation.mayKeep(change)) {
        settle(quorums, waiting, change);
      }
    }
  }
}
