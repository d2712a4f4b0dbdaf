package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.control.placement.Layout;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/** What receipts wait for after an accepted loss, of a node that the controllers' copy predates. */
class ForgottenDisksTest {
  private static final List<Member> FOUNDERS = dataNodes(3, 3);
  private static final NodeId LATE = node(4);
  private static final ShardSet SHARD = ShardSet.of(0);
  private static final LogPosition WRITTEN = new LogPosition(1, 1);
  private static final long FIRST_FOLDER = 70;
  private static final long SECOND_FOLDER = 71;

  private final Ledger copy =
      Ledger.of(
          new Command.Found(
              1,
              new CollectionSpec("archive", 1, Mapping.DEFAULT),
              false,
              FOUNDERS,
              Layout.place(1, FOUNDERS, 1)));
  private History history = new History(new Position(1, 1), copy);
  private ClusterState witness =
      ClusterState.of(history.since(Position.START, FOUNDERS.getFirst()));

  @BeforeEach
  void letTheNodeJoinAndHoldAShardForAWhile() {
    apply(new ShardCommand.TrackHolders());
    apply(new Command.Register(dataNodes(4, 3).getLast()));
    boot(FIRST_FOLDER, LogPosition.START);
    apply(new ShardCommand.BeginMove(SHARD, node(1), LATE));
    apply(new ShardCommand.CancelMove(SHARD));
  }

  @Test
  void aFolderThatItHadReplacedIsStillAwaited() {
    boot(SECOND_FOLDER, LogPosition.START);

    lose();
    boot(SECOND_FOLDER, WRITTEN);

    assertThat(former().replacedByNode()).containsEntry(LATE, SHARD);
    apply(new ShardCommand.Wiped(LATE, former().serial()));
    assertThat(former().replacedByNode()).isEmpty();
  }

  @Test
  void soIsOneThatItReplacesAfterTheLoss() {
    lose();
    boot(SECOND_FOLDER, LogPosition.START);

    assertThat(former().replacedByNode()).containsEntry(LATE, SHARD);
  }

  @Test
  void soIsItsDiskIfItHadLeftTheList() {
    apply(new Command.Forget(LATE));

    lose();

    assertThat(former().shardsOf(LATE)).isEqualTo(SHARD);
  }

  @Test
  void butNoneThatItStillUses() {
    lose();
    boot(FIRST_FOLDER, WRITTEN);
    boot(FIRST_FOLDER, WRITTEN);

    assertThat(former().replacedByNode()).isEmpty();
  }

  @Test
  void norAnyThatWasDeclaredWiped() {
    boot(SECOND_FOLDER, LogPosition.START);
    apply(new ShardCommand.Wiped(LATE, former().serial()));
    apply(new Command.Forget(LATE));
    apply(new ShardCommand.Purged(LATE, SHARD, former().serial()));

    lose();

    assertThat(former().shards()).isEqualTo(ShardSet.EMPTY);
  }

  private void lose() {
    KeptState kept = KeptState.of(witness);
    Ledger lost = copy.inEra(1, Position.START);
    history = new History(history.position(), lost);
    apply(new Command.Adopt(lost.groups().revision(), kept, true));
  }

  private void boot(long folder, LogPosition logEnd) {
    apply(
        new ShardCommand.Boot(
            LATE, Long.MAX_VALUE, logEnd, ShardSet.EMPTY, 1, null, null, null, folder));
  }

  private FormerHolders former() {
    return history.ledger().shards().formerHolders();
  }

  private void apply(ShardCommand command) {
    apply(new Command.OnShards(command));
  }

  private void apply(Command command) {
    var next = new Position(1, history.position().index() + 1);
    history.advance(next, history.ledger().apply(command).ledger());
    witness = witness.with(history.since(witness.position(), FOUNDERS.getFirst()));
  }
}
