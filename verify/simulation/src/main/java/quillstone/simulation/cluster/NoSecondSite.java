package quillstone.simulation.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quillstone.control.state.Batons.Baton;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;
import quillstone.records.lineage.StandbyLinks;

/** The links of a cluster that is alone in its world. Any use fails the run. */
final class NoSecondSite implements StandbyLinks {
  @Override
  public CompletableFuture<Optional<String>> give(
      Standby.Link link, List<Write> takedowns, long timeoutNanos) {
    throw unexpected(link);
  }

  @Override
  public CompletableFuture<Optional<String>> greet(
      Standby.Link link, LineageIdentity covered, long timeoutNanos) {
    throw unexpected(link);
  }

  @Override
  public CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos) {
    throw unexpected(link);
  }

  @Override
  public CompletableFuture<Holding> offer(Standby.Link link, Baton baton, long timeoutNanos) {
    throw unexpected(link);
  }

  private static AssertionError unexpected(Standby.Link link) {
    return new AssertionError("a cluster with no standby has called " + link);
  }
}
