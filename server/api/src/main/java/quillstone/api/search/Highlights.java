package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.FieldExpansion;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch.Highlight;

/** Reads a search's {@code highlight}. */
final class Highlights {
  private static final int MAX_FRAGMENTS = 100;
  private static final int MAX_TAG_CHARS = 200;
  private static final Highlight DEFAULTS = new Highlight("", 100, 5, "<em>", "</em>", false);

  private Highlights() {}

  static List<Highlight> parse(Mapping mapping, Options options) {
    if (options.otherKeys().isEmpty()) {
      return List.of();
    }
    List<JsonNode> groups = options.nodes("fields");
    Highlight shared = settings(options, DEFAULTS);
    var expansion = new FieldExpansion(mapping);
    var byField = new LinkedHashMap<String, Highlight>();
    for (JsonNode group : groups) {
      Options patterns = Options.of("fields", group);
      for (String pattern : patterns.otherKeys()) {
        Highlight own = settings(patterns.object(pattern), shared);
        List<Mapping.Field> fitting = expansion.fitting(pattern);
        if (fitting.isEmpty()) {
          UnmappedFields.requireIgnored(mapping, pattern);
        }
        for (Mapping.Field field : fitting) {
          if (field.type().isTextual()) {
            byField.put(field.name(), of(field.name(), own));
          } else if (pattern.equals(field.name())) {
            throw ApiException.badRequest(
                "cannot highlight [" + pattern + "]: it is no text or keyword");
          }
        }
      }
    }
    return List.copyOf(byField.values());
  }

  private static Highlight of(String field, Highlight like) {
    return new Highlight(
        field,
        like.fragmentChars(),
        like.fragments(),
        like.preTag(),
        like.postTag(),
        like.escapeHtml());
  }

  private static Highlight settings(Options options, Highlight inherited) {
    var _ = options.choice("type", "unified");
    var _ = options.choice("order", "none");
    var _ = options.choice("require_field_match", "true");
    var _ = options.choice("no_match_size", "0");
    if (options.node("pre_tags") != null && options.node("post_tags") == null) {
      throw ApiException.badRequest("[pre_tags] needs [post_tags] beside it");
    }
    var settings =
        new Highlight(
            "",
            options.count("fragment_size", inherited.fragmentChars(), Highlight.MAX_FRAGMENT_CHARS),
            options.count("number_of_fragments", inherited.fragments(), MAX_FRAGMENTS),
            tag(options, "pre_tags", inherited.preTag()),
            tag(options, "post_tags", inherited.postTag()),
            options.text("encoder") == null
                ? inherited.escapeHtml()
                : options.choice("encoder", "default", "html").equals("html"));
    options.finish();
    return settings;
  }

  /** OpenSearch's default highlighter, too, uses only the first tag of the list. */
  private static String tag(Options options, String key, String inherited) {
    List<String> tags = options.texts(key);
    String tag = tags.isEmpty() ? inherited : tags.getFirst();
    if (tag.length() > MAX_TAG_CHARS) {
      throw ApiException.badRequest("[" + key + "] may have " + MAX_TAG_CHARS + " characters");
    }
    return tag;
  }
}
