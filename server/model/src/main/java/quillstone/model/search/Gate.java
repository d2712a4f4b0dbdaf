package quillstone.model.search;

/** Says which requests a coordinator turns away before they are parsed. Any thread may call it. */
public interface Gate {
  /** Turns nothing away. */
  Gate OPEN =
      new Gate() {
        @Override
        public boolean admitsSearch(long waitedNanos, long timeoutNanos) {
          return true;
        }

        @Override
        public boolean admitsPut() {
          return true;
        }

        @Override
        public boolean isRefusing() {
          return false;
        }
      };

  /**
   * Whether a search is worth parsing. It may still be refused afterwards.
   *
   * @param waitedNanos how long it has been on this machine, unread
   */
  boolean admitsSearch(long waitedNanos, long timeoutNanos);

  /** Whether a put may begin. Deletes and takedowns do not ask. */
  boolean admitsPut();

  /** Whether so many searches are being refused, and for so long, that the processors are full. */
  boolean isRefusing();

  /** What a search that begins now keeps from the shards. */
  default Margin margin() {
    return Margin.USUAL;
  }

  /** Whether a search that has just run out of time did so for want of capacity. */
  default boolean isOverloaded() {
    return isRefusing();
  }
}
