package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;

/**
 * A {@code percolate} clause.
 *
 * @param node the same instance each time that its request is parsed
 * @param name tells its slots and snippets from those of another such clause
 * @param label its {@code _name}
 * @param documents empty if it names a stored one
 */
public record Percolate(
    JsonNode node,
    Mapping.Field field,
    String name,
    @Nullable String label,
    List<JsonNode> documents,
    @Nullable Stored stored) {
  private static final int MAX_DOCUMENTS = 1000;

  /** A document of some index. */
  public record Stored(String index, String id, @Nullable String routing) {}

  static Percolate parse(Mapping mapping, JsonNode node, Options body) {
    String fieldName = body.required("field");
    Mapping.Field field = mapping.field(fieldName);
    if (field == null || !field.holdsQueries()) {
      throw ApiException.badRequest(
          "[percolate] needs a field of type [percolator], not [" + fieldName + "]");
    }
    if (Stream.of("document", "documents", "id").filter(key -> body.node(key) != null).count()
        != 1) {
      throw ApiException.malformed(
          "[percolate] takes one of [document], [documents], or [index] with [id]");
    }
    List<JsonNode> documents = body.nodes(body.node("document") == null ? "documents" : "document");
    String routing = Names.routing(body.text("routing"), null);
    var _ = body.text("preference");
    Stored stored =
        body.node("id") == null
            ? null
            : new Stored(body.required("index"), body.required("id"), routing);
    if (stored == null
        && (documents.isEmpty()
            || documents.size() > MAX_DOCUMENTS
            || !documents.stream().allMatch(JsonNode::isObject))) {
      throw ApiException.badRequest(
          "[percolate] takes from 1 to " + MAX_DOCUMENTS + " documents, each a JSON object");
    }
    return new Percolate(
        node, field, body.text("name", fieldName), body.text("_name"), documents, stored);
  }
}
