package quillstone.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quillstone.analysis.InvalidValueException;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Query;

/**
 * The program that {@link SmallHeapTest} runs to put several documents at once, each about as large
 * as a coordinator would take of its shape.
 */
final class LargestDocumentsLoad {
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Shape {
    TABLE(Mapping.Type.TEXT, 2, size -> quoted("0 1 ".repeat(size / 4))),
    TABLE_IN_MANY_FIELDS(Mapping.Type.TEXT, 40, size -> quoted("0 1 ".repeat(size / 4))),
    RULED_LINES(Mapping.Type.TEXT, 80, size -> quoted("a " + "--------- ".repeat(size / 10))),
    NUMBERS(Mapping.Type.TEXT, 3, size -> quoted(joined(size / 6, "", " "))),
    LONG_WORDS(Mapping.Type.TEXT, 10, size -> quoted(joined(size / 400, "é".repeat(200), " "))),
    KEYWORDS(
        Mapping.Type.KEYWORD,
        30,
        size -> "[" + quoted(joined(size / 3000, "k".repeat(3000), "\",\"")) + "]");

    final Mapping mapping;
    final IntFunction<String> value;

    Shape(Mapping.Type type, int count, IntFunction<String> value) {
      this.value = value;
      var fields = new ArrayList<Mapping.Field>();
      for (int i = 0; i < count; i++) {
        fields.add(
            new Mapping.Field(
                "f" + i,
                "f0",
                type,
                i % 2 == 0 ? Analysis.STANDARD : Analysis.ENGLISH,
                10_000 + i));
      }
      mapping = new Mapping(fields, 1.2f, 0.75f);
    }

    private static String joined(int count, String ending, String between) {
      return IntStream.range(0, count).mapToObj(n -> n + ending).collect(joining(between));
    }

    private static String quoted(String text) {
      return "\"" + text + "\"";
    }
  }

  private static final int DOCUMENTS = 4;

  private LargestDocumentsLoad() {}

  /** Takes a folder and a shape. */
  public static void main(String[] args) throws IOException {
    Shape shape = Shape.valueOf(args[1]);
    long heapBytes = Runtime.getRuntime().maxMemory();
    var changes = new Changes(8);
    String source = largest(shape, changes, (int) (heapBytes / 40));
    var collection = new CollectionSpec("archive", 8, shape.mapping);
    var settings = IndexSettings.forMachine(6, heapBytes);
    try (var index = new TestIndex(Path.of(args[0]), collection, settings, DiskGate.OPEN)) {
      List<Change> puts =
          IntStream.range(0, DOCUMENTS).mapToObj(i -> changes.putJson("d" + i, source)).toList();
      index.apply(puts);
      index.checkpoint();
      await(index.node.tidy());
      assertThat(index.ids(new Query.Exists("f1"))).hasSize(DOCUMENTS);
    }
  }

  private static String largest(Shape shape, Changes changes, int mostBytes) {
    var parser = new SourceParser(shape.mapping);
    for (int size = mostBytes; ; size -= size / 8) {
      String source = "{\"f0\":" + shape.value.apply(size) + "}";
      try {
        parser.validate(changes.putJson("d", source).body());
        return source;
      } catch (InvalidValueException _) {
        // A smaller one may pass.
      }
    }
  }
}
