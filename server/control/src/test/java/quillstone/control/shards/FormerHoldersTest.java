package quillstone.control.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.Boot;
import quillstone.control.shards.ShardCommand.CancelMove;
import quillstone.control.shards.ShardCommand.Purged;
import quillstone.control.shards.ShardCommand.TrackHolders;
import quillstone.control.shards.ShardCommand.Wiped;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

class FormerHoldersTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final NodeId D = new NodeId("d");
  private static final NodeId RETIRED = new NodeId("e");
  private static final ShardSet FIRST = ShardSet.of(0);
  private static final ShardSet SECOND = ShardSet.of(1);
  private static final ShardSet BOTH = FIRST.union(SECOND);

  private ShardLedger ledger = founded();

  @Test
  void aClusterThatKeptNoRecordSuspectsEveryNodeThatEverStartedOfEveryShard() {
    for (NodeId node : List.of(A, B, C, D, RETIRED)) {
      apply(new Boot(node, ledger.groups().revision(), LogPosition.START, ShardSet.EMPTY));
    }
    apply(new BeginMove(FIRST, C, D), new CancelMove(FIRST));
    assertThat(ledger.former()).as("earlier entries replay as they did").isNull();
    assertThat(ledger.formerHolders().shards().containsAll(BOTH)).isTrue();

    apply(new TrackHolders());

    assertThat(former()).isEqualTo(Map.of(C, SECOND, D, FIRST, RETIRED, BOTH));
    apply(new Purged(C, SECOND, ledger.formerHolders().serial()), new TrackHolders());
    assertThat(former()).isEqualTo(Map.of(D, FIRST, RETIRED, BOTH));
  }

  @Test
  void aLateReportDoesNotClearALaterDeparture() {
    apply(new TrackHolders(), new BeginMove(FIRST, C, D));
    assertThat(former()).isEmpty();
    apply(new CancelMove(FIRST));
    var late = new Purged(D, FIRST, ledger.formerHolders().serial());

    apply(new BeginMove(FIRST, C, D), new CancelMove(FIRST), late);
    assertThat(former()).isEqualTo(Map.of(D, FIRST));

    apply(new Purged(D, FIRST, ledger.formerHolders().serial()));
    assertThat(former()).isEmpty();
  }

  @Test
  void norDoesItClearADiskThatHasStartedSinceWithTracesOfTheShard() {
    apply(new TrackHolders(), new BeginMove(FIRST, C, D), new CancelMove(FIRST));
    var late = new Purged(D, FIRST, ledger.formerHolders().serial());

    apply(new Boot(D, Long.MAX_VALUE, LogPosition.START, SECOND, 1, null, null, BOTH, 0), late);

    assertThat(former()).isEqualTo(Map.of(D, FIRST));
  }

  @Test
  void aFolderFromBeforeTheyHadNumbersIsToldFromItsSuccessor() {
    apply(new TrackHolders(), boot(A, 0), boot(C, 0));

    apply(boot(A, ShardLedger.NodeLog.UNNUMBERED_FOLDER), boot(C, 77), boot(D, 78));

    assertThat(ledger.formerHolders().replacedByNode()).isEqualTo(Map.of(C, FIRST));
  }

  /** The model has every folder that has ever been used, with the shards whose text it has. */
  @Test
  void noShardPassesForConfinedWhileAReplacedFolderHasItsText() {
    List<NodeId> nodes = List.of(A, B, C, D);
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      ledger = founded();
      apply(new TrackHolders());
      var inUse = new HashMap<NodeId, Long>();
      var text = new HashMap<Long, ShardSet>();
      for (int step = 0; step < 40; step++) {
        int place = random.nextInt(nodes.size());
        NodeId node = nodes.get(place);
        long folder = 10L * (place + 1) + random.nextInt(3);
        long serial = ledger.formerHolders().serial();
        switch (random.nextInt(7)) {
          case 0, 1 -> {
            ShardSet found = text.getOrDefault(folder, ShardSet.EMPTY);
            apply(
                new Boot(
                    node, Long.MAX_VALUE, LogPosition.START, found, 1, null, null, found, folder));
            inUse.put(node, folder);
          }
          case 2 -> apply(new BeginMove(FIRST, C, D), new BeginMove(SECOND, D, C));
          case 3 -> apply(new CancelMove(BOTH));
          case 4 -> {
            // Without the data role, a node says nothing of its folder but this.
            ShardSet gone = ledger.formerHolders().shardsOf(node);
            if (!gone.isEmpty() && !text.containsKey(folder)) {
              apply(new Purged(node, gone, serial, folder));
              inUse.put(node, folder);
            }
          }
          case 5 -> {
            text.keySet().removeIf(each -> each / 10 == place + 1 && !inUse.containsValue(each));
            apply(new Wiped(node, serial));
          }
          default -> {
            ledger = ledger.afterLostEntries(ledger.groups());
            apply(new TrackHolders());
          }
        }
        ledger
            .groups()
            .holders(BOTH)
            .forEach(
                (holder, shards) -> {
                  if (ledger.logOf(holder).boot() != 0) {
                    text.merge(inUse.get(holder), shards, ShardSet::union);
                  }
                });
        ShardSet awaited =
            ShardSet.unionOf(
                List.copyOf(ledger.formerHolders().replacedByNode().values()), some -> some);
        for (var each : text.entrySet()) {
          assertThat(inUse.containsValue(each.getKey()) || awaited.containsAll(each.getValue()))
              .as("seed %d, step %d: folder %s", seed, step, each)
              .isTrue();
        }
        assertThat(ledger.formerHolders().shards().containsAll(awaited)).isTrue();
      }
    }
  }

  @Test
  void aLateWordDoesNotClearAFolderThatWasReplacedSince() {
    apply(new TrackHolders(), boot(C, 77), boot(C, 78));
    var late = new Wiped(C, ledger.formerHolders().serial());

    apply(boot(C, 79), late);
    assertThat(ledger.formerHolders().shards()).isEqualTo(FIRST);

    apply(new Wiped(C, ledger.formerHolders().serial()), boot(C, 79));
    assertThat(ledger.formerHolders().shards()).isEmpty();
  }

  private static Boot boot(NodeId node, long folder) {
    ShardSet none = ShardSet.EMPTY;
    return new Boot(node, Long.MAX_VALUE, LogPosition.START, none, 1, null, null, none, folder);
  }

  private static ShardLedger founded() {
    return ShardLedger.initial(
        List.of(new Copyset(List.of(A, B, C), FIRST), new Copyset(List.of(A, B, D), SECOND)));
  }

  private void apply(ShardCommand... commands) {
    for (ShardCommand command : commands) {
      ledger = ledger.apply(command).ledger();
    }
  }

  private Map<NodeId, ShardSet> former() {
    return ledger.formerHolders().byNode();
  }
}
