package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.RestoreProgress;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.WriteTerms;

/** Makes the writes of a backup's bundles, and has the controllers count those that are settled. */
public record BundleWriter(Documents documents, RestoreProgress progress) {
  /** Which bundle it is. */
  public record Place(String backup, int part, int bundle) {}

  /** Whether a majority has the write, or a version to which it yields. */
  public static boolean isSettled(Outcome outcome) {
    return outcome instanceof Outcome.Written
        || (outcome instanceof Outcome.Refused(Outcome.Reason reason, _)
            && (reason == Outcome.Reason.TAKEN_DOWN || reason == Outcome.Reason.VERSION_CONFLICT));
  }

  /**
   * Gives each write's outcome, and fails as {@link RestoreProgress} does. The bundle must be sent
   * again unless all are settled.
   */
  public CompletableFuture<List<Outcome>> write(Place place, Bundle bundle, WriteTerms terms) {
    return writePiece(place, bundle, terms)
        .thenCompose(
            outcomes ->
                outcomes.stream().allMatch(BundleWriter::isSettled)
                    ? progress
                        .settle(place.part, place.bundle, bundle.last())
                        .thenApply(_ -> outcomes)
                    : completedFuture(outcomes));
  }

  /**
   * Makes some of a bundle's writes, and does not count it. Its final piece goes to {@link #write}.
   */
  public CompletableFuture<List<Outcome>> writePiece(Place place, Bundle piece, WriteTerms terms) {
    return progress
        .admit(place.backup, place.part, place.bundle)
        .thenCompose(_ -> documents.write(piece.writes(), terms));
  }
}
