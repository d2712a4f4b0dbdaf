package quillstone.control.wire;

import org.jspecify.annotations.Nullable;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Added;

/**
 * A command, with the name under which its sender awaits the outcome.
 *
 * @param basis guards a command that would do harm if it were applied again, or after a later one.
 *     It is where the log stood at a read that the sender made for this order. Null for no guard
 */
public record Order(Ticket ticket, Command command, @Added(1) @Nullable Position basis) {
  /** Encoded. It then just fits in an entry of its own. */
  public static final int MAX_BYTES = Consensus.MAX_ENTRY_BYTES - 64;

  /** The same for its command, which leaves room for the rest, and for what the leader adds. */
  public static final int MAX_COMMAND_BYTES = MAX_BYTES - 512;

  /** Of a command in several entries. The longest analyzers take 24 MB of a mapping. */
  public static final int MAX_SPLIT_COMMAND_BYTES = 32 << 20;

  /** The outcome of a guarded order if another has been carried out since its basis. */
  public static final ShardOutcome OVERTAKEN =
      new ShardOutcome.Rejected("another command has taken effect since this one was given");

  /** Numbers start at random in each process, so that no answer to an earlier one fits. */
  public record Ticket(NodeId origin, long number) {}

  public Order(Ticket ticket, Command command) {
    this(ticket, command, null);
  }
}
