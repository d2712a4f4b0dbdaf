package quillstone.index.search;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Row;
import quillstone.index.disk.Summary;
import quillstone.index.highlight.Highlighter;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Value;

/** Makes hits of the very versions that were ranked. One search owns it. */
final class Fetcher {
  private static final byte[] NO_SOURCE = new byte[0];

  /**
   * A document among the best.
   *
   * @param caption see {@link Row#caption}
   * @param held asked only if the body is needed
   */
  record Winner(
      int shard,
      String id,
      float score,
      List<Value> sortValues,
      byte[] caption,
      IOSupplier<Held> held) {}

  private final HeldMemory memory;
  private final SourceFilter filter;
  private final @Nullable Summary summaries;
  private final @Nullable Highlighter highlighter;

  private boolean readsBodies;

  Fetcher(Mapping mapping, Search search, HeldMemory memory) {
    this.memory = memory;
    Fetch fetch = search.fetch();
    filter = new SourceFilter(fetch.includes(), fetch.excludes());
    summaries = fetch.source() ? new Summary(filter) : null;
    highlighter =
        fetch.highlights().isEmpty()
            ? null
            : new Highlighter(mapping, search.query(), fetch.highlights(), memory::addText);
  }

  /** Whether the last hit needed its body. */
  boolean readsBodies() {
    return readsBodies;
  }

  Hit hit(Winner winner) throws IOException {
    byte[] source =
        summaries == null ? NO_SOURCE : summaries.filter(winner.caption, Row.CAPTION_SUMMARY);
    readsBodies = source == null || highlighter != null;
    byte[] body = readsBodies ? winner.held.get().body() : NO_SOURCE;
    if (source == null) {
      source = filter.apply(body);
      memory.addText(source.length);
    }
    return new Hit(
        winner.shard,
        winner.id,
        Row.versionNumberIn(winner.caption),
        winner.score,
        winner.sortValues,
        source,
        highlighter == null ? Map.of() : highlighter.snippets(body));
  }
}
