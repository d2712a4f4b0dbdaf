package quillstone.index.upkeep;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import quillstone.index.disk.Segments;
import quillstone.index.state.Ledger;
import quillstone.model.schema.Archive;

/** All of an index's background work. */
public record Upkeep(
    Folds folds, Merges merges, Commits commits, Scrubber scrubber, Saver saver, Erasures erasures)
    implements AutoCloseable {
  public static Upkeep start(
      Archive archive,
      Ledger ledger,
      Segments segments,
      Saver saver,
      Pace pace,
      int foldThreads,
      int mergeThreads,
      MeterRegistry meters) {
    var commits = new Commits(archive, ledger, segments.folder());
    var scrubber = new Scrubber(ledger, commits);
    var merges = new Merges(ledger, segments, scrubber, pace, mergeThreads, meters);
    var folds = new Folds(ledger, segments, merges, pace, foldThreads, meters);
    return new Upkeep(
        folds,
        merges,
        commits,
        scrubber,
        saver,
        new Erasures(ledger, segments, folds, merges, commits, saver));
  }

  public CompletableFuture<Void> checkpoint() {
    return folds.flush().thenCompose(_ -> commits.commit());
  }

  @Override
  public void close() {
    erasures.close();
    saver.close();
    folds.close();
    merges.close();
    scrubber.close();
    commits.close();
  }
}
