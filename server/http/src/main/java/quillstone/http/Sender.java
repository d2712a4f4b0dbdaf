package quillstone.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Requester;

/**
 * The client that waits for one request's answer. Stock clients hang up after 10 or 30 s of
 * silence, and some then send the request again. So a long write must not be silent, and must not
 * be stored once its sender may have gone.
 *
 * <p>Any thread may call the public methods. The connection's event loop owns the rest.
 */
public final class Sender implements Requester {
  private final Channel channel;
  private final ServerClock clock;
  private final long silentSinceNanos;
  private final EarlyAnswer earlyAnswer;
  private final PeerState peer;
  private final CompletableFuture<Void> hungUp = new CompletableFuture<>();
  private volatile boolean keptWaiting;
  private volatile Runnable onFailure = () -> {};

  Sender(Channel channel, Exchange exchange, long silentSinceNanos, ServerClock clock) {
    this.clock = clock;
    this.channel = channel;
    this.silentSinceNanos = silentSinceNanos;
    this.earlyAnswer = new EarlyAnswer(channel, exchange, clock, silentSinceNanos);
    this.peer = new PeerState(channel, exchange, earlyAnswer);
  }

  /** How long it may have waited, counting any pause here and any wait for room for its body. */
  public long silentNanos() {
    return clock.nanos() - silentSinceNanos;
  }

  @Override
  public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
    return keptWaiting
        ? earlyAnswer.probed().thenCompose(_ -> peer.isOpen()).exceptionally(_ -> false)
        : peer.isOpen();
  }

  @Override
  public void onHangUp(Runnable listener) {
    var _ = hungUp.thenRun(listener);
  }

  /** Runs just before an error is sent, as it may be in place of an answer that finds no room. */
  public void onFailure(Runnable listener) {
    onFailure = listener;
  }

  void noteFailure() {
    onFailure.run();
  }

  public boolean hasHungUp() {
    return hungUp.isDone();
  }

  /**
   * This sender, taken to have gone after so much silence. A proxy may hide its hang-up, and an
   * answer whose status is not yet known has no bytes with which to find out.
   */
  public Requester givingUpAfterSilenceOf(Duration silence) {
    return unless(_ -> silentNanos() >= silence.toNanos());
  }

  /**
   * This sender, taken to have gone once its writes have stood still for so long. A partition may
   * have swallowed both our spaces and its hang-up.
   */
  public Requester givingUpAfterStallOf(Duration stall) {
    return unless(stalledNanos -> stalledNanos >= stall.toNanos());
  }

  /**
   * Promises a 200 with JSON, which begins as an {@link EarlyAnswer} if it is slow to come. Only a
   * write may call this, since it is first in its connection.
   *
   * @return completes once any silence so far has been probed, and fails if the sender has hung up
   */
  public CompletableFuture<Void> keepWaiting() {
    keptWaiting = true;
    channel.eventLoop().execute(earlyAnswer::start);
    CompletableFuture<Void> probed = earlyAnswer.probed();
    // Not on the event loop, since the caller goes on to handle a large body.
    return probed.isDone() ? probed : probed.thenRunAsync(this::requirePresent);
  }

  /** The same for a read, which stays silent if other answers may have to leave before its own. */
  public void keepWaitingUnlessPipelined() {
    channel.eventLoop().execute(earlyAnswer::start);
  }

  void requirePresent() {
    if (!channel.isActive() || hasHungUp()) {
      throw ApiException.overloaded("the client hung up before the request could begin");
    }
  }

  void noteHangUp() {
    earlyAnswer.end();
    hungUp.complete(null);
  }

  /** What is still to be written of the response. */
  HttpObject restOf(FullHttpResponse response) {
    return earlyAnswer.restOf(response);
  }
}
