package quillstone.control.server;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.node;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.Command;
import quillstone.control.wire.Order;
import quillstone.control.wire.UnappliedMarks;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;

class LogTailTest {
  private static final ShardSet SHARD = ShardSet.of(0);
  private static final LogPosition END = new LogPosition(1, 1);
  private static final Mark MARK = new Mark(SHARD, node(1), node(2), END, node(3), END);
  private static final ShardCommand ADD =
      new ShardCommand.AddMarks(List.of(new ShardCommand.MarkInView(1, MARK)));

  @Test
  void anUnappliedClearingDoesNotCount() {
    var clear = new ShardCommand.ClearMark(node(1), 1, SHARD, node(2), END);

    assertThat(marksIn(ADD, clear)).isEqualTo(new UnappliedMarks(-1, List.of(MARK)));
  }

  @Test
  void aChangeOfSeatMustBeWaitedFor() {
    assertThat(marksIn(ADD, new ShardCommand.TakeSeat(node(4), 1, 1, SHARD))).isNull();
  }

  @Test
  void anEntryThatANewLeaderPutsInAnothersPlaceIsRead() {
    var clear = new ShardCommand.ClearMark(node(1), 1, SHARD, node(2), END);
    var log = new Unapplied(new ArrayList<>(List.of(entryOf(clear))));
    var tail = new LogTail(log);
    assertThat(tail.marksBetween(Position.START, log.standing()))
        .isEqualTo(new UnappliedMarks(-1, List.of()));

    log.entries().set(0, entryOf(ADD));

    assertThat(tail.marksBetween(Position.START, log.standing()))
        .isEqualTo(new UnappliedMarks(-1, List.of(MARK)));
  }

  private static UnappliedMarks marksIn(ShardCommand... commands) {
    var log = new Unapplied(Stream.of(commands).map(LogTailTest::entryOf).toList());
    return new LogTail(log).marksBetween(Position.START, log.standing());
  }

  private static byte[] entryOf(ShardCommand command) {
    var order = new Order(new Order.Ticket(node(0), 1), new Command.OnShards(command));
    return LedgerMachine.ENTRY.encode(
        new LedgerMachine.Batch(List.of(LedgerMachine.ORDER.encode(order)), null));
  }

  /** A follower's log of which nothing is known to be committed. */
  private record Unapplied(List<byte[]> entries) implements Consensus {
    @Override
    public void start(Machine machine) {}

    @Override
    public void propose(byte[] entry) {}

    @Override
    public Standing standing() {
      return new Standing(Standing.Rank.FOLLOWER, 1, entries.size() - 1);
    }

    @Override
    public byte[] entryAt(long index) {
      return entries.get((int) index);
    }
  }
}
