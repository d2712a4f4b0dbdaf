package quillstone.simulation.fault;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.message.Reply;
import quillstone.simulation.oracle.Promise;
import quillstone.testkit.world.Fabric.Envelope;

/**
 * Checks that a node whose disk was left alone restarts with all that it confirmed. Recovery makes
 * up for one log that falls short, so clients would notice only when two did so together.
 */
final class LogWatch {
  private final Map<NodeId, LogPosition> confirmed = new HashMap<>();

  /** Those seen before. A request may be repeated or forwarded long after it was made. */
  private final Set<ShardCommand.Boot> boots = new HashSet<>();

  void diskChanged(NodeId node) {
    confirmed.remove(node);
  }

  void sent(Envelope envelope) {
    switch (MessageKind.payload(envelope)) {
      case Reply.Stored stored ->
          confirmed.merge(envelope.from(), stored.position(), LogPosition::max);
      case ShardCommand.Boot boot when boots.add(boot) -> check(boot);
      default -> {}
    }
  }

  private void check(ShardCommand.Boot boot) {
    LogPosition promised = confirmed.getOrDefault(boot.node(), LogPosition.START);
    if (boot.logEnd().isBefore(promised)) {
      throw Promise.CONFIRMED_MEANS_DURABLE.broken(boot + " follows a confirmation of " + promised);
    }
  }
}
