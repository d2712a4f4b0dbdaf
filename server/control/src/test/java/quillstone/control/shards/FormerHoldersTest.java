package quillstone.control.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.Boot;
import quillstone.control.shards.ShardCommand.CancelMove;
import quillstone.control.shards.ShardCommand.Purged;
import quillstone.control.shards.ShardCommand.TrackHolders;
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

  private ShardLedger ledger =
      ShardLedger.initial(
          List.of(new Copyset(List.of(A, B, C), FIRST), new Copyset(List.of(A, B, D), SECOND)));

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

    apply(new Boot(D, Long.MAX_VALUE, LogPosition.START, SECOND, 1, null, null, BOTH), late);

    assertThat(former()).isEqualTo(Map.of(D, FIRST));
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
