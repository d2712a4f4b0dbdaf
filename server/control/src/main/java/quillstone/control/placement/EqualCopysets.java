package quillstone.control.placement;

import static java.util.Comparator.comparingInt;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;

/**
 * Puts each node in exactly three copysets of one size, where the nodes are no multiple of three
 * and a {@link Layout} would put it in nine. Three times over, it cuts all nodes but one or two
 * into triples. Those that were left out make up further triples.
 */
final class EqualCopysets {
  private EqualCopysets() {}

  /** Empty if the racks or the number of shards allow no even load that way. */
  static Optional<List<Copyset>> place(int shardCount, List<Member> nodes) {
    List<Member> spread =
        Member.acrossRacks(
            nodes.stream().sorted(Comparator.comparing(Member::id)).toList(), Member::rack);
    int over = nodes.size() % REPLICAS;
    if (nodes.size() < REPLICAS * over) {
      return Optional.empty();
    }
    var random = new SplittableRandom(shardCount);
    List<Member> leftOut = spread.subList(0, REPLICAS * over);
    var triples = new ArrayList<List<Member>>();
    for (int cut = 0; cut < REPLICAS; cut++) {
      var rest = new ArrayList<>(spread);
      rest.removeAll(leftOut.subList(cut * over, (cut + 1) * over));
      triples.addAll(triplesOf(rest, random));
    }
    triples.addAll(triplesOf(leftOut, random));
    if (!triples.stream().allMatch(EqualCopysets::spansThreeRacks)) {
      return Optional.empty();
    }
    return deal(shardCount, triples, Layout.shares(shardCount, nodes));
  }

  private static List<List<Member>> triplesOf(List<Member> nodes, SplittableRandom random) {
    var byRack = new TreeMap<String, List<Member>>();
    nodes.forEach(node -> byRack.computeIfAbsent(node.rack(), _ -> new ArrayList<>()).add(node));
    var racks = new ArrayList<>(byRack.values());
    Collections.shuffle(racks, random);
    racks.forEach(rack -> Collections.shuffle(rack, random));
    List<Member> line = racks.stream().flatMap(List::stream).toList();
    int row = line.size() / REPLICAS;
    return IntStream.range(0, row)
        .mapToObj(i -> List.of(line.get(i), line.get(row + i), line.get(2 * row + i)))
        .toList();
  }

  private static boolean spansThreeRacks(List<Member> triple) {
    return triple.stream().map(Member::rack).distinct().count() == REPLICAS;
  }

  /** The shards that are over go to the triples whose nodes have fewest. */
  private static Optional<List<Copyset>> deal(
      int shardCount, List<List<Member>> triples, Map<NodeId, Integer> shares) {
    var sizes = new LinkedHashMap<List<NodeId>, Integer>();
    var loads = new HashMap<NodeId, Integer>();
    List<List<NodeId>> named =
        triples.stream().map(triple -> triple.stream().map(Member::id).sorted().toList()).toList();
    Comparator<List<NodeId>> emptiest =
        comparingInt(triple -> triple.stream().mapToInt(node -> loads.getOrDefault(node, 0)).sum());
    int each = shardCount / named.size();
    for (int i = 0; i < named.size() + shardCount % named.size(); i++) {
      List<NodeId> triple = i < named.size() ? named.get(i) : Collections.min(named, emptiest);
      int shards = i < named.size() ? each : 1;
      sizes.merge(triple, shards, Integer::sum);
      triple.forEach(node -> loads.merge(node, shards, Integer::sum));
    }
    boolean even =
        shares.entrySet().stream()
            .allMatch(
                share ->
                    Math.abs(loads.getOrDefault(share.getKey(), 0) - share.getValue())
                        <= NodeQuotas.slackOf(share.getValue()));
    if (each == 0 || !even) {
      return Optional.empty();
    }
    var placed = new ArrayList<Copyset>();
    int from = 0;
    for (var size : sizes.entrySet()) {
      placed.add(new Copyset(size.getKey(), ShardSet.range(from, from + size.getValue())));
      from += size.getValue();
    }
    return Optional.of(placed);
  }
}
