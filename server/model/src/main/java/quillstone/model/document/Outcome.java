package quillstone.model.document;

/** What became of a write or a read of one id. */
public sealed interface Outcome {
  /**
   * The write is durable on a majority, and every later query honours it.
   *
   * @param receipt of a takedown, the body that stands, which is the first if it was repeated.
   *     Otherwise empty.
   */
  record Written(Head head, boolean wasLive, byte[] receipt) implements Outcome {}

  /** The id's current state, which may be {@link Change#absent}. It can no longer be lost. */
  record Found(Change change) implements Outcome {}

  /** Nothing was written, and it never will be. */
  record Refused(Reason reason, String detail) implements Outcome {}

  /** The write may or may not take effect. */
  record Unknown(String detail) implements Outcome {}

  /** Why a request was refused. */
  enum Reason {
    VERSION_CONFLICT,
    TAKEN_DOWN,
    NO_MAJORITY,
    OVERLOADED,
    DISK_FULL,
    RESTORING
  }
}
