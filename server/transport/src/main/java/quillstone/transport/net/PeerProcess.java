package quillstone.transport.net;

import io.netty.channel.Channel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import quillstone.model.cluster.NodeId;

/** One run of another node, and the connections with it. Thread-safe. */
final class PeerProcess {
  /** As long as the controllers take to count a node as down: eight heartbeats. */
  static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Introduction introduction;
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private volatile long heardNanos = System.nanoTime();

  PeerProcess(Introduction introduction) {
    this.introduction = introduction;
  }

  NodeId name() {
    return introduction.name();
  }

  Address address() {
    return introduction.address();
  }

  boolean is(Introduction other) {
    return introduction.process() == other.process();
  }

  void add(Channel channel) {
    channels.add(channel);
    var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
    noteHeard();
  }

  void noteHeard() {
    heardNanos = System.nanoTime();
  }

  /** A process that has ended has closed its connections. One whose machine is gone is silent. */
  boolean isLive() {
    return channels.stream().anyMatch(Channel::isActive)
        && System.nanoTime() - heardNanos < SILENCE_NANOS;
  }

  void hangUp() {
    for (Channel channel : channels) {
      var _ = channel.close();
    }
  }
}
