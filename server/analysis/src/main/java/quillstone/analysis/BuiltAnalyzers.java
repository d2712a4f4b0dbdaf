package quillstone.analysis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * The analyzers that a process has built, one for each definition. One stays while a mapping that
 * has used it is in memory, and the limit on the catalog counts those. Any others share a little
 * room. Thread-safe.
 */
final class BuiltAnalyzers {
  static final BuiltAnalyzers SHARED = new BuiltAnalyzers(8 << 20);

  private static final int BYTES_PER_ANALYZER = 64 << 10;
  private static final int BYTES_PER_CHAR = 8;

  /** It builds outside the caches' locks, so that only users of the same definition wait. */
  private static final class Slot {
    private final String definition;
    private volatile @Nullable Analyzer built;

    Slot(String definition) {
      this.definition = definition;
    }

    synchronized Analyzer build() {
      Analyzer analyzer = built;
      if (analyzer == null) {
        analyzer = AnalyzerSpec.build(definition);
        built = analyzer;
      }
      return analyzer;
    }
  }

  private final LoadingCache<String, Slot> byDefinition =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build(Slot::new);

  /** Weak keys are compared by identity, so each copy of a mapping holds its analyzers. */
  private final LoadingCache<AnalyzerSpec, Slot> inUse =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(this::slotOf);

  /** Bridges the time from one copy of a mapping to the first use of the next. */
  private final Cache<String, Slot> recent;

  BuiltAnalyzers(long spareBytes) {
    recent =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(spareBytes)
            .<String, Slot>weigher((text, _) -> BYTES_PER_ANALYZER + BYTES_PER_CHAR * text.length())
            .build();
  }

  Analyzer of(AnalyzerSpec spec) {
    Slot slot = inUse.get(spec);
    Analyzer built = slot.built;
    if (built != null) {
      return built;
    }
    if (!spec.isShort()) {
      AnalysisDeadline.reportSlowWork();
    }
    return slot.build();
  }

  void keepSpareWithin(long bytes) {
    recent.policy().eviction().orElseThrow().setMaximum(bytes);
  }

  boolean has(AnalyzerSpec spec) {
    return inUse.get(spec).built != null;
  }

  private Slot slotOf(AnalyzerSpec spec) {
    return recent.get(spec.definition(), byDefinition::get);
  }
}
