package quillstone.model.schema;

import quillstone.model.wire.Tag;

/**
 * Says that a collection is a whole copy of another, but for what has been written there since.
 *
 * @param source the other's id, which may have been deleted
 * @param since the copy lacks no acknowledged write of the source that has an earlier view
 * @param revision the view that both were last moved to for the copy's sake
 */
public record CopyOrigin(int source, long since, Stage stage, long revision) {
  /** How far the copy is. */
  public enum Stage {
    /** Its reindex has not ended well yet, so it may lack anything. */
    @Tag(0)
    COPYING,
    @Tag(1)
    COPIED,
    /** An alias is about to move to it, so each write is copied before it is acknowledged. */
    @Tag(2)
    FOLLOWING,
    /** An alias has moved between the two, at the revision. */
    @Tag(3)
    SWAPPED
  }

  public CopyOrigin in(Stage next) {
    return new CopyOrigin(source, since, next, revision);
  }

  /**
   * Whether a write that began under this revision of the source must be copied by its coordinator.
   */
  public boolean awaitsWriteFrom(long sourceRevision) {
    return stage == Stage.FOLLOWING || sourceRevision < revision;
  }
}
