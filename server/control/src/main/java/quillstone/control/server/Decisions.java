package quillstone.control.server;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.wire.Order;

/**
 * What became of the latest {@linkplain Order#basis guarded orders}. A paused controller may pass
 * an order on at any time, so one is carried out only if no other has been since its sender looked.
 * That also stops a second copy of it.
 *
 * @param latest the entry that held the last of them
 * @param recent oldest first, for senders who missed the first answer
 */
record Decisions(Position latest, List<LedgerMachine.Result> recent) {
  static final Decisions NONE = new Decisions(Position.START, List.of());

  private static final int REMEMBERED = 64;

  /** The answer to an order that must not be carried out, or null if it may be. */
  @Nullable ShardOutcome answerTo(Order.Ticket ticket, Position basis) {
    for (LedgerMachine.Result result : recent) {
      if (result.ticket().equals(ticket)) {
        return result.outcome();
      }
    }
    return basis.reaches(latest) ? null : Order.OVERTAKEN;
  }

  /** A rejection counts too, or the same order could succeed later. */
  Decisions after(Position position, LedgerMachine.Result result) {
    var kept = recent.stream().skip(Math.max(0, recent.size() + 1 - REMEMBERED));
    return new Decisions(position, Stream.concat(kept, Stream.of(result)).toList());
  }
}
