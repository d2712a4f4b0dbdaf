package quillstone.model.runtime;

import quillstone.model.cluster.NodeId;

/**
 * One node's view of the network. A message may be lost, delayed, duplicated or reordered, and the
 * sender is not told. It is never corrupted. A node may send to itself.
 */
public interface Network {
  /** Sends one protocol's messages. Any thread may call it, and it never blocks. */
  interface Port<M> {
    /** The message, and any array in it, must not change afterwards. */
    void send(NodeId to, M message);
  }

  /** Takes one protocol's messages. */
  interface Receiver<M> {
    void receive(NodeId from, M message);
  }

  NodeId self();

  /** Returns a port for sending. Any number may be open for one protocol. */
  <M> Port<M> port(Protocol<M> protocol);

  /** Delivers the protocol's messages on the loop. A protocol has one receiver on a node. */
  <M> void listen(Protocol<M> protocol, Loop loop, Receiver<M> receiver);
}
