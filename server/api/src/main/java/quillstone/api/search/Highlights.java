package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.FieldExpansion;
import quillstone.api.query.OpenNames;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch.Highlight;
import quillstone.model.search.SearchWeight;

/** Reads a search's {@code highlight}. */
record Highlights(Mapping mapping, QueryParser queries) {
  private static final int MAX_MATCHED_FIELDS = 16;
  private static final int MAX_FRAGMENTS = 100;
  private static final int MAX_TAG_CHARS = 200;

  /** Each field is sent with its own copy of its {@code highlight_query}. */
  private static final long MAX_QUERY_BYTES = 16 << 20;

  private static final Highlight DEFAULTS = new Highlight("", 100, 5, "<em>", "</em>", false);

  List<Highlight> parse(Options options) {
    if (options.otherKeys().isEmpty()) {
      return List.of();
    }
    List<JsonNode> groups = options.nodes("fields");
    Highlight shared = settings(options, DEFAULTS);
    var expansion = new FieldExpansion(mapping.asIfAllIndexed());
    var byField = new LinkedHashMap<String, Highlight>();
    long queryBytes = 0;
    for (JsonNode group : groups) {
      Options patterns = Options.of("fields", group);
      for (String pattern : patterns.otherKeys()) {
        Highlight own = settings(patterns.object(pattern), shared);
        boolean onlyListed =
            patterns.object(pattern).text("type", options.text("type", "")).equals("fvh");
        Map<String, Mapping.Field> fitting = expansion.named(pattern);
        if (fitting.isEmpty()) {
          UnmappedFields.requireIgnored(mapping, pattern);
        }
        expansion.takeOpenNames().forEach(OpenNames::note);
        if (own.query() != null && !fitting.isEmpty()) {
          queryBytes += fitting.size() * SearchWeight.of(own.query());
          if (queryBytes > MAX_QUERY_BYTES) {
            throw ApiException.badRequest(
                "[highlight_query] may come to %d MiB, counted once for each field: name fewer fields"
                    .formatted(MAX_QUERY_BYTES >> 20));
          }
        }
        fitting.forEach(
            (name, field) -> {
              if (field.type().isTextual()) {
                byField.put(name, of(name, own, onlyListed));
              } else if (pattern.equals(name)) {
                throw notText(pattern);
              }
            });
      }
    }
    return List.copyOf(byField.values());
  }

  /** In OpenSearch, only {@code fvh} leaves a field out of its own matched fields. */
  private static Highlight of(String field, Highlight like, boolean onlyListed) {
    var matched = new LinkedHashSet<>(like.matchedFields());
    if (!matched.isEmpty() && !onlyListed) {
      matched.add(field);
    }
    return new Highlight(
        field,
        like.fragmentChars(),
        like.fragments(),
        like.preTag(),
        like.postTag(),
        like.escapeHtml(),
        like.noMatchChars(),
        like.query(),
        like.anyField(),
        List.copyOf(matched),
        like.bestFirst());
  }

  private List<String> matchedFields(Options options) {
    List<String> names = options.texts("matched_fields");
    if (names.size() > MAX_MATCHED_FIELDS) {
      throw ApiException.badRequest("[matched_fields] may name " + MAX_MATCHED_FIELDS + " fields");
    }
    var mapped = new ArrayList<String>(0);
    for (String name : names) {
      Mapping.Field field = mapping.asIfAllIndexed().field(name);
      if (field == null) {
        UnmappedFields.requireIgnored(mapping, name);
        OpenNames.note(name);
      } else if (field.type().isTextual()) {
        mapped.add(name);
      } else {
        throw notText(name);
      }
    }
    return mapped;
  }

  private static ApiException notText(String name) {
    return ApiException.badRequest("cannot highlight [" + name + "]: it is no text or keyword");
  }

  private Highlight settings(Options options, Highlight inherited) {
    var _ = options.choice("type", "unified", "plain", "fvh");
    // Snippets are cut in one way: at sentences where they fit, and otherwise at words.
    var _ = options.choice("boundary_scanner", "sentence", "word", "chars");
    var _ = options.choice("fragmenter", "span", "simple");
    List.of(
            "boundary_scanner_locale",
            "boundary_chars",
            "boundary_max_scan",
            "phrase_limit",
            "force_source")
        .forEach(options::text);
    // All of a field is searched, however long it is.
    var _ = options.count("max_analyzer_offset", 0, Integer.MAX_VALUE);
    var _ = options.count("max_analyzed_offset", 0, Integer.MAX_VALUE);
    JsonNode query = options.node("highlight_query");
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
                : options.choice("encoder", "default", "html").equals("html"),
            options.count("no_match_size", inherited.noMatchChars(), Highlight.MAX_FRAGMENT_CHARS),
            query == null ? inherited.query() : queries.parseUnscored("highlight_query", query),
            !options.flag("require_field_match", !inherited.anyField()),
            matchedFields(options),
            options.text("order") == null
                ? inherited.bestFirst()
                : options.choice("order", "none", "score").equals("score"));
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
