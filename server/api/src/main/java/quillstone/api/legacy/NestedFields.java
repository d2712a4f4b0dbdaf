package quillstone.api.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;

/**
 * Release f9b1651 wrote every dotted name of a backup's mapping as nested {@code properties}, even
 * below a disabled object. There they are ignored, so later releases write the dotted name.
 */
public final class NestedFields {
  private static final String PROPERTIES = "properties";

  /** That release's order of keys, which neither a cluster's answer nor a sorted file has. */
  private static final List<String> OF_A_DISABLED_OBJECT = List.of(PROPERTIES, "type", "enabled");

  private NestedFields() {}

  /** Rewrites such {@code mappings} as a later release would have written them. Others stay. */
  public static void flatten(ObjectNode mappings) {
    if ("false".equals(mappings.path("dynamic").textValue())) {
      flattenBelow(mappings);
    }
  }

  private static void flattenBelow(JsonNode object) {
    if (!(object.get(PROPERTIES) instanceof ObjectNode properties)) {
      return;
    }
    for (String name : keysOf(properties)) {
      JsonNode property = properties.get(name);
      flattenBelow(property);
      if (property instanceof ObjectNode leaf && isDisabledWithFields(leaf)) {
        leaf.remove(PROPERTIES)
            .forEachEntry((inner, field) -> properties.putIfAbsent(name + "." + inner, field));
      }
    }
  }

  private static boolean isDisabledWithFields(ObjectNode property) {
    return keysOf(property).equals(OF_A_DISABLED_OBJECT)
        && !property.path("enabled").asBoolean(true);
  }

  private static List<String> keysOf(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }
}
