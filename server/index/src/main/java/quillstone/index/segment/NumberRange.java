package quillstone.index.segment;

/** The documents of a segment that have a number in some range. */
public interface NumberRange {
  /** About how many they are, and 0 only if there are none. */
  int estimate();

  boolean contains(int doc);

  /** Whether {@link #retain} costs about as little as {@link #narrow}. */
  default boolean isShort() {
    return false;
  }

  /** Sets for each of so many documents a mark, which is negative unless it is among them. */
  default void mark(int[] docs, int count, int[] marks) {
    for (int i = 0; i < count; i++) {
      marks[i] = contains(docs[i]) ? 0 : -1;
    }
  }

  /**
   * Removes most other documents from the window, at a cost that does not depend on their number.
   */
  default void narrow(DocWindow window) {}

  /** Removes all other documents from the window. */
  default void retain(DocWindow window) {
    window.retainIf(this::contains);
  }

  /** Adds to {@code found} those that are in {@code among}, and perhaps others of them. */
  default void collect(DocWindow among, DocWindow found) {
    DocWindow left = found.spareCopyOf(among);
    retain(left);
    found.addAll(left);
  }
}
