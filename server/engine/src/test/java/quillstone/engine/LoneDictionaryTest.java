package quillstone.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentRemains;

/**
 * A segment of f9b1651 has its dictionary only in its directory. That release made the sample: it
 * was given {@link #puts}, merged them, dropped every shard but the first and erased those.
 */
class LoneDictionaryTest {
  private static final Path SAMPLE = Path.of("src/test/resources/f9b1651-packed");
  private static final String SEGMENT = "3.segment";
  private static final String MAGIC = new String(HexFormat.of().parseHex("37a430ec"), ISO_8859_1);
  private static final Changes CHANGES = new Changes(96);
  private static final CollectionSpec COLLECTION =
      new CollectionSpec(
          "archive",
          96,
          new Mapping(
              Mapping.DEFAULT.fields().stream()
                  .map(field -> Mapping.Field.of(field.name(), field.type()))
                  .toList(),
              Mapping.DEFAULT.k1(),
              Mapping.DEFAULT.b()));
  private static final List<Change> STORED = puts();

  @TempDir Path folder;

  @BeforeEach
  void copySample() throws IOException {
    for (String name : List.of(SEGMENT, Manifest.NAME)) {
      Files.copy(SAMPLE.resolve(name), folder.resolve(name));
    }
  }

  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {8, 40, 100})
  void zerosAfterTheDictionaryCostNoSource(int bytes) throws IOException {
    byte[] file = Files.readAllBytes(folder.resolve(SEGMENT));
    Arrays.fill(file, file.length - bytes, file.length, (byte) 0);
    Files.write(folder.resolve(SEGMENT), file);

    assertSalvagesAll();
  }

  @Test
  void aDictionaryWithAWrongByteGivesNoWrongSource() throws IOException {
    byte[] sound = Files.readAllBytes(folder.resolve(SEGMENT));
    var files = new IndexFolder(folder, DiskGate.OPEN, IndexFolder.deviceOf(folder));
    Manifest.Entry entry = Manifest.of(Manifest.Frame.read(files)).segments().getFirst();
    var found = new ArrayList<Change>();

    for (int at = dictionaryAt(sound); at < sound.length; at += 151) {
      byte[] file = sound.clone();
      file[at] ^= 1;
      Files.write(folder.resolve(SEGMENT), file);
      SegmentRemains.read(files, BlockPool.ofProcess(), entry, found::add);
    }

    assertThat(LoneNode.describe(found)).isNotEmpty().isSubsetOf(LoneNode.describe(STORED));
  }

  @Test
  void theSegmentIsSoonRewrittenAndThenOutlastsTheLossOfThatDictionary() throws IOException {
    try (var _ = LoneNode.open(folder, COLLECTION)) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.notExists(folder.resolve(SEGMENT)));
    }

    Path rewritten = folder.resolve("4.segment");
    byte[] file = Files.readAllBytes(rewritten);
    Arrays.fill(file, dictionaryAt(file), dictionaryAt(file) + 4096, (byte) 0);
    Files.write(rewritten, file);

    assertSalvagesAll();
  }

  private void assertSalvagesAll() throws IOException {
    try (var store = LoneNode.open(folder, COLLECTION)) {
      assertThat(store.incomplete()).isEqualTo(ShardSet.of(0));
      await(store.create(ShardSet.of(0)));
      assertThat(LoneNode.contentsOf(store).size()).isEqualTo(STORED.size());
      LoneNode.assertHolds(store, STORED);
    }
  }

  private static int dictionaryAt(byte[] file) {
    return new String(file, ISO_8859_1).lastIndexOf(MAGIC);
  }

  private static List<Change> puts() {
    return IntStream.range(0, 48_000)
        .mapToObj(i -> CHANGES.putJson("d" + i, "{\"scan\":\"" + clauses(i) + "\"}"))
        .filter(put -> put.key().shard() == 0)
        .toList();
  }

  private static String clauses(int seed) {
    return new Random(seed)
        .ints(24, 100, 400)
        .mapToObj(n -> "clause " + n + " was entered on the docket by the clerk;")
        .collect(Collectors.joining());
  }
}
