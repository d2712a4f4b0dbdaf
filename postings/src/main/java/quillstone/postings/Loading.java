package quillstone.postings;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.lucene.util.IOConsumer;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.DocumentAnalyzer;
import quillstone.postings.load.Drafter;
import quillstone.postings.load.Portion;
import quillstone.postings.load.SavedRows;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.PackedSegment;

/**
 * Reads some shards into drafts: their saved rows first, and then the documents that those lacked.
 * It holds no lock.
 *
 * @param wanted whether any of the shards is still held
 * @param add packs a draft, and takes it into the index
 */
record Loading(
    Mapping mapping,
    PostingsSettings settings,
    Executor threads,
    BooleanSupplier wanted,
    Function<Draft, PackedSegment> add) {
  CompletableFuture<Void> start(List<SavedRows> saved, List<StoredDocuments> stored) {
    int capacity = settings.capacity(stored.stream().mapToLong(StoredDocuments::size).sum());
    var drafter =
        new Drafter(
            new DocumentAnalyzer(mapping),
            PostingsSettings.tokensFor(capacity),
            settings.segmentTerms());
    return forEach(saved, rows -> rows.restore(settings.segmentDocuments(), add))
        .thenApplyAsync(_ -> Portion.groups(stored, capacity), threads)
        .thenCompose(groups -> forEach(groups, group -> drafter.draft(group, this::addUnsaved)));
  }

  /** No file stands for such a segment, so nothing need hear of it. */
  private void addUnsaved(Draft draft) {
    var _ = add.apply(draft);
  }

  /** Works on the parts side by side. */
  private <T> CompletableFuture<Void> forEach(List<T> parts, IOConsumer<T> work) {
    return CompletableFuture.allOf(
        parts.stream()
            .map(part -> CompletableFuture.runAsync(() -> ifWanted(part, work), threads))
            .toArray(CompletableFuture<?>[]::new));
  }

  private <T> void ifWanted(T part, IOConsumer<T> work) {
    try {
      if (wanted.getAsBoolean()) {
        work.accept(part);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
