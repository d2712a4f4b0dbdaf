package quillstone.control.log;

import quillstone.model.wire.Tag;

/**
 * What one controller can vouch for at this moment.
 *
 * @param term no lower than any term in which it has voted or acknowledged an entry
 * @param bound a leader's commit index, or a follower's last log index. Either way, no entry past
 *     it has been committed with this controller's help.
 */
public record Standing(Rank rank, long term, long bound) {
  public static final Standing UNSURE = new Standing(Rank.UNSURE, 0, -1);

  /** How much its word counts. */
  public enum Rank {
    /** It has restarted and may have forgotten things, so it counts in no read. */
    @Tag(0)
    UNSURE,
    /** Also a candidate, or a leader that has yet to commit an entry in its own term. */
    @Tag(1)
    FOLLOWER,
    @Tag(2)
    LEADER
  }
}
