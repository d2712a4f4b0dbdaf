package quillstone.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.security.RevocationMessage.Answer;
import quillstone.security.RevocationMessage.Question;

/**
 * Spreads revocations of API keys through the cluster, and tells whether this node has learned
 * them.
 *
 * <p>Each second a node compares its set with that of every controller's node, and whichever lacks
 * something takes it. The controllers' log has no part in that, so it needs no leader and outlasts
 * {@code accept-loss}. While most controllers are silent, a node compares with some peers too.
 *
 * <p>A node that starts, or wakes from a pause, may have missed a revocation. It is
 * <em>informed</em> once a majority of the controllers has answered it, with an informed node among
 * those that have. Either alone will do once every running node has had time to speak. Silence
 * never undoes that, since an outage must not stop searches.
 *
 * <p>Owned by its loop. Any thread may call {@link #revoke}, {@link #isRevoked} and {@link
 * #isInformed}.
 */
final class RevocationGossip {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** A controller of 1,000 nodes thus gets 1,000 questions a second, of about 20 bytes. */
  private static final int TICKS_PER_ROUND = 4;

  /** Time for two rounds of every node that runs, and for it to connect again. */
  private static final int TICKS_OF_SILENCE = 12;

  /** Longer than a collection or a busy machine holds a loop up. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(5_000);

  private final Loop loop;
  private final NodeId self;
  private final Network.Port<RevocationMessage> port;
  private final Supplier<List<NodeId>> controllers;
  private final Supplier<List<NodeId>> members;
  private final RevokedKeys revoked;

  /** The tick of each controller's latest answer, since this node began to learn. */
  private final Map<NodeId, Long> answeredAt = new HashMap<>();

  private long nonce;

  /** Since this node began to learn. */
  private long ticks;

  private boolean heardInformed;
  private boolean wasInformed;
  private volatile boolean informed;
  private volatile long tickedNanos;

  private RevocationGossip(
      Loop loop,
      Network network,
      Disk disk,
      Supplier<List<NodeId>> controllers,
      Supplier<List<NodeId>> members) {
    this.loop = loop;
    this.self = network.self();
    this.port = network.port(RevocationMessage.PROTOCOL);
    this.controllers = controllers;
    this.members = members;
    this.revoked = new RevokedKeys(loop, disk);
  }

  /**
   * Starts to learn.
   *
   * @param members in an order that all nodes share. Until this one has joined, a few other nodes
   * @param listed the revocations in this node's own list of keys
   */
  static RevocationGossip start(
      Loop loop,
      Network network,
      Disk disk,
      Supplier<List<NodeId>> controllers,
      Supplier<List<NodeId>> members,
      Collection<Long> listed) {
    var gossip = new RevocationGossip(loop, network, disk, controllers, members);
    loop.execute(
        () -> {
          var _ = gossip.revoked.addAll(listed);
          gossip.revoked.load(
              () -> {
                network.listen(RevocationMessage.PROTOCOL, loop, gossip::receive);
                gossip.beginToLearn();
                gossip.tick();
              });
        });
    return gossip;
  }

  void revoke(Collection<Long> fingerprints) {
    loop.execute(
        () -> {
          if (revoked.addAll(fingerprints)) {
            askAround();
          }
        });
  }

  boolean isRevoked(long fingerprint) {
    return revoked.contains(fingerprint);
  }

  /** After a pause, a request may be read before the loop has run. */
  boolean isInformed() {
    return !hasPaused() && informed;
  }

  private boolean hasPaused() {
    return loop.nanos() - tickedNanos > PAUSE_NANOS;
  }

  private void beginToLearn() {
    wasInformed |= informed;
    informed = false;
    heardInformed = false;
    answeredAt.clear();
    ticks = 0;
    nonce = loop.random().nextLong();
    tickedNanos = loop.nanos();
  }

  private void tick() {
    if (hasPaused()) {
      beginToLearn();
    }
    tickedNanos = loop.nanos();
    ticks++;
    reconsider();
    if (!informed || ticks % TICKS_PER_ROUND == 0) {
      askAround();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void askAround() {
    Set<NodeId> asked = new LinkedHashSet<>(controllers.get());
    if (ticks > TICKS_PER_ROUND
        && !isMajority(
            answeredAt.values().stream().filter(at -> ticks - at <= TICKS_PER_ROUND + 1).count())) {
      // The 1st, 2nd, 4th and so on after this node: few connections, and news needs few hops.
      List<NodeId> ring = members.get();
      int own = ring.indexOf(self);
      if (own < 0) {
        asked.addAll(ring);
      }
      for (int step = 1; step < ring.size(); step *= 2) {
        asked.add(ring.get((own + step) % ring.size()));
      }
    }
    var question = new Question(nonce, revoked.digest(), /* inReturn= */ false);
    asked.forEach(node -> port.send(node, question));
  }

  private void receive(NodeId from, RevocationMessage message) {
    switch (message) {
      case Question(long asked, long digest, boolean inReturn) -> {
        boolean same = digest == revoked.digest();
        port.send(from, new Answer(asked, isInformed(), same ? List.of() : revoked.all()));
        // A node that has not joined knows of no peer but those that come to it.
        if (!inReturn && !(same && informed)) {
          port.send(from, new Question(nonce, revoked.digest(), /* inReturn= */ true));
        }
      }
      case Answer answer -> {
        var _ = revoked.addAll(answer.revoked());
        if (answer.nonce() == nonce) {
          heardInformed |= answer.informed();
          if (controllers.get().contains(from)) {
            answeredAt.put(from, ticks);
          }
          reconsider();
        }
      }
    }
  }

  private void reconsider() {
    answeredAt.keySet().retainAll(controllers.get());
    boolean heardMajority = isMajority(answeredAt.size());
    if ((heardMajority && heardInformed)
        || (ticks > TICKS_OF_SILENCE && (heardMajority || heardInformed || wasInformed))) {
      informed = true;
    }
  }

  private boolean isMajority(long count) {
    return count > controllers.get().size() / 2;
  }
}
