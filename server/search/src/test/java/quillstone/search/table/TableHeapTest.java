package quillstone.search.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.search.TestSegments;

class TableHeapTest {
  @Test
  void manySmallFieldsTogetherKeepWithinTheHeapOfABuild() {
    List<String> names = IntStream.range(0, 1000).mapToObj(i -> "f" + i).toList();
    var mapping =
        new Mapping(
            names.stream().map(name -> Mapping.Field.of(name, Mapping.Type.KEYWORD)).toList(),
            1.2f,
            0.75f);
    String source =
        names.stream().map(name -> "\"" + name + "\":1").collect(joining(",", "{", "}"));
    var buffer = new WriteBuffer(mapping, null);
    buffer.add(new Key(0, "1"), new DocumentAnalyzer(mapping).analyze(source.getBytes(UTF_8)));
    var view = new SegmentView(buffer.snapshot(), Deletions.NONE);
    var segment =
        new WrittenSegment(mapping, Section.of(TestSegments.write(mapping, List.of(view))));
    var pool = new BlockPool(1 << 30);

    try (var cramped = new SegmentRows(mapping, segment, SegmentRows.noHandles(mapping));
        var roomy = new SegmentRows(mapping, segment, SegmentRows.noHandles(mapping))) {
      assertThatThrownBy(() -> cramped.invert(mapping, pool, new TableHeap(8 << 20), () -> {}))
          .isInstanceOf(TableFullException.class);
      roomy.invert(mapping, pool, new TableHeap(64 << 20), () -> {});
      assertThat(roomy.words(999)).isNotNull();
    }
  }
}
