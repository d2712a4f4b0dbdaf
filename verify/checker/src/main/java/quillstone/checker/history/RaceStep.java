package quillstone.checker.history;

import org.jspecify.annotations.Nullable;

/**
 * One request of a race on one id, and its answer. Times are counts of the race's own events.
 *
 * @param number unique in the race, from 1. It is what the step writes
 * @param argument an external version, or the {@linkplain Fields#writer writer} that must be the
 *     latest
 * @param shown the document that a read gave or an update made, if it got one
 */
public record RaceStep(
    int number,
    Kind kind,
    long argument,
    long sentAt,
    long answeredAt,
    int status,
    @Nullable Fields shown) {
  /** What a step asks. */
  public enum Kind {
    GET,
    PUT,
    DELETE,
    CREATE,
    PUT_IF_UNCHANGED,
    DELETE_IF_UNCHANGED,
    UPDATE_LEFT,
    UPSERT_RIGHT,
    PUT_EXTERNAL,
    PUT_EXTERNAL_GTE,
    /** An update that changes nothing, and is as final as any other. */
    NOOP;

    public boolean isUpdate() {
      return this == UPDATE_LEFT || this == UPSERT_RIGHT || this == NOOP;
    }

    public boolean isVersioned() {
      return this == PUT_EXTERNAL || this == PUT_EXTERNAL_GTE;
    }
  }

  /**
   * A document: the numbers of the steps that last set each field, or 0. Every write sets {@code
   * writer}, and a put sets all three.
   */
  public record Fields(int writer, int left, int right) {}
}
