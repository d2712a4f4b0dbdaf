package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
  private int era;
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
  void alsoIfItComesBackWithoutTheDataRole() {
    lose();
    apply(new ShardCommand.Purged(LATE, SHARD, former().serial(), SECOND_FOLDER));
    assertThat(former().replacedByNode()).containsEntry(LATE, SHARD);
  }

  /** The model is the set of folders that have the text. */
  @Test
  void receiptsWaitExactlyWhileSomeFolderHasTheText() {
    History begun = new History(history.position(), history.ledger());
    ClusterState seen = witness;
    for (int seed = 0; seed < 300; seed++) {
      history = new History(begun.position(), begun.ledger());
      witness = seen;
      era = 0;
      var random = new Random(seed);
      var withText = new HashSet<>(Set.of(FIRST_FOLDER));
      long folder = FIRST_FOLDER;
      for (int step = 0; step < 12; step++) {
        switch (random.nextInt(5)) {
          case 0 -> lose();
          case 1 -> folder++;
          case 2 -> boot(folder, random.nextBoolean() ? WRITTEN : LogPosition.START);
          case 3 -> {
            apply(new ShardCommand.Purged(LATE, SHARD, former().serial(), folder));
            withText.remove(folder);
          }
          default -> {
            if (former().replacedByNode().containsKey(LATE)) {
              apply(new ShardCommand.Wiped(LATE, former().serial()));
              withText.retainAll(Set.of(folder));
            }
          }
        }
        boolean replaced = former().replacedByNode().containsKey(LATE);
        assertThat(withText.isEmpty() || replaced || !former().shardsOf(LATE).isEmpty())
            .as("seed %d, step %d", seed, step)
            .isTrue();
        assertThat(replaced && folder == FIRST_FOLDER).as("seed %d waits in vain", seed).isFalse();
      }
    }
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
    Ledger lost = copy.inEra(++era, Position.START);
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
