package quillstone.control.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.control.log.Prospect;
import quillstone.control.log.Standing;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Delta;
import quillstone.control.status.PackedStatus;
import quillstone.model.cluster.Member;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** What a controller sends to a node. */
public sealed interface Reply {
  Protocol<Reply> PROTOCOL = new Protocol<>(2, Protocol.Traffic.CONTROL, Codec.of(Reply.class));

  static @Nullable Delta deltaOf(Reply reply) {
    return switch (reply) {
      case Update update -> update.delta();
      case Reading reading -> reading.delta();
      case Outcome outcome -> outcome.delta();
      case Inspection _, Foreign _, Misconfigured _, Outdated _, Recall _, Referral _ -> null;
    };
  }

  /** Answers a heartbeat, or brings news unasked. */
  @Tag(1)
  record Update(boolean fromLeader, Delta delta) implements Reply {}

  /** Answers a read. It has no delta if the controller has nothing newer than the node. */
  @Tag(2)
  record Reading(
      long round, Standing standing, @Nullable Delta delta, @Nullable UnappliedMarks unapplied)
      implements Reply {}

  /** A command has been applied, and the delta includes its effect. */
  @Tag(3)
  record Outcome(long number, ShardOutcome outcome, Delta delta) implements Reply {}

  /**
   * Answers an inspection.
   *
   * @param stampNanos the controller's own clock, for {@link Request.AcceptLoss}
   * @param lossAccepted whether this answers such a request, and the controller has taken it
   * @param prospect null if it has a leader
   */
  @Tag(4)
  record Inspection(
      long number,
      PackedStatus status,
      @Added(1) long stampNanos,
      @Added(2) boolean lossAccepted,
      @Added(3) @Nullable Prospect prospect)
      implements Reply {}

  /** The leader's word that the node's disk is from another cluster. */
  @Tag(5)
  record Foreign(long cluster) implements Reply {}

  /** The node's settings do not fit the cluster, so it may not join. */
  @Tag(6)
  record Misconfigured(String why) implements Reply {}

  /** The cluster has moved on from that feature version, which the node's heartbeat named. */
  @Tag(7)
  record Outdated(int featureVersion, String why) implements Reply {}

  /** After an accepted loss, asks for the state that the node's heartbeat says it has kept. */
  @Tag(10)
  record Recall() implements Reply {}

  /**
   * Names the controllers to a node that may know only former ones. No read goes by it.
   *
   * @param asOf where the sender's knowledge stands, or null from a release that does not say
   */
  @Tag(11)
  record Referral(List<Member> controllers, @Added(1) @Nullable Memory asOf) implements Reply {}
}
