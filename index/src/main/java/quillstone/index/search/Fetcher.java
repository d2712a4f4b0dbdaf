package quillstone.index.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Row;
import quillstone.index.disk.Summary;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Value;

/** Makes hits of the very versions that were ranked. One search owns it. */
final class Fetcher {
  private static final byte[] NO_SOURCE = new byte[0];

  private final @Nullable SourceFilter filter;
  private final @Nullable Highlighter highlighter;

  Fetcher(Mapping mapping, Search search) {
    Fetch fetch = search.fetch();
    filter = fetch.source() ? new SourceFilter(fetch.includes(), fetch.excludes()) : null;
    highlighter =
        fetch.highlights().isEmpty()
            ? null
            : new Highlighter(mapping, search.query(), fetch.highlights());
  }

  Hit hit(int shard, String id, Held held, float score, List<Value> sortValues) throws IOException {
    Row row = held.row();
    if (!row.live()) {
      throw new IllegalStateException("a deleted document was ranked: " + id);
    }
    byte[] source = filter == null ? NO_SOURCE : Summary.filter(row.summary(), filter);
    byte[] body = source == null || highlighter != null ? held.body() : NO_SOURCE;
    return new Hit(
        shard,
        id,
        row.version().number(),
        score,
        sortValues,
        source == null ? requireNonNull(filter).apply(body) : source,
        highlighter == null ? Map.of() : highlighter.snippets(body));
  }
}
