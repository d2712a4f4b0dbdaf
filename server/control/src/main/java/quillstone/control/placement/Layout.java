package quillstone.control.placement;

import static java.util.stream.Collectors.groupingBy;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quillstone.control.Founding;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;

/**
 * The first placement of a cluster's shards.
 *
 * <p>The nodes stand in a line, rack by rack, each as wide as its share of the replicas. The line
 * is cut into three rows as long as the shards are many, and column <i>s</i> holds shard <i>s</i>:
 *
 * <pre>
 *   shards  0 ........ 499 500 ....... 999
 *   row 1   [ n1, rack a  ][ n4, rack a  ]
 *   row 2   [ n2, rack b  ][ n5, rack b  ]
 *   row 3   [ n3, rack c  ][ n6, rack c  ]
 * </pre>
 *
 * A rack no wider than a row cannot meet itself in a column. When the nodes are a multiple of three
 * the copysets are disjoint, and otherwise a node is in about three.
 */
public final class Layout {
  private static final int NODES_PER_CELL = 48;

  /**
   * With one copyset, the slowest three machines set the cluster's rate. With three, each has six
   * peers to take its load, for an eighth more work. See journal/runs/yardstick.md.
   */
  private static final int NODES_FOR_THREE_COPYSETS = 9;

  /**
   * Every query waits for every copyset. With more than 200, too many messages are needed, and some
   * three replicas are too often away together. See journal/a-thousand-machines.md.
   */
  private static final int NODES_FOR_ONE_AGAIN = 200;

  private final List<List<Member>> racks;
  private final Map<NodeId, Integer> load = new HashMap<>();
  private final Map<List<NodeId>, ShardSet> copysets = new LinkedHashMap<>();

  private Layout(List<Member> nodes) {
    racks =
        new ArrayList<>(
            nodes.stream()
                .sorted(Comparator.comparing(Member::id))
                .collect(
                    groupingBy(
                        Member::rack,
                        TreeMap::new,
                        Collectors.toCollection(ArrayList<Member>::new)))
                .values());
  }

  /**
   * Places the shards in as many slices as a node should have copysets, each in a new order.
   *
   * <p>Copysets that overlap would tie a large cluster into one web, which no relay could cover a
   * part of, and one node over a multiple of three would make all overlap. So it is first cut into
   * cells, and each places a range of the shards by itself.
   */
  public static List<Copyset> place(int shardCount, List<Member> nodes, int copysets) {
    int copysetsPerNode = copysetsPerNode(copysets, nodes.size());
    if (nodes.size() < REPLICAS) {
      throw new IllegalArgumentException("three replicas cannot fit " + nodes.size() + " nodes");
    }
    if (copysetsPerNode == REPLICAS && nodes.size() % REPLICAS != 0) {
      Optional<List<Copyset>> equal = EqualCopysets.place(shardCount, nodes);
      if (equal.isPresent()) {
        return equal.get();
      }
    }
    var placed = new ArrayList<Copyset>();
    int nodesDone = 0;
    boolean disjoint = copysetsPerNode == 1 && nodes.size() % REPLICAS == 0;
    for (List<Member> cell : disjoint ? List.of(nodes) : new Layout(nodes).cells()) {
      int from = shardCount * nodesDone / nodes.size();
      nodesDone += cell.size();
      int to = shardCount * nodesDone / nodes.size();
      placed.addAll(new Layout(cell).placeRange(from, to - from, copysetsPerNode));
    }
    return placed;
  }

  /** What the setting comes to among so many nodes. */
  static int copysetsPerNode(int setting, int nodes) {
    if (setting != Founding.AUTOMATIC) {
      return setting;
    }
    return nodes < NODES_FOR_THREE_COPYSETS || nodes >= NODES_FOR_ONE_AGAIN ? 1 : 3;
  }

  /** How many replicas each node would hold in a first placement. */
  static Map<NodeId, Integer> shares(int shardCount, List<Member> nodes) {
    var layout = new Layout(nodes);
    var _ = layout.widths(layout.line(), shardCount);
    return layout.load;
  }

  private List<Member> line() {
    return racks.stream().flatMap(List::stream).toList();
  }

  /** Deals the line's columns round, so that each cell has the racks in the same proportions. */
  private List<List<Member>> cells() {
    List<Member> line = line();
    int perRow = Math.ceilDiv(line.size(), REPLICAS);
    boolean evenRacks = racks.size() == 1 || racks.stream().allMatch(rack -> rack.size() <= perRow);
    int count = evenRacks ? Math.max(1, line.size() / NODES_PER_CELL) : 1;
    return IntStream.range(0, count)
        .mapToObj(
            cell ->
                IntStream.range(0, line.size())
                    .filter(i -> i % perRow % count == cell)
                    .mapToObj(line::get)
                    .toList())
        .toList();
  }

  private List<Copyset> placeRange(int first, int shards, int copysetsPerNode) {
    var random = new SplittableRandom(shards);
    int slices = Math.min(copysetsPerNode, shards);
    for (int slice = 0; slice < slices; slice++) {
      placeSlice(first + shards * slice / slices, first + shards * (slice + 1) / slices);
      Collections.shuffle(racks, random);
      racks.forEach(rack -> Collections.shuffle(rack, random));
    }
    return copysets.entrySet().stream()
        .map(copyset -> new Copyset(copyset.getKey(), copyset.getValue()))
        .toList();
  }

  private void placeSlice(int from, int to) {
    int columns = to - from;
    List<Member> line = line();
    int[] widths = widths(line, columns);
    var cells = new ArrayList<NodeId>();
    for (int i = 0; i < widths.length; i++) {
      cells.addAll(Collections.nCopies(widths[i], line.get(i).id()));
    }
    for (int column = 0; column < columns; column++) {
      List<NodeId> triple =
          IntStream.iterate(column, cell -> cell + columns)
              .limit(REPLICAS)
              .mapToObj(cells::get)
              .sorted()
              .toList();
      copysets.merge(triple, ShardSet.of(from + column), ShardSet::union);
    }
  }

  /** Deals the replicas one by one to the least loaded node whose rack still has room. */
  private int[] widths(List<Member> line, int columns) {
    int rackRoom = Math.ceilDiv(REPLICAS, racks.size()) * columns;
    int perRow = Math.ceilDiv(line.size(), REPLICAS);
    // Ties go to nodes above one another, which keeps their edges in line.
    var next =
        new PriorityQueue<>(
            Comparator.<Integer>comparingInt(i -> load.getOrDefault(line.get(i).id(), 0))
                .thenComparingInt(i -> i % perRow)
                .thenComparingInt(i -> i));
    IntStream.range(0, line.size()).forEach(next::add);
    int[] widths = new int[line.size()];
    var rackWidths = new HashMap<String, Integer>();
    for (int left = REPLICAS * columns; left > 0; ) {
      int i = next.remove();
      Member node = line.get(i);
      if (widths[i] < columns && rackWidths.getOrDefault(node.rack(), 0) < rackRoom) {
        widths[i]++;
        rackWidths.merge(node.rack(), 1, Integer::sum);
        load.merge(node.id(), 1, Integer::sum);
        left--;
        next.add(i);
      }
    }
    return widths;
  }
}
