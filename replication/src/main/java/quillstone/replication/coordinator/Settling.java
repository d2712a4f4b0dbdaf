package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply.Bodies;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Intent;
import quillstone.replication.message.Scope;

/**
 * Makes versions that were read as safe as acknowledged writes, before an answer rests on them. A
 * takedown that reached one replica must not cause a 410 and then be lost.
 */
final class Settling {
  /** How long the first holder gets to send a body. Each later survey allows more. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(200);

  private static final byte[] UNREAD_SOURCE = {'{', '}'};

  /**
   * A version that was read, and who reported it.
   *
   * @param everywhere whether all who answered have it, and know that the others have too
   * @param then takes that version or a later one, with its body if the operation will show it
   */
  record Item(
      Operation operation,
      Head read,
      List<NodeId> holders,
      boolean everywhere,
      Consumer<Change> then) {
    boolean isSettled(Version version) {
      return version.equals(Version.NONE)
          || ((everywhere || holders.size() == Group.REPLICAS) && version.equals(read.version()));
    }

    boolean needsBody() {
      boolean hasBody = read.live() || read.version().takenDown();
      boolean shown =
          operation.intent() == Intent.READ
              ? !read.live() || operation.errand().showsSources()
              : operation.repeats(read.version());
      return hasBody && (shown || !isSettled(read.version()));
    }
  }

  private final Quorums quorums;
  private final Scope scope;
  private final NodeId holder;
  private List<Item> items;
  private Loop.@Nullable Timer timer;

  private Settling(Quorums quorums, Scope scope, NodeId holder, List<Item> items) {
    this.quorums = quorums;
    this.scope = scope;
    this.holder = holder;
    this.items = items;
  }

  static void start(Quorums quorums, Scope scope, List<Item> items) {
    var byHolder = new TreeMap<NodeId, List<Item>>();
    for (Item item : items) {
      if (item.needsBody()) {
        NodeId holder = item.holders.get((item.operation.surveys() - 1) % item.holders.size());
        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(item);
      } else {
        // A live version is here only if it is settled, so this body is never stored.
        byte[] body = item.read.live() ? UNREAD_SOURCE : new byte[0];
        settle(quorums, item, new Change(item.read.key(), item.read.version(), body));
      }
    }
    byHolder.forEach((holder, its) -> new Settling(quorums, scope, holder, its).read());
  }

  private static void settle(Quorums quorums, Item item, Change change) {
    if (item.isSettled(change.version())) {
      item.then.accept(change);
    } else {
      quorums.store(
          new Storing.Item(item.operation, change, false, () -> item.then.accept(change)));
    }
  }

  private void read() {
    List<Key> keys = items.stream().map(item -> item.read.key()).toList();
    Exchange exchange =
        quorums.exchanges.open(
            List.of(holder),
            scope,
            () -> new Request.Read(keys),
            (_, reply) -> received(((Bodies) reply).changes()));
    timer =
        quorums.loop.schedule(
            PATIENCE_NANOS * items.getFirst().operation.surveys(),
            () -> {
              exchange.close();
              items.forEach(item -> quorums.survey(item.operation));
            });
  }

  private void received(List<Change> changes) {
    if (timer != null) {
      timer.cancel();
    }
    for (int i = 0; i < changes.size(); i++) {
      if (items.get(i).operation.mayKeep(changes.get(i))) {
        settle(quorums, items.get(i), changes.get(i));
      }
    }
    items = items.stream().skip(changes.size()).filter(i -> !i.operation.isDone()).toList();
    if (!items.isEmpty()) {
      read();
    }
  }
}
