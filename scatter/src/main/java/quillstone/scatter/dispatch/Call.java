package quillstone.scatter.dispatch;

import java.util.List;

/**
 * The attempts that went to a peer in one request, in the order of its items.
 *
 * @param sentNanos on the {@link Ticker#awakeNanos} clock
 */
record Call(long id, long sentNanos, List<Attempt> attempts) {
  /** Notes that the peer has got as far as this item. */
  void overtake(int item) {
    for (int i = 0; i < item; i++) {
      attempts.get(i).overtaken = true;
    }
  }
}
