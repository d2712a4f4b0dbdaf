package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import quillstone.model.cluster.ShardSet;

/** Shares shards out so that their replicas finish at about the same time. */
final class Deal {
  private record Pile(ShardSet shards, List<Peer> takers) {}

  /**
   * Only a delay beyond this many times the mean takes shards off a peer. Other dispatchers see the
   * same delays, and all together would overcorrect small ones.
   */
  private static final double TOLERATED = 2;

  private final List<Pile> piles = new ArrayList<>();

  /** Any of these peers can take any of these shards. With no peer, they are left out. */
  void add(ShardSet shards, List<Peer> takers) {
    if (!takers.isEmpty()) {
      piles.add(new Pile(shards, takers));
    }
  }

  /**
   * Takes a shard from each pile in turn, so that a peer that stands in for an absent one in one
   * copyset gets less of its others.
   */
  List<Router.Leg> legs(double shardNanos, long nowNanos) {
    var hands = new LinkedHashMap<Peer, BitSet>();
    double toleratedNanos =
        TOLERATED
            * piles.stream()
                .flatMap(pile -> pile.takers.stream())
                .mapToDouble(peer -> peer.expectedNanos(nowNanos))
                .average()
                .orElse(0);
    Comparator<Peer> soonestFirst =
        Comparator.comparingDouble(
            peer ->
                Math.max(0, peer.expectedNanos(nowNanos) - toleratedNanos)
                    + shardNanos * hands.getOrDefault(peer, new BitSet()).cardinality());
    var turns = piles.stream().map(pile -> pile.shards.iterator()).toList();
    for (boolean dealt = true; dealt; ) {
      dealt = false;
      for (int i = 0; i < piles.size(); i++) {
        if (turns.get(i).hasNext()) {
          Peer taker = Collections.min(piles.get(i).takers, soonestFirst);
          hands.computeIfAbsent(taker, _ -> new BitSet()).set(turns.get(i).next());
          dealt = true;
        }
      }
    }
    var legs = new ArrayList<Router.Leg>();
    hands.forEach((peer, hand) -> legs.add(new Router.Leg(peer, ShardSet.copyOf(hand))));
    return legs;
  }
}
