package quillstone.node.practice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.IndexRouter;
import quillstone.engine.IndexSettings;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.search.SearchThreads;

class StoredSearchesTest {
  private static final CollectionSpec ARCHIVE = new CollectionSpec("archive", 12, Mapping.DEFAULT);
  private static final CollectionCatalog CATALOG = CollectionCatalog.of(ARCHIVE);

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicBoolean clientsCame = new AtomicBoolean();

  @Test
  void itFindsTheStoredDocumentsByTheirOwnWordsUnnoticedAndStopsForClients(@TempDir Path folder)
      throws IOException {
    try (IndexRouter index = loaded(folder);
        SearchThreads threads = StoredSearches.newThreads()) {
      var searches =
          new StoredSearches(index.largest().orElseThrow(), threads, random, clientsCame::get);

      int fullPages = 0;
      for (int i = 0; i < 100_000 && fullPages < 300; i++) {
        fullPages += searches.searchOnce() == 20 ? 1 : 0;
      }

      assertThat(fullPages).isEqualTo(300);
      assertThat(meters.get("quillstone.index.remembered").counters())
          .extracting(Counter::count)
          .containsOnly(0.0);
      assertThat(meters.get("quillstone.index.table.rankings").counter().count()).isZero();

      clientsCame.set(true);
      assertThat(IntStream.range(0, 100).map(_ -> searches.searchOnce())).containsOnly(0);
    }
  }

  private IndexRouter loaded(Path folder) throws IOException {
    var settings = IndexSettings.forMachine(2, 256 << 20);
    var index =
        new IndexRouter(folder, () -> CATALOG, ShardSet.EMPTY, DiskGate.OPEN, settings, meters);
    var archive = new MadeUpArchive(random);
    List<Change> puts =
        IntStream.range(0, 1000)
            .mapToObj(
                i ->
                    new Change(
                        ARCHIVE.keyOf("filing-" + i),
                        new Version(false, 0, new Stamp(1, 1 + i, 0)),
                        archive.source().getBytes(UTF_8)))
            .toList();
    index.create(ARCHIVE.shards()).join();
    index.apply(puts).join();
    index.checkpoint().join();
    return index;
  }
}
