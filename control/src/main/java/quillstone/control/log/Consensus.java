package quillstone.control.log;

import java.util.List;

/** One controller's part in the replicated log. The controller's loop calls it, and none blocks. */
public interface Consensus {
  /** What the log drives. One thread at a time calls it, and it need not be the loop. */
  interface Machine {
    /** Takes each committed entry in order. An entry that the log made for itself is empty. */
    void apply(Position position, byte[] entry);

    /** The effect of every entry applied so far. */
    byte[] snapshot();

    /** Skips forward to a snapshot, which may be another controller's. */
    void restore(byte[] snapshot);
  }

  /** Starts to feed the machine, from a snapshot or from the first entry. */
  void start(Machine machine);

  /** Offers an entry for the log. It is lost unless this controller is, and stays, the leader. */
  void propose(byte[] entry);

  Standing standing();

  /** Tells of a committed position that some node remembers, which exposes an old disk. */
  default void witness(Position committed) {}

  /** Why this controller holds back from voting, in sentences for an operator. */
  default List<String> waits() {
    return List.of();
  }

  /** Takes the operator's word that what this controller waits for is lost for good. */
  default void acceptLoss() {}
}
