package quillstone.system.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import quillstone.system.harness.Http.Reply;

/**
 * Where our reply differs from OpenSearch's, beyond what docs/guides/from-opensearch.md says always
 * will.
 */
final class Differences {
  private static final Set<String> IGNORED =
      Set.of(
          "took",
          "_shards",
          "coverage",
          "_scroll_id",
          "_shard",
          "_version",
          "_seq_no",
          "_primary_term",
          "forced_refresh",
          "terminated_early");

  /** Float sums in another order move a score by no more. */
  private static final double TOLERANCE = 1e-5;

  private final List<String> found = new ArrayList<>();

  private Differences() {}

  static List<String> between(Reply theirs, Reply ours) {
    if (theirs.status() != ours.status()) {
      return List.of(
          "status %d %.300s, ours %d %.300s"
              .formatted(theirs.status(), theirs.text(), ours.status(), ours.text()));
    }
    var differences = new Differences();
    if (!theirs.text().isEmpty()) {
      differences.compare("", theirs.json(), ours.json());
    }
    return differences.found;
  }

  private void compare(String path, JsonNode theirs, JsonNode ours) {
    if (path.endsWith("/error") && !theirs.isMissingNode() && ours.isObject()) {
      return;
    }
    if (path.endsWith("/sort")
        && ours.size() == theirs.size() + 1
        && ours.get(theirs.size()).asText().matches("[pst]1\\..*")) {
      ((ArrayNode) ours).remove(theirs.size());
    }
    if (theirs.isObject() && ours.isObject() && !path.endsWith("/_source")) {
      var keys = new TreeSet<String>();
      theirs.fieldNames().forEachRemaining(keys::add);
      ours.fieldNames().forEachRemaining(keys::add);
      keys.removeAll(IGNORED);
      if (theirs.has("count")) {
        keys.remove("timed_out");
      }
      keys.forEach(key -> compare(path + "/" + key, theirs.path(key), ours.path(key)));
    } else if (theirs.isArray() && ours.isArray() && theirs.size() == ours.size()) {
      List<JsonNode> theirItems = inOrder(theirs);
      List<JsonNode> ourItems = inOrder(ours);
      for (int i = 0; i < theirs.size(); i++) {
        compare(path + "/" + i, theirItems.get(i), ourItems.get(i));
      }
    } else if (!theirs.equals(ours) && !closeEnough(theirs, ours)) {
      found.add("%s: %.300s, ours %.300s".formatted(path, theirs, ours));
    }
  }

  /** OpenSearch breaks ties by a segment's order, and we by id. */
  private static List<JsonNode> inOrder(JsonNode array) {
    List<JsonNode> items = ((ArrayNode) array).valueStream().toList();
    if (!array.path(0).has("_score") || array.path(0).has("sort")) {
      return items;
    }
    return items.stream()
        .sorted(
            Comparator.<JsonNode>comparingDouble(hit -> -hit.get("_score").asDouble())
                .thenComparing(hit -> hit.get("_id").asText()))
        .toList();
  }

  private static boolean closeEnough(JsonNode theirs, JsonNode ours) {
    return theirs.isFloatingPointNumber()
        && ours.isFloatingPointNumber()
        && Math.abs(theirs.asDouble() - ours.asDouble()) <= TOLERANCE * Math.abs(theirs.asDouble());
  }
}
