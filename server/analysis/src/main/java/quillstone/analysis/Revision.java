package quillstone.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Marks a new definition that release 5c2822c0 would have misread. A stored definition must give
 * the same terms for ever, so one without the mark is still read as it was then.
 */
public final class Revision {
  /** The analyzer of phrases that a field takes by default, which it did not then. */
  public static final String OF_PHRASES = "default_search_quoted";

  /** Nodes of that release skip this key. */
  static final String KEY = "version";

  static final String MARK = "quillstone-2";

  private static final List<String> LISTS_OF_WORDS =
      List.of(
          "stopwords",
          "stem_exclusion",
          "keywords",
          "articles",
          "protected_words",
          "escaped_tags",
          "token_chars");

  /** Synonyms are not among them, since one rule of theirs has commas. */
  private static final List<String> LISTS_OF_RULES = List.of("mappings", "type_table");

  private Revision() {}

  /**
   * The definition as it is stored today. Most stay as they are.
   *
   * @param otherParts whether that release took other parts for the same names
   */
  public static ObjectNode of(ObjectNode definition, boolean otherParts) {
    ObjectNode revised = definition.deepCopy();
    boolean differs = otherParts;
    boolean keepsUnfolded = false;
    for (ObjectNode part : partsOf(revised)) {
      String type = part.path("type").asText();
      keepsUnfolded |= type.equals("asciifolding") && part.path("preserve_original").asBoolean();
      differs |= type.startsWith("synonym") && (keepsUnfolded || part.path("lenient").asBoolean());
      differs |= splitLists(part);
      differs |=
          LinearPattern.wasMisread(
              part.path("pattern").asText(), part.path("replacement").asText());
    }
    if (differs) {
      revised.remove(KEY);
      revised.put(KEY, MARK);
    }
    return revised;
  }

  static boolean isMarked(String definition) {
    return definition.endsWith("\"" + KEY + "\":\"" + MARK + "\"}");
  }

  private static List<ObjectNode> partsOf(ObjectNode definition) {
    Stream<JsonNode> filters =
        Stream.of("char_filter", "filter").flatMap(kind -> definition.path(kind).valueStream());
    return Stream.concat(Stream.of(definition, definition.path("tokenizer")), filters)
        .filter(JsonNode::isObject)
        .map(ObjectNode.class::cast)
        .toList();
  }

  /** OpenSearch cuts a list that is given as one text at its commas. Says whether any was. */
  private static boolean splitLists(ObjectNode part) {
    boolean any = false;
    for (String key : Stream.concat(LISTS_OF_WORDS.stream(), LISTS_OF_RULES.stream()).toList()) {
      String text = part.path(key).isTextual() ? part.path(key).asText() : "";
      List<String> items =
          Stream.of(text.split(",", -1)).map(String::trim).filter(item -> !item.isEmpty()).toList();
      boolean isList =
          LISTS_OF_WORDS.contains(key)
              ? !items.isEmpty() && !items.equals(List.of(text))
              : items.size() > 1 && items.stream().allMatch(rule -> rule.indexOf("=>") > 0);
      if (isList) {
        items.forEach(part.putArray(key)::add);
        any = true;
      }
    }
    return any;
  }
}
