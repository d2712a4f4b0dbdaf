package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import quillstone.api.input.Options;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Readings;

/**
 * The setting by which a backup or a template keeps the {@linkplain Readings reading} of its
 * analyzers. Release 622e13dd wrote none, and skips it.
 */
public final class ReadingSetting {
  public static final String KEY = "version.analysis";

  private static final String SECOND = "2";
  private static final String THIRD = "3";
  private static final String SETTINGS = "settings";
  private static final String TEMPLATE = "template";

  private ReadingSetting() {}

  static boolean isThird(Options settings, boolean ifAbsent) {
    return settings.node(KEY) == null
        ? ifAbsent
        : settings.choice(KEY, THIRD, SECOND).equals(THIRD);
  }

  static void write(Mapping mapping, ObjectNode settings) {
    if (Readings.hasThird(mapping)) {
      settings.withObject("/index/version").put("analysis", THIRD);
    }
  }

  /** An index's definition from a backup or a template, which has the second unless it says. */
  public static byte[] ofStored(byte[] definition) {
    ObjectNode root = FieldJson.objectOf(Options.parse("create index", definition));
    return bytesOf(withDefault(root, SECOND));
  }

  /** A template that is put now, as it is stored. */
  public static String inNewTemplate(ObjectNode body) {
    ObjectNode kept = body.deepCopy();
    if (kept.get(TEMPLATE) instanceof ObjectNode definition && namesAnalyzers(definition)) {
      var _ = withDefault(definition, THIRD);
    }
    return kept.toString();
  }

  /** A template that does not has no say in how an index's own are read. */
  public static boolean namesAnalyzers(ObjectNode definition) {
    return definition.toString().contains(AnalysisSettings.ANALYZER);
  }

  /** A stored template as it was put. */
  public static byte[] hiddenIn(String template) {
    ObjectNode root = FieldJson.objectOf(template);
    if (root.get(TEMPLATE) instanceof ObjectNode definition
        && definition.get(SETTINGS) instanceof ObjectNode settings
        && settings.path(KEY).asText().equals(THIRD)) {
      settings.remove(KEY);
      if (settings.isEmpty()) {
        definition.remove(SETTINGS);
      }
    }
    return bytesOf(root);
  }

  private static ObjectNode withDefault(ObjectNode definition, String reading) {
    Options settings = Options.of("create index", definition).object(SETTINGS);
    if (!MappingJson.flatSettings(settings).hasNonNull(KEY)) {
      definition.withObjectProperty(SETTINGS).put(KEY, reading);
    }
    return definition;
  }

  private static byte[] bytesOf(JsonNode json) {
    return json.toString().getBytes(UTF_8);
  }
}
