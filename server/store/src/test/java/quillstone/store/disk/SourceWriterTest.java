package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.io.BlockPool;
import quillstone.index.segment.Deletions;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.Mapping;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.PreparedChange;
import quillstone.store.state.Rewrite;
import quillstone.store.state.SegmentBuilder;

/** A dictionary outlasts a rewrite only if every document that it was made of does. */
class SourceWriterTest {
  private static final int DOCUMENTS = 2_000;

  @TempDir Path path;

  private final Random random = new Random(1);
  private final Map<String, String> sources = new HashMap<>();
  private SegmentFiles files;
  private SegmentFile old;

  @BeforeEach
  void flush() throws IOException {
    var folder = new IndexFolder(path, DiskGate.OPEN, () -> new Space(1L << 40, 1L << 40));
    files = new SegmentFiles(folder, Mapping.DEFAULT, BlockPool.ofProcess(), Runnable::run);
    var builder = new SegmentBuilder(files, Long.MAX_VALUE);
    var analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
    for (int i = 0; i < DOCUMENTS; i++) {
      String id = "d" + i + "x";
      String text =
          random
              .ints(20, 0, 30)
              .mapToObj(n -> "the court held " + n)
              .collect(Collectors.joining(" " + id + " "));
      sources.put(id, "{\"body\":\"" + text + "\"}");
      var change =
          new Change(
              new Key(0, id),
              new Version(false, 0, new Stamp(1, 1, i)),
              sources.get(id).getBytes(UTF_8));
      builder.add(List.of(PreparedChange.of(change, analyzer)));
    }
    old = IndexFolder.packingTightly(builder::finish).getFirst().file();
  }

  @AfterEach
  void close() {
    files.close();
  }

  @Test
  void itIsKeptWithItsSampleAndHasNothingOfOtherDocuments() throws IOException {
    DictionarySample sample = old.dictionary().sample();

    SegmentFile rewritten =
        without(id -> !sample.includes(id.getBytes(UTF_8)) && random.nextInt(3) == 0);

    assertThat(rewritten.dictionary().bytes()).isEqualTo(old.dictionary().bytes());
    assertThat(idsInDictionary(rewritten))
        .isNotEmpty()
        .allMatch(id -> sample.includes(id.getBytes(UTF_8)));
  }

  @Test
  void anyOneDocumentThatItQuotesTakesItAlong() throws IOException {
    List<String> quoted = idsInDictionary(old);
    for (String id : quoted.subList(0, 5)) {
      assertThat(idsInDictionary(without(id::equals))).isNotEmpty().doesNotContain(id);
    }
  }

  private List<String> idsInDictionary(SegmentFile file) {
    return sources.keySet().stream()
        .filter(new String(file.dictionary().bytes(), UTF_8)::contains)
        .toList();
  }

  private SegmentFile without(Predicate<String> dropped) throws IOException {
    var dead = new BitSet();
    for (int doc = 0; doc < old.size(); doc++) {
      dead.set(doc, dropped.test(new String(old.document(doc).id(), UTF_8)));
    }
    var masked = new MaskedSource(old, Deletions.of(dead), old.shards(), 0);
    SegmentFile result = Rewrite.write(List.of(masked), files).files().getFirst();
    for (int doc = 0; doc < result.size(); doc++) {
      StoredVersion kept = result.document(doc);
      assertThat(kept.body()).asString(UTF_8).isEqualTo(sources.get(new String(kept.id(), UTF_8)));
    }
    return result;
  }
}
