package quillstone.control.placement;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.NodeId;

/**
 * What the planner knows of the nodes from their heartbeats.
 *
 * @param unansweredNanos for how long a node has said that a peer does not answer it
 * @param failingNanos for how long it has said that its disk is stalled or refuses writes
 * @param isFull whether it says that its disk is at its reserve
 */
public record NodeReports(
    ToLongFunction<NodeId> silentNanos,
    ToLongBiFunction<NodeId, NodeId> unansweredNanos,
    ToLongFunction<NodeId> failingNanos,
    Predicate<NodeId> isFull,
    Function<NodeId, Vitals> vitals) {}
