package quillstone.model.search;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * Why an answer lacks shards, as its coordinator judges it. It is for people, and no decision rests
 * on it.
 *
 * @param round the first that lacked them, or the stage that the search was in if none did
 * @param cause one of few phrases, so that answers can be counted by it
 * @param nodes those that could have answered for one of the missing copysets
 * @param hadMillis how long the search had, from when its coordinator took it up
 */
public record Shortfall(String round, String cause, List<Node> nodes, long hadMillis) {
  /** A node, and a word for what it was doing. */
  public record Node(NodeId id, String state) {}
}
