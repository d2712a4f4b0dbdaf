package quillstone.control.server;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.Command;
import quillstone.control.wire.Order;
import quillstone.control.wire.UnappliedMarks;
import quillstone.model.freshness.Mark;

/**
 * Finds the marks in the entries that this controller holds and has not applied. A leader that
 * falls silent often leaves one behind, and only the next leader can say whether it counts.
 */
public final class LogTail {
  /** A leader keeps one entry in flight, so a controller that is further behind is of no use. */
  private static final int MAX_ENTRIES = 8;

  private final Consensus consensus;
  private byte[][] lastEntries = new byte[0][];
  private @Nullable List<Mark> lastMarks;

  public LogTail(Consensus consensus) {
    this.consensus = consensus;
  }

  /** Null if there are no such entries, or if a read must wait for them. */
  public @Nullable UnappliedMarks marksBetween(Position applied, Standing standing) {
    long count = standing.bound() - applied.index();
    if (count <= 0 || count > MAX_ENTRIES || applied.era() != Position.eraOf(standing.term())) {
      return null;
    }
    var entries = new byte[(int) count][];
    for (int i = 0; i < count; i++) {
      byte[] entry = consensus.entryAt(applied.index() + 1 + i);
      if (entry == null) {
        return null;
      }
      entries[i] = entry;
    }
    // A new leader can replace entries and leave the standing as it was, so only their bytes tell.
    if (!Arrays.deepEquals(entries, lastEntries)) {
      lastEntries = entries;
      lastMarks = marksIn(entries);
    }
    return lastMarks == null ? null : new UnappliedMarks(applied.index(), lastMarks);
  }

  private static @Nullable List<Mark> marksIn(byte[][] entries) {
    var marks = new ArrayList<Mark>();
    for (byte[] entry : entries) {
      List<Order> orders = LedgerMachine.ordersIn(entry);
      if (orders == null) {
        return null;
      }
      for (Order order : orders) {
        if (!(order.command() instanceof Command.OnShards(ShardCommand command))) {
          return null;
        }
        switch (command) {
          case ShardCommand.AddMarks added -> added.marks().forEach(m -> marks.add(m.mark()));
          // A clearing counts only once it is applied, since it may never be committed.
          case ShardCommand.ClearMark _, ShardCommand.Reports _ -> {}
          default -> {
            return null;
          }
        }
      }
    }
    return List.copyOf(marks);
  }
}
