package quillstone.model.document;

import org.jspecify.annotations.Nullable;

/** What became of a write or a read of one id. */
public sealed interface Outcome {
  String EARLIER_FAILED = "an earlier action on this id must be sent again first: ";

  /**
   * The write is durable on a majority, and every later query honours it.
   *
   * @param receipt of a takedown, the body that stands, which is the first if it was repeated.
   *     Otherwise empty.
   * @param overwritten whether another write has replaced it already. If that is the next of its
   *     call, it has lent it its version
   * @param offsite of a takedown, whether its lineage's standbys all have it. Null with none
   * @param inDoubt whether it was overtaken and cannot tell what it replaced. It then says that it
   *     neither created nor deleted a document
   */
  record Written(
      Head head,
      boolean wasLive,
      byte[] receipt,
      boolean overwritten,
      @Nullable Boolean offsite,
      boolean inDoubt)
      implements Outcome {
    public Written(Head head, boolean wasLive, byte[] receipt, boolean overwritten) {
      this(head, wasLive, receipt, overwritten, null, false);
    }

    public Written(Head head, boolean wasLive, byte[] receipt) {
      this(head, wasLive, receipt, false);
    }

    /** For a takedown that has found a document after all. */
    public Written asLive() {
      return new Written(head, true, receipt, false, offsite, inDoubt);
    }

    public Written withOffsite(boolean inAll) {
      return new Written(head, wasLive, receipt, overwritten, inAll, inDoubt);
    }
  }

  /** The id's current state, which may be {@link Change#absent}. It can no longer be lost. */
  record Found(Change change) implements Outcome {}

  /** Nothing was written, and it never will be. */
  record Refused(Reason reason, String detail) implements Outcome {
    public static Refused takenDown(String id) {
      return new Refused(Reason.TAKEN_DOWN, "[" + id + "] was taken down");
    }

    public static Refused notYetRestored() {
      return new Refused(
          Reason.RESTORING, "the index is being restored, and this document may be still to come");
    }
  }

  /**
   * The write may or may not take effect.
   *
   * @param wasLive of a takedown, whether it found a document. Another try may find only this one
   */
  record Unknown(String detail, boolean wasLive) implements Outcome {
    public Unknown(String detail) {
      this(detail, false);
    }
  }

  /**
   * What the later puts and deletes of this write's id in the same call get, or null if they go on.
   * A client sends again what failed for the moment, which would undo any of them that was stored.
   */
  default @Nullable Refused refusalOfLaterWrites() {
    return switch (this) {
      case Refused(Reason reason, String why) ->
          reason.isPassing() ? new Refused(reason, EARLIER_FAILED + why) : null;
      case Unknown(String why, _) -> new Refused(Reason.OVERLOADED, EARLIER_FAILED + why);
      case Written _, Found _ -> null;
    };
  }

  /** Whether it is to be tried again, once its name has been looked up again. */
  default boolean isIndexChanged() {
    return this instanceof Refused refused && refused.reason() == Reason.INDEX_CHANGED;
  }

  /** Why a request was refused. */
  enum Reason {
    VERSION_CONFLICT,
    TAKEN_DOWN,
    NO_MAJORITY,
    OVERLOADED,
    DISK_FULL,
    RESTORING,

    /**
     * The collection has changed or gone since its name was looked up, which must be done again.
     */
    INDEX_CHANGED;

    /** Whether the same request may be taken later. */
    boolean isPassing() {
      return switch (this) {
        case VERSION_CONFLICT, TAKEN_DOWN -> false;
        case NO_MAJORITY, OVERLOADED, DISK_FULL, RESTORING, INDEX_CHANGED -> true;
      };
    }
  }
}
