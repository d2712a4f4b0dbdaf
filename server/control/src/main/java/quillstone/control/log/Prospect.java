package quillstone.control.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/**
 * What a controller that has no leader would do in an election.
 *
 * @param voters those that it goes by, in order of name
 * @param end of its own log
 * @param floor it votes for no log that ends before this, or for none at all if this is null
 */
public record Prospect(List<NodeId> voters, Position end, @Nullable Position floor) {
  /** The candidate may be this controller itself. */
  public boolean wouldVoteFor(Prospect candidate) {
    return floor != null
        && voters.equals(candidate.voters)
        && candidate.end.reaches(floor.max(end));
  }
}
