package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;

/** The work on a mapping grows with its size, and not with a product of its parts. */
class CostlyMappingTest {
  private static final long FEW_BYTES = 32 << 20;

  @Test
  void deeplyDottedFieldsTakeLittleHeap() {
    Mapping mapping = mapping(repeated(990, "'f#" + ".a".repeat(480) + "':{'type':'keyword'}"));

    assertThat(allocatedBy(() -> check(mapping, "{'f1':null}"))).isLessThan(FEW_BYTES);
  }

  @Test
  void repeatedTargetsTakeLittleHeap() {
    Mapping mapping = copying(495, 100);

    assertThat(allocatedBy(() -> check(mapping, "{'f1':null}"))).isLessThan(FEW_BYTES);
    assertThat(mapping.fieldsByPath().get("f1")).hasSize(1 + 100 * 496);
  }

  @Test
  void valuesThatAreNotIndexedHaveALimitToo() {
    assertThatThrownBy(() -> check(copying(1, 300), "{'f0':[" + repeated(1000, "null") + "]}"))
        .hasMessageContaining("once for each field that reads them");
  }

  @Test
  void aSmallRequestCannotSpellHugeNames() {
    String object = "'" + "a".repeat(1000) + "':{'properties':{";
    String properties = object.repeat(40) + repeated(900, "'f#':{'type':'long'}") + "}}".repeat(40);

    assertThatThrownBy(() -> mapping(properties)).hasMessageContaining("full names");
  }

  @Test
  void aLongDottedNameIsLookedUpInOnePass() {
    Mapping mapping = mapping(repeated(900, "'f#':{'type':'long'}"));
    String name = "a" + ".a".repeat(50_000);

    assertThat(allocatedBy(() -> assertThat(mapping.awaits(name)).isTrue())).isLessThan(FEW_BYTES);
  }

  private static Mapping copying(int sources, int repeats) {
    return mapping(
        repeated(sources, "'f#':{'type':'keyword','copy_to':[" + repeated(repeats, "'all'") + "]}")
            + ",'all':{'type':'keyword','fields':{"
            + repeated(495, "'s#':{'type':'keyword'}")
            + "}}");
  }

  private static long allocatedBy(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static String repeated(int times, String json) {
    return IntStream.range(0, times).mapToObj(i -> json.replace("#", "" + i)).collect(joining(","));
  }

  private static void check(Mapping mapping, String source) {
    var _ = new PutValidator(mapping).check(new Write(Action.PUT, "1", 0, bytes(source)));
  }

  private static Mapping mapping(String properties) {
    return MappingJson.parseCreated(bytes("{'properties':{" + properties + "}}"));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
