package quillstone.api.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quillstone.model.schema.Json;

class JsonMergeTest {
  private static final ObjectMapper JSON = new ObjectMapper(Json.FACTORY.copy());

  /** Each has the spellings of one key. */
  private static final List<List<String>> KEYS =
      List.of(
          List.of("a", "\\u0061"),
          List.of(""),
          List.of("é", "\\u00e9"),
          List.of("q\\\"\\\\"),
          List.of("a.b"),
          List.of("😀"));

  private static final List<String> VALUES =
      List.of(
          "0", "-12", "1.5", "true", "null", "\"\"", "\"é\\\"}\\\\\"", "[]", "[1, {\"a\":\"]\"}]");

  @Test
  void itAgreesWithAMergeOfTrees() throws IOException {
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      String source = space(random) + object(random, 3) + space(random);
      String changes = object(random, 3);
      JsonNode before = JSON.readTree(source);
      JsonNode expected = merged(before, JSON.readTree(changes));
      byte[] merged = docOf(changes).mergedInto(source.getBytes(UTF_8));
      assertThat(merged == null ? null : JSON.readTree(merged).toString())
          .as("%s with %s", source, changes)
          .isEqualTo(expected.equals(before) ? null : expected.toString());
    }
  }

  private static JsonSlice docOf(String changes) {
    return JsonSlice.membersOf("update", ("{\"doc\":" + changes + "}").getBytes(UTF_8)).get("doc");
  }

  private static JsonNode merged(JsonNode old, JsonNode changes) {
    if (!old.isObject() || !changes.isObject()) {
      return changes;
    }
    ObjectNode result = old.deepCopy();
    changes.forEachEntry((key, value) -> result.set(key, merged(old.path(key), value)));
    return result;
  }

  private static String object(Random random, int depth) {
    var keys = new ArrayList<>(KEYS);
    Collections.shuffle(keys, random);
    var members = new ArrayList<String>();
    for (List<String> key : keys.subList(0, random.nextInt(keys.size()))) {
      String value =
          depth > 0 && random.nextBoolean() ? object(random, depth - 1) : pick(random, VALUES);
      members.add(String.join(space(random), "", "\"" + pick(random, key) + "\"", ":", value, ""));
    }
    return "{" + String.join(",", members) + space(random) + "}";
  }

  private static String space(Random random) {
    return pick(random, List.of("", "", " ", "\r\n\t"));
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
