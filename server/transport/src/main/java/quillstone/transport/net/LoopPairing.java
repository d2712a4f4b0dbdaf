package quillstone.transport.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.transport.thread.ThreadLoop;

/**
 * Makes a connection the private line between a loop here and a loop of the peer. Each then reads
 * and writes the socket itself, which saves waking two socket threads for every message.
 *
 * <p>The handshake runs on a socket thread. The caller's end then moves to the loop that wanted to
 * send, and the listener's to the loop that takes the first message. Each end announces the
 * protocols that its loop takes, and the other sends those on this connection. Only speed depends
 * on any of this: a message that comes on some other thread is still handed to its loop.
 *
 * <p>Owned by whichever thread has the channel.
 */
final class LoopPairing {
  /** Starts an announcement, in place of a protocol's id. */
  static final int ANNOUNCEMENT = 0;

  private static final AttributeKey<LoopPairing> KEY = AttributeKey.valueOf("pairing");
  private static final Codec<Announcement> CODEC = Codec.of(Announcement.class);

  private record Announcement(Map<Integer, Lane> protocols) {}

  /** The network's side of one pairing. */
  interface Routes {
    Map<Integer, Lane> protocolsOf(ThreadLoop loop);

    /** From now on the loop is to send the peer this protocol on the pairing's channel. */
    void open(ThreadLoop loop, int protocol, Lane lane);
  }

  private final Channel channel;
  private final Routes routes;
  private final List<Runnable> held = new ArrayList<>();
  private boolean moving;
  private @Nullable ThreadLoop own;
  private Map<Integer, Lane> takenByPeer = Map.of();

  /** Call it on the channel's thread, before any frame follows the handshake. */
  LoopPairing(Channel channel, Routes routes) {
    this.channel = channel;
    this.routes = routes;
    channel.attr(KEY).set(this);
  }

  /** Null for a connection that all threads share. */
  static @Nullable LoopPairing of(Channel channel) {
    return channel.attr(KEY).get();
  }

  /**
   * Hands a message to its loop. Those that come before the move wait for it, or their replies
   * would find no way back and open another connection.
   */
  void deliver(ThreadLoop loop, Runnable delivery) {
    if (own != null) {
      loop.execute(delivery);
      return;
    }
    held.add(() -> loop.execute(delivery));
    if (!moving) {
      var _ = moveTo(loop);
    }
  }

  /** Completes once the loop has the channel. Call it once. */
  CompletableFuture<Channel> moveTo(ThreadLoop loop) {
    moving = true;
    var moved = new CompletableFuture<Channel>();
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> loop.eventLoop().register(channel).addListener(_ -> arrive(loop, moved)));
    return moved;
  }

  void readAnnouncement(WireReader frame) {
    takenByPeer = CODEC.read(frame).protocols;
    frame.expectEnd();
    openRoutes();
  }

  private void arrive(ThreadLoop loop, CompletableFuture<Channel> moved) {
    if (!channel.isActive()) {
      moved.completeExceptionally(new ClosedChannelException());
      return;
    }
    own = loop;
    var announcement = new Announcement(routes.protocolsOf(loop));
    Frames.write(channel, Frames.encode(ANNOUNCEMENT, CODEC, announcement));
    openRoutes();
    held.forEach(Runnable::run);
    held.clear();
    moved.complete(channel);
  }

  private void openRoutes() {
    ThreadLoop loop = own;
    if (loop != null) {
      takenByPeer.forEach((protocol, lane) -> routes.open(loop, protocol, lane));
    }
  }
}
