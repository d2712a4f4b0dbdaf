package quillstone.scatter.dispatch;

import quillstone.model.cluster.NodeId;
import quillstone.scatter.message.Level;

/** The leaf or the relay of a node. */
record Target(NodeId node, Level level) {}
