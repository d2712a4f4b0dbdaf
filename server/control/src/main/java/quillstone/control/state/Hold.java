package quillstone.control.state;

import java.time.Instant;
import quillstone.model.cluster.Member;
import quillstone.model.wire.Tag;

/**
 * An operator's word that some replicas are to stay where they are. It decides only when a move is
 * proposed, so no promise rests on it, or on the clock that ends it.
 *
 * @param name of the node or the rack, and empty for a hold of all moves
 * @param untilMillis the time of day at which the leader ends it
 * @param process for a leave, the one that is to stop, or 0 if that is not known
 */
public record Hold(Kind kind, String name, long untilMillis, long process) {
  /** What is held. */
  public enum Kind {
    @Tag(0)
    NODE,
    @Tag(1)
    RACK,
    @Tag(2)
    MOVES,
    /** A node's leave to stop. It also ends once the node's next process does its whole part. */
    @Tag(3)
    LEAVE
  }

  public boolean covers(Member member) {
    return switch (kind) {
      case NODE, LEAVE -> name.equals(member.id().name());
      case RACK -> name.equals(member.rack());
      case MOVES -> true;
    };
  }

  public boolean is(Kind otherKind, String otherName) {
    return kind == otherKind && name.equals(otherName);
  }

  public String describe() {
    String what =
        switch (kind) {
          case NODE -> name + " is held";
          case RACK -> "rack " + name + " is held";
          case MOVES -> "all moves are held";
          case LEAVE -> name + " has leave to stop";
        };
    return what + " until " + Instant.ofEpochSecond(untilMillis / 1000);
  }
}
