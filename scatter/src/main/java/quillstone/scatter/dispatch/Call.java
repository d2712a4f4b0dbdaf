package quillstone.scatter.dispatch;

import java.util.List;

/**
 * The attempts that went to a peer in one request, in the order of its items.
 *
 * @param sentNanos on the {@link Ticker#awakeNanos} clock
 */
record Call(long id, long sentNanos, List<Attempt> attempts) {}
