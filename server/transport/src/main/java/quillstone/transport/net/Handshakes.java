package quillstone.transport.net;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;

/**
 * Decides which connections may carry messages. Thread-safe.
 *
 * <p>Invariant: both ends are of one cluster, and each is the only process that the other talks
 * with under its name. Addresses pass from node to node and names repeat between clusters, so
 * neither proves anything. A peer that is refused changes nothing here, not even an address.
 */
final class Handshakes {
  private final NodeIdentity self;
  private final long process = new SecureRandom().nextLong();
  private final AtomicLong cluster;
  private final LinkSecurity security;
  private final AddressBook addresses;
  private final PeerProcesses peers;
  private final Refusals refusals;
  private final BiConsumer<Hello, Channel> onAccepted;

  Handshakes(
      NodeIdentity self,
      LinkSecurity security,
      AddressBook addresses,
      PeerProcesses peers,
      Refusals refusals,
      BiConsumer<Hello, Channel> onAccepted) {
    this.self = self;
    this.cluster = new AtomicLong(self.cluster());
    this.security = security;
    this.addresses = addresses;
    this.peers = peers;
    this.refusals = refusals;
    this.onAccepted = onAccepted;
  }

  /** Returns whether that is news. */
  boolean belongTo(long joined) {
    return cluster.getAndSet(joined) != joined;
  }

  void sendHello(Channel channel, NodeId to, @Nullable Lane lane) {
    if (!security.vouchesFor(channel, to)) {
      var refusal = new MalformedException("the listener lacks the certificate of " + to);
      channel.pipeline().fireExceptionCaught(refusal);
      throw refusal;
    }
    Frames.write(channel, new Hello(introduction(), to, lane).toFrame());
  }

  /** The listener's side. */
  @Nullable PeerProcess readHello(WireReader frame, Channel channel) {
    Hello hello = Hello.read(frame);
    Introduction caller = hello.from();
    if (!hello.to().equals(self.name())) {
      throw new MalformedException(
          caller.name() + " called for " + hello.to() + ", and this is " + self.name());
    }
    requireCertificate(channel, caller);
    Introduction own = introduction();
    if (!own.isOfOneClusterWith(caller)) {
      Frames.write(channel, new Hello.Answer(own, null).toFrame());
      refusals.note(describeStranger(own, caller));
      return null;
    }
    PeerProcess holder = peers.claim(caller, channel);
    if (!holder.is(caller)) {
      Frames.write(channel, new Hello.Answer(own, holder.address()).toFrame());
      refusals.noteClash(caller.name(), holder.address(), caller.address());
      return null;
    }
    Frames.write(channel, new Hello.Answer(own, null).toFrame());
    addresses.announce(caller.name(), caller.address());
    refusals.noteAcceptance(caller.name());
    onAccepted.accept(hello, channel);
    return holder;
  }

  /** The caller's side. */
  @Nullable PeerProcess readAnswer(WireReader frame, Channel channel) {
    Hello.Answer answer = Hello.Answer.read(frame);
    Introduction listener = answer.from();
    requireCertificate(channel, listener);
    Introduction own = introduction();
    if (!own.isOfOneClusterWith(listener)) {
      if (own.sharesControllersWith(listener)) {
        // It is no stranger at a reused address: it is this node that does not belong.
        refusals.noteObjection(
            listener.name(),
            ClusterIds.describeMismatch(own.name(), own.cluster(), listener.cluster()));
      } else {
        refusals.note(describeStranger(own, listener));
      }
      return null;
    }
    if (answer.nameHolder() != null) {
      refusals.noteObjection(
          listener.name(),
          "another process goes by the name %s, at %s: stop it, or give this node another name"
              .formatted(own.name(), answer.nameHolder()));
      return null;
    }
    refusals.noteAcceptance(listener.name());
    PeerProcess holder = peers.claim(listener, channel);
    if (!holder.is(listener)) {
      refusals.noteClash(listener.name(), holder.address(), listener.address());
      return null;
    }
    return holder;
  }

  void noteFailure(String reason) {
    refusals.note(reason);
  }

  private void requireCertificate(Channel channel, Introduction peer) {
    if (!security.vouchesFor(channel, peer.name())) {
      throw new MalformedException("the peer lacks the certificate of " + peer.name());
    }
  }

  private Introduction introduction() {
    return new Introduction(
        self.name(), self.address(), process, cluster.get(), addresses.ofControllers());
  }

  private static String describeStranger(Introduction own, Introduction peer) {
    String who = peer.name() + " at " + peer.address();
    return (own.cluster() != 0 && peer.cluster() != 0)
        ? "%s belongs to cluster %x, and this node to %x"
            .formatted(who, peer.cluster(), own.cluster())
        : "%s has the controllers %s, and this node %s: if they are of one cluster, give both the same `controllers`"
            .formatted(who, peer.controllers(), own.controllers());
  }
}
