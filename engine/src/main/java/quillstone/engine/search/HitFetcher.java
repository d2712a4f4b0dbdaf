package quillstone.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.engine.highlight.Highlighter;
import quillstone.engine.search.HitCollector.Candidate;
import quillstone.engine.store.Snapshot;
import quillstone.engine.store.StoredDocument;
import quillstone.engine.store.Summary;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;

/** Makes hits of the very versions that were ranked. One search owns it. */
final class HitFetcher {
  private static final byte[] NO_SOURCE = new byte[0];

  private final Snapshot snapshot;
  private final SearchMemory memory;
  private final SourceFilter filter;
  private final @Nullable Summary summaries;
  private final @Nullable Highlighter highlighter;

  private boolean readBody;

  HitFetcher(
      Mapping mapping,
      Search search,
      Snapshot snapshot,
      SearchMemory memory,
      BooleanSupplier abandoned) {
    this.snapshot = snapshot;
    this.memory = memory;
    Fetch fetch = search.fetch();
    filter = new SourceFilter(fetch.includes(), fetch.excludes());
    summaries = fetch.source() ? new Summary(filter) : null;
    highlighter =
        fetch.highlights().isEmpty()
            ? null
            : new Highlighter(
                mapping,
                search.query(),
                fetch.highlights(),
                memory::addText,
                () -> {
                  if (abandoned.getAsBoolean()) {
                    throw new CancellationException();
                  }
                });
  }

  /** Whether the last hit needed its body. */
  boolean readBody() {
    return readBody;
  }

  Hit fetch(Candidate candidate) {
    StoredDocument stored = snapshot.document(candidate.segment(), candidate.doc());
    byte[] source = summaries == null ? NO_SOURCE : summaries.filter(stored.summary());
    readBody = source == null || highlighter != null;
    byte[] body = readBody ? stored.body() : NO_SOURCE;
    if (source == null) {
      source = filter.apply(body);
      memory.addText(source.length);
    }
    return new Hit(
        candidate.segment().shard(candidate.doc()),
        new String(candidate.id(), UTF_8),
        stored.version().number(),
        candidate.score(),
        candidate.sortValues(),
        source,
        highlighter == null ? Map.of() : highlighter.snippets(body));
  }
}
