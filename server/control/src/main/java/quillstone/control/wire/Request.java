package quillstone.control.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.control.state.KeptState;
import quillstone.control.status.Fitness;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** What a node sends to a controller. In each, {@code known} is where the node's state stands. */
public sealed interface Request {
  Protocol<Request> PROTOCOL = new Protocol<>(1, Protocol.Traffic.CONTROL, Codec.of(Request.class));

  /**
   * Goes to every controller, so that a new leader knows at once who is alive.
   *
   * @param memory may be ahead of {@code known}, since it outlasts a restart
   * @param boot the boot number that this process was given, or 0 before it has one
   * @param logEnd of its durable data log
   * @param waits what the node's replicas are waiting for, in sentences for an operator
   * @param controllers as the node was given them
   * @param problems what the node knows of that keeps health from green
   * @param fitness null if the node does not say
   * @param unreached the data nodes that its coordinator's writes do not reach, and the voters that
   *     its controller does not hear
   * @param heapBytes the node's heap, or 0 if it does not say
   * @param kept of the state that its disk has, or null if it has none
   */
  @Tag(1)
  record Heartbeat(
      Member member,
      Memory memory,
      Position known,
      long boot,
      LogPosition logEnd,
      List<String> waits,
      List<NodeId> controllers,
      List<HealthProblem> problems,
      @Added(1) @Nullable Fitness fitness,
      @Added(2) List<NodeId> unreached,
      @Added(3) long heapBytes,
      @Added(10) KeptState.@Nullable Stamp kept,
      @Added(11) @Nullable Vitals vitals)
      implements Request {
    /** A node stores a change of the catalog at once, and its memory only now and then. */
    public Memory furthest() {
      return kept == null
          ? memory
          : new Memory(memory.cluster(), memory.position().max(kept.position()));
    }
  }

  /** Asks how far the log may be committed. */
  @Tag(2)
  record Read(long round, long cluster, Position known) implements Request {}

  /** Asks for a command to be applied. A follower passes it on to the leader. */
  @Tag(3)
  record Submit(Order order, long cluster, Position known) implements Request {}

  /**
   * Asks who is alive, and what the cluster is waiting for.
   *
   * @param mayReuse whether an answer from the last heartbeat period will do
   */
  @Tag(4)
  record Inspect(long number, boolean mayReuse) implements Request {}

  /**
   * The operator's override for controllers that wait. It is answered like an inspection.
   *
   * @param stampNanos from that controller's answer to an inspection a moment ago. One that was
   *     away at the time must not act on it when it returns
   * @param clockMillis the sender's time of day, so that all controllers number the new era alike
   * @param without the data nodes whose word on the catalog is not to be waited for
   */
  @Tag(5)
  record AcceptLoss(long number, long stampNanos, long clockMillis, @Added(1) List<NodeId> without)
      implements Request {}

  /** Answers a {@link Reply.Recall}. */
  @Tag(10)
  record Recollection(KeptState kept) implements Request {}
}
