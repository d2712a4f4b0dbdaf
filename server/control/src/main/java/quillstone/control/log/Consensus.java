package quillstone.control.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/** One controller's part in the replicated log. The controller's loop calls it, and none blocks. */
public interface Consensus {
  /** The largest entry that the log of every release takes, less room for its own framing. */
  int MAX_ENTRY_BYTES = (2 << 20) - 256;

  /** What the log drives. One thread at a time calls it, and it need not be the loop. */
  interface Machine {
    /** Takes each committed entry in order. An entry that the log made for itself is empty. */
    void apply(Position position, byte[] entry);

    /** Says that the entry which is applied next makes these the voters. */
    default void seat(List<NodeId> voters) {}

    /** The voters as of the last entry or snapshot, or null if they have never changed. */
    default @Nullable List<NodeId> voters() {
      return null;
    }

    /** The effect of every entry applied so far. */
    byte[] snapshot();

    /** Takes the state of a snapshot, which may be another controller's. */
    void restore(byte[] snapshot);
  }

  /** Starts to feed the machine, from a snapshot or from the first entry. */
  void start(Machine machine);

  /** Offers an entry for the log. It is lost unless this controller is, and stays, the leader. */
  void propose(byte[] entry);

  Standing standing();

  /**
   * The entry that the log holds there, committed or not, or null if that is not at hand. It is
   * null too for one that changes the voters: others may have committed what follows it, so no read
   * may pass over it.
   */
  default byte @Nullable [] entryAt(long index) {
    return null;
  }

  /** The leader that this controller follows or is, if it knows of one. */
  default @Nullable NodeId leader() {
    return null;
  }

  /** Whether the log cannot be opened. */
  default boolean isShut() {
    return false;
  }

  /** Tells that a command has had to wait for the leader, which may have stopped. */
  default void doubtLeader() {}

  /** The voters by this controller's own log, or null if it goes by its settings alone. */
  default @Nullable List<NodeId> voters() {
    return null;
  }

  /**
   * Asks for one voter more or one less. Nothing happens unless this controller leads those voters,
   * and their last change is committed. If it is to go itself, it only hands the lead on.
   */
  default void changeVoters(List<NodeId> from, List<NodeId> to) {}

  /** Names nodes that may be controllers, for one whose log and settings are out of date. */
  default void suggest(List<NodeId> controllers) {}

  /** Names the cluster that the log turned out to be of. */
  default void belongTo(long cluster) {}

  /** Tells that a node is up, and what it remembers, which exposes an old disk. */
  default void witness(NodeId node, Memory memory) {}

  /** Why this controller holds back from voting, in sentences for an operator. */
  default List<String> waits() {
    return List.of();
  }

  /** Null if it has a leader. */
  default @Nullable Prospect prospect() {
    return null;
  }

  /**
   * Takes the operator's word that what this controller waits for is lost for good, unless it can
   * see that nothing is. Gives whether it goes on without that.
   *
   * @param clockMillis the time of day, which numbers the new era
   */
  default boolean acceptLoss(long clockMillis) {
    return false;
  }
}
