package quillstone.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.SearchCoordinator;
import quillstone.scatter.SearchLeaf;
import quillstone.scatter.SearchRelay;

/** The real query path over {@link StandInShards}: a coordinator, six leaves and any relay. */
final class MiniatureCluster implements Searches {
  static final int SHARDS = 100;

  private static final int LEAVES = 6;
  private static final int SHARDS_PER_COPYSET = 5;

  /** Sends pilots, as a wide cluster does. */
  private static final ScatterSettings SETTINGS =
      new ScatterSettings(ScatterSettings.AUTOMATIC, LEAVES, 1);

  /** Compiled code that has never refused is thrown away just as an overload begins. */
  private static final int SEARCHES_PER_REFUSAL = 151;

  private static final Gate CLOSED =
      new Gate() {
        @Override
        public boolean admitsSearch(long waitedNanos, long timeoutNanos) {
          return false;
        }

        @Override
        public boolean admitsPut() {
          return false;
        }

        @Override
        public boolean isRefusing() {
          return true;
        }
      };

  private final Searches coordinator;
  private volatile boolean full;
  private int searches;

  MiniatureCluster(Loop loop, boolean relayed, MeterRegistry meters) {
    var network = new InProcessNetwork();
    var shards = new StandInShards();
    var members = new ArrayList<Member>();
    for (int i = 0; i < LEAVES; i++) {
      members.add(member(leaf(i), Role.DATA));
      SearchLeaf.start(loop, network.seenFrom(leaf(i)), shards, shards, meters);
    }
    var relay = new NodeId("relay");
    if (relayed) {
      members.add(member(relay, Role.RELAY));
    }
    var map = new ShardMap(1, members, copysets());
    SearchRelay.start(loop, network.seenFrom(relay), () -> map, SETTINGS, meters);
    coordinator =
        SearchCoordinator.start(
                loop,
                network.seenFrom(new NodeId("coordinator")),
                () -> map,
                () -> completedFuture(new Evidence.ByMarks(map.revision(), List.of(), List.of())),
                SETTINGS,
                meters)
            .searchesOf(map.allShards());
  }

  /** Only one thread may call it. */
  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    return ++searches % SEARCHES_PER_REFUSAL == 0
        ? completedFuture(new Answer.Overloaded("a rehearsal"))
        : coordinator.search(search, fresh, deadlineNanos);
  }

  @Override
  public Gate gate() {
    return full ? CLOSED : coordinator.gate();
  }

  /** While it is full, searches are refused before they are parsed. */
  void setFull(boolean full) {
    this.full = full;
  }

  private static List<ShardMap.Copyset> copysets() {
    return IntStream.range(0, SHARDS / SHARDS_PER_COPYSET)
        .mapToObj(
            i ->
                new ShardMap.Copyset(
                    List.of(leaf(i), leaf(i + 1), leaf(i + 2)),
                    ShardSet.range(i * SHARDS_PER_COPYSET, (i + 1) * SHARDS_PER_COPYSET)))
        .toList();
  }

  private static NodeId leaf(int number) {
    return new NodeId("leaf" + number % LEAVES);
  }

  private static Member member(NodeId id, Role role) {
    return new Member(id, id.name(), List.of(role), "", "");
  }
}
