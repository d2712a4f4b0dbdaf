package quillstone.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.Founding;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;

class LayoutTest {
  @Test
  void sixNodesInThreeRacksMakeTwoDisjointTriples() {
    assertThat(Layout.place(1000, dataNodes(6, 3), 1))
        .containsExactly(
            new Copyset(List.of(node(1), node(2), node(3)), ShardSet.range(0, 500)),
            new Copyset(List.of(node(4), node(5), node(6)), ShardSet.range(500, 1000)));
  }

  @Test
  void aMultipleOfThreeNodesMakesDisjointTriples() {
    assertThat(Layout.place(1000, dataNodes(999, 10), 1)).hasSize(333);
    assertThat(Layout.place(1000, dataNodes(30, 10), 1)).hasSize(10);
    assertThat(Layout.place(1000, dataNodes(9, 3), 1)).hasSize(3);
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {301, 302, 500, 950, 1000})
  void aNodeOrTwoOverAMultipleOfThreeAddFewCopysets(int count) {
    assertThat(Layout.place(1000, dataNodes(count, 10), 1)).hasSizeLessThan(count / 3 + 70);
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 10, 11, 12, 17, 30, 100, 301, 1000})
  void replicasSpanTheRacksAndLoadIsEven(int count) {
    for (int racks : new int[] {1, 2, 3, 4, 5, 10, 40}) {
      for (int shards : new int[] {1, 7, 1000}) {
        for (int copysetsPerNode : new int[] {1, 4}) {
          check(shards, dataNodes(count, racks), copysetsPerNode);
        }
      }
    }
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {11, 28, 29, 50, 100, 101, 199})
  void byDefaultANodeIsInThreeCopysetsWhateverTheirNumber(int count) {
    List<Copyset> copysets = Layout.place(1000, dataNodes(count, 9), Founding.AUTOMATIC);

    assertThat(copysets).hasSizeBetween(count - 1, count);
    assertThat(ShardSet.unionOf(copysets, Copyset::shards)).isEqualTo(ShardSet.range(0, 1000));
    assertThat(copysets.stream().mapToInt(copyset -> copyset.shards().size()).sum())
        .isEqualTo(1000);
  }

  @Test
  void byDefaultAVeryLargeClusterHasOneCopysetANode() {
    assertThat(Layout.place(1000, dataNodes(927, 10), Founding.AUTOMATIC)).hasSize(309);
  }

  @Test
  void aSmallRackCarriesMoreRatherThanAShardLosingARack() {
    var nodes = new ArrayList<>(dataNodes(8, 2));
    nodes.add(member(9, 3, Role.DATA));

    assertThat(loads(Layout.place(1000, nodes, 1)))
        .containsEntry(node(9), 1000)
        .containsEntry(node(1), 250);
  }

  @Test
  void moreCopysetsGiveANodeMorePeers() {
    long peers =
        Layout.place(1000, dataNodes(30, 10), 8).stream()
            .filter(copyset -> copyset.nodes().contains(node(1)))
            .flatMap(copyset -> copyset.nodes().stream())
            .distinct()
            .count();

    assertThat(peers).isGreaterThan(10);
  }

  @Test
  void aLargeClusterWithTwoCopysetsANodeFallsIntoCells() {
    var cellOf = new HashMap<NodeId, Set<NodeId>>();
    for (Copyset copyset : Layout.place(1000, dataNodes(1000, 10), 2)) {
      var cell = new HashSet<NodeId>();
      copyset.nodes().forEach(node -> cell.addAll(cellOf.getOrDefault(node, Set.of(node))));
      cell.forEach(node -> cellOf.put(node, cell));
    }

    assertThat(cellOf).hasSize(1000);
    assertThat(cellOf.values()).allMatch(cell -> cell.size() <= 51);
  }

  private static void check(int shards, List<Member> nodes, int copysetsPerNode) {
    Map<NodeId, String> rackOf = nodes.stream().collect(Collectors.toMap(Member::id, Member::rack));
    long racks = rackOf.values().stream().distinct().count();
    String what = shards + " shards, " + racks + " racks, " + copysetsPerNode + " copysets";
    List<Copyset> copysets = Layout.place(shards, nodes, copysetsPerNode);

    assertThat(copysets.stream().flatMapToInt(c -> c.shards().stream()).sorted().toArray())
        .as(what)
        .isEqualTo(ShardSet.range(0, shards).stream().toArray());
    assertThat(copysets).as(what).hasSizeLessThanOrEqualTo(nodes.size() * copysetsPerNode);
    for (Copyset copyset : copysets) {
      assertThat(copyset.nodes()).as(what).doesNotHaveDuplicates();
      assertThat(copyset.nodes().stream().map(rackOf::get).distinct().count())
          .as(what)
          .isEqualTo(Math.min(3, racks));
    }
    Map<NodeId, Integer> loads = loads(copysets);
    // Three racks must each hold every shard, so only nodes of equal racks can be compared.
    boolean comparable = nodes.size() % racks == 0 || (racks > 3 && nodes.size() >= 12);
    if (comparable) {
      var spread = nodes.stream().mapToInt(n -> loads.getOrDefault(n.id(), 0)).summaryStatistics();
      assertThat(spread.getMax() - spread.getMin()).as(what).isLessThanOrEqualTo(1);
    }
  }

  private static Map<NodeId, Integer> loads(List<Copyset> copysets) {
    var loads = new HashMap<NodeId, Integer>();
    copysets.forEach(c -> c.nodes().forEach(n -> loads.merge(n, c.shards().size(), Integer::sum)));
    return loads;
  }
}
