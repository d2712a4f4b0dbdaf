package quillstone.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.SegmentFiles;

class GrowingMappingTest {
  private static final Mapping GROWN = grownBy(900);

  @Test
  void theBuffersThatNewFieldsFreezeInADiskStallTakeWhatTheyAreCountedFor()
      throws IOException, InterruptedException {
    var collection = new CollectionSpec("archive", 1, GROWN.asOf(800));
    var state =
        new IndexState(
            collection,
            new Catalog(ShardSet.of(0), List.of()),
            FieldTotals.of(collection, List.of()),
            new BufferLimits(new BufferBudget(1 << 30), 1, () -> true));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    for (int added = 801; added <= 900; added++) {
      Mapping mapping = GROWN.asOf(added);
      List<PreparedChange> put = List.of(put(mapping));
      allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
      state.extend(mapping);
      state.apply(put);
      allocatedBytes += threads.getCurrentThreadAllocatedBytes();
    }

    assertThat(state.frozen()).hasSize(99);
    assertThat(allocatedBytes).as("with the garbage").isLessThan(30 * state.bufferedBytes());
  }

  @Test
  void anImportIndexesAFieldThatCameAfterItBegan(@TempDir Path path) throws IOException {
    var folder = new IndexFolder(path, DiskGate.OPEN, () -> new Space(1L << 40, 1L << 40));
    try (var files =
        new SegmentFiles(folder, Mapping.DEFAULT, BlockPool.ofProcess(), Runnable::run)) {
      var builder = new SegmentBuilder(files, Long.MAX_VALUE);
      files.extend(GROWN);
      builder.add(List.of(put(GROWN)));

      assertThat(builder.finish().getFirst().view().segment().field(GROWN.numberOf("f900")))
          .isNotNull();
    }
  }

  private static Mapping grownBy(int count) {
    List<String> names = IntStream.rangeClosed(1, count).mapToObj(i -> "f" + i).toList();
    var fields = new ArrayList<>(Mapping.DEFAULT.fields());
    names.forEach(name -> fields.add(Mapping.Field.of(name, Mapping.Type.KEYWORD)));
    return new Mapping(fields, 1.2f, 0.75f, List.of(), false, List.of(), "", names, null);
  }

  /** It has a value in the last field. */
  private static PreparedChange put(Mapping mapping) throws IOException {
    String name = mapping.added().getLast();
    var version = new Version(false, 0, new Stamp(1, 1, 0));
    var put = new Change(new Key(0, name), version, ("{\"" + name + "\":\"a\"}").getBytes(UTF_8));
    return PreparedChange.of(put, new DocumentAnalyzer(mapping));
  }
}
