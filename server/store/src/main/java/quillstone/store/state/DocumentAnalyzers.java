package quillstone.store.state;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.model.runtime.HeapShare;
import quillstone.model.schema.Mapping;

/**
 * The analyzers that a node keeps, within one bound for all its collections. Each of those can have
 * had a thousand mappings, and an analyzer knows every field of one. Thread-safe.
 */
final class DocumentAnalyzers {
  private static final int BYTES_PER_FIELD = 512;
  private static final long MAX_BYTES = HeapShare.DOCUMENT_ANALYZERS.bytes();

  /** Comparing two mappings would take longer than analyzing a document. */
  private record Stage(Mapping latest, int addedFields) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Stage stage
          && stage.latest == latest
          && stage.addedFields == addedFields;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(latest) + addedFields;
    }

    /** It may be the last to hold the mapping. But the widest must still be kept. */
    int heapBytes() {
      long chars = (long) latest.analysisSettings().length() + latest.rules().options().length();
      return (int)
          Math.min(MAX_BYTES / 4, BYTES_PER_FIELD * (latest.fields().size() + 2L) + 4 * chars);
    }
  }

  private static final LoadingCache<Stage, DocumentAnalyzer> KEPT =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Stage, DocumentAnalyzer>weigher((stage, _) -> stage.heapBytes())
          .build(stage -> new DocumentAnalyzer(stage.latest.asOf(stage.addedFields)));

  private DocumentAnalyzers() {}

  /** For the puts that were validated when the mapping had gained so many fields. */
  static DocumentAnalyzer of(Mapping latest, int addedFields) {
    return KEPT.get(new Stage(latest, addedFields));
  }
}
