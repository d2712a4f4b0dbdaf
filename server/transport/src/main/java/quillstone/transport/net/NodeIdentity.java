package quillstone.transport.net;

import java.util.Map;
import quillstone.model.cluster.NodeId;

/**
 * What a node knows of itself when it starts.
 *
 * @param address where other nodes are told to reach it
 * @param cluster the one that its data folder belongs to, or 0 if the folder is new
 * @param controllers as its settings give them
 */
public record NodeIdentity(
    NodeId name, Address address, long cluster, Map<NodeId, Address> controllers) {}
