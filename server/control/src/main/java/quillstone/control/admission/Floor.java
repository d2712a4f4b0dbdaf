package quillstone.control.admission;

import quillstone.control.log.Position;

/**
 * The most that a controller may have promised before it restarted. It acts as if it had.
 *
 * @param term it may have voted in any term up to this
 * @param end it may have acknowledged entries up to this
 */
public record Floor(long term, Position end) {
  /** Whether it may vote for a candidate, itself included. */
  public boolean allowsVote(long electionTerm, Position candidateEnd) {
    return electionTerm > term && candidateEnd.reaches(end);
  }

  public boolean allowsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }
}
