package quillstone.replication.replica;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.storage.Promises;

/**
 * Makes up for the promises that a seat forgot in a restart or a move, so that readers need not
 * store old versions again while a peer is away.
 *
 * <p>A rival from before then can still win only if a member has it, or remembers its promise and
 * so lets it be sent again. So it is enough to take each serving peer's open promises, and after
 * that its changes, all in one view.
 */
final class PromiseBriefing {
  private final ReplicaContext local;
  private final Scope scope;
  private final Promises promises;
  private final Map<NodeId, Exchange> asked = new TreeMap<>();

  /** For each peer that has answered, the shards that have caught up with it since. */
  private final Map<NodeId, ShardSet> caughtUp = new TreeMap<>();

  PromiseBriefing(ReplicaContext local, Scope scope) {
    this.local = local;
    this.scope = scope;
    this.promises = local.intake.promises();
  }

  /** Asks a serving member, if there is need, and then has its log pulled. */
  void ask(NodeId peer, Runnable pull) {
    if (!asked.containsKey(peer) && !promises.areBriefed(scope.shards())) {
      asked.put(
          peer,
          local.exchanges.open(
              List.of(peer),
              scope,
              Request.ListPromises::new,
              (_, reply) -> {
                promises.adopt(((Reply.OpenPromises) reply).promises());
                caughtUp.put(peer, ShardSet.EMPTY);
                pull.run();
              }));
    }
  }

  /** Call it as a pull begins. The result takes the shards that caught up with the serving peer. */
  Consumer<ShardSet> pullBegins(NodeId peer) {
    return caughtUp.containsKey(peer) ? shards -> pulled(peer, shards) : _ -> {};
  }

  private void pulled(NodeId peer, ShardSet shards) {
    if (!caughtUp.getOrDefault(peer, shards).containsAll(shards)) {
      caughtUp.merge(peer, shards, ShardSet::union);
      if (caughtUp.size() == Group.REPLICAS - 1) {
        promises.noteBriefed(caughtUp.values().stream().reduce(shards, ShardSet::intersect));
      }
    }
  }

  void close() {
    asked.values().forEach(Exchange::close);
  }
}
