package quillstone.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.Listing;
import quillstone.store.disk.VersionKey;

class LoadBufferTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 1, Mapping.DEFAULT);

  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
  private final AtomicBoolean searched = new AtomicBoolean();
  private final BufferLimits limits =
      new BufferLimits(new BufferBudget(1 << 30), 1, searched::get, 0);
  private final IndexState state =
      new IndexState(
          COLLECTION,
          new Catalog(ShardSet.of(0), List.of()),
          FieldTotals.of(COLLECTION, List.of()),
          limits);

  @Test
  void aLoadsBufferTakesNoMoreOnceASearchHasCome() throws IOException, InterruptedException {
    put("first");
    state.freezeAndPin().snapshot().close();
    put("loaded");
    put("loaded too");
    assertThat(state.frozen()).hasSize(1);

    searched.set(true);
    put("beside searches");
    put("also beside searches");

    assertThat(state.frozen()).extracting(FrozenBuffer::documentCount).containsExactly(1, 2);
    assertThat(state.peek().cursor(Listing.ALL, new VersionKey(0, new byte[0])).take(9))
        .extracting(version -> version.key().toKey().id())
        .containsExactly(
            "also beside searches", "beside searches", "first", "loaded", "loaded too");
  }

  private void put(String id) throws IOException, InterruptedException {
    var version = new Version(false, 0, new Stamp(1, 1, 0));
    var put = new Change(new Key(0, id), version, "{\"body\":\"sealed\"}".getBytes(UTF_8));
    state.apply(List.of(PreparedChange.of(put, analyzer)));
  }
}
