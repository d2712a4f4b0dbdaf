package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quillstone.control.state.Batons;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;

/**
 * A coordinator's way to the {@link StandbyInbox} of other clusters. Any thread may call it, and no
 * call blocks. Each is safe to repeat, and completes normally within its timeout: with nothing if
 * it is done, and otherwise with the obstacle.
 */
public interface StandbyLinks {
  String LATE = "no answer in time";

  /** The token that a standby holds, unless there is an obstacle. */
  record Holding(long token, Optional<String> obstacle) {
    public static Holding of(long token) {
      return new Holding(token, Optional.empty());
    }

    public static Holding unknown(String obstacle) {
      return new Holding(Batons.NO_TOKEN, Optional.of(obstacle));
    }
  }

  /** Has the standby take this baton's token, if its own fits. */
  CompletableFuture<Holding> offer(Standby.Link link, Batons.Baton baton, long timeoutNanos);

  /** Done once the other cluster has the takedowns durably. */
  CompletableFuture<Optional<String>> give(
      Standby.Link link, List<Write> takedowns, long timeoutNanos);

  /**
   * Done if the standby would take takedowns.
   *
   * @param covered the lineage whose earlier takedowns it has been given, or none
   */
  CompletableFuture<Optional<String>> greet(
      Standby.Link link, LineageIdentity covered, long timeoutNanos);

  /** Done once no restore will trust it. */
  CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos);

  /** Hears which links are in use. */
  default void keepOnly(List<Standby.Link> links) {}

  /** As {@link #give}, to all at once. */
  default CompletableFuture<Optional<String>> giveAll(
      List<Standby> standbys, List<Write> takedowns, long timeoutNanos) {
    CompletableFuture<Optional<String>> all = completedFuture(Optional.empty());
    for (Standby standby : takedowns.isEmpty() ? List.<Standby>of() : standbys) {
      all =
          all.thenCombine(
              give(standby.link(), takedowns, timeoutNanos),
              (earlier, own) ->
                  earlier.or(
                      () ->
                          own.map(
                              why ->
                                  "the standby [%s] did not confirm it (%s)"
                                      .formatted(standby.name(), why))));
    }
    return all;
  }
}
