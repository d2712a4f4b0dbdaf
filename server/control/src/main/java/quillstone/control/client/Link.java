package quillstone.control.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.ControllerSet;
import quillstone.control.wire.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * The way to the controllers, and the node's one idea of who they are: those of its state, and
 * until it has one, those that it was referred to, or remembers, or was given.
 */
public final class Link {
  private final Loop loop;
  private final NodeId self;
  private final Network.Port<Request> port;
  private final List<NodeId> configured;

  /** Until the node has a state, they are the best guess, and no read is made. */
  private volatile List<NodeId> voters;

  private @Nullable ControllerSet set;
  private boolean hasState;
  private List<NodeId> remembered = List.of();
  private List<NodeId> referred = List.of();
  private volatile List<NodeId> addressed;

  private @Nullable NodeId leader;
  private long lastNumber;

  public Link(Loop loop, Network network, List<NodeId> controllers) {
    this.loop = loop;
    this.self = network.self();
    this.port = network.port(Request.PROTOCOL);
    configured = List.copyOf(controllers);
    voters = configured;
    addressed = configured;
  }

  /** Goes by the controllers of the node's state from now on. */
  void goBy(@Nullable ControllerSet latest) {
    if (!hasState || !Objects.equals(latest, set)) {
      hasState = true;
      set = latest;
      voters = latest == null ? configured : latest.voters();
      readdress();
    }
  }

  /** Takes those that the node stored before it started. They count until it has a state. */
  public void remember(List<NodeId> stored) {
    remembered = stored;
    readdress();
  }

  /** Sends to these as well, in place of any that were named before. */
  public void refer(List<NodeId> named) {
    if (!named.equals(referred)) {
      referred = named;
      readdress();
    }
  }

  private void readdress() {
    if (!hasState) {
      voters = !referred.isEmpty() ? referred : !remembered.isEmpty() ? remembered : configured;
    }
    addressed =
        Stream.of(
                set == null ? configured : set.involved(),
                hasState ? List.<NodeId>of() : remembered,
                referred)
            .flatMap(List::stream)
            .distinct()
            .toList();
  }

  public void toAll(Request request) {
    for (NodeId controller : addressed) {
      port.send(controller, request);
    }
  }

  /** Notes who spoke as the leader, and returns whether that is news. */
  public boolean follow(NodeId speaker) {
    boolean news = !speaker.equals(leader);
    leader = speaker;
    return news;
  }

  public void to(NodeId controller, Request request) {
    port.send(controller, request);
  }

  void toLeader(Request request) {
    if (leader == null) {
      toAll(request);
    } else {
      port.send(leader, request);
    }
  }

  /** The leader was slow to answer, so requests go to all until one speaks as the leader again. */
  void doubtLeader() {
    leader = null;
  }

  NodeId self() {
    return self;
  }

  /** The voters. It is the same instance until they may have changed. Any thread may call it. */
  public List<NodeId> controllers() {
    return voters;
  }

  /** The voters, and any that may be or become so. Any thread may call it. */
  public List<NodeId> addressed() {
    return addressed;
  }

  /**
   * Those that may speak for the cluster. A node with no state cannot tell: the controllers may
   * have gone back to a copy from before the change that it remembers.
   */
  public List<NodeId> candidates() {
    return hasState ? voters : addressed;
  }

  /** As the node's settings name them. */
  public List<NodeId> configured() {
    return configured;
  }

  /** Rises with each call, from a random start, so that no reply to an earlier process fits. */
  long nextNumber() {
    if (lastNumber == 0) {
      lastNumber = loop.random().nextLong(1, Long.MAX_VALUE / 2);
    }
    return ++lastNumber;
  }

  /** Fails the result if its time runs out, and then runs {@code cleanUp}. */
  void expire(CompletableFuture<?> result, long timeoutNanos, Runnable cleanUp) {
    Loop.Timer timer =
        loop.schedule(
            timeoutNanos,
            () ->
                result.completeExceptionally(
                    new TimeoutException("the controllers did not answer in time")));
    loop.when(result, _ -> timer.cancel(), _ -> cleanUp.run());
  }
}
