package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.analysis.InvalidValueException;
import quillstone.analysis.Rescans;
import quillstone.api.input.JsonTrees;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Query;

/**
 * The query in a field of type {@code percolator}, as some mapping reads it.
 *
 * @param named its clauses of each {@code _name}
 * @param takesNewFields whether a field that is added later could be among those that it searches
 */
public record SavedQuery(Query query, Map<String, List<Query>> named, boolean takesNewFields) {
  /** Every replica reads it when it is put, and a coordinator whenever it may match. */
  private static final int MAX_BYTES = 256 << 10;

  /** Throws an {@link ApiException} unless the mapping can run it. */
  public static SavedQuery parse(Mapping mapping, byte[] json, long nowMillis) {
    return read(json, new QueryParser(mapping, nowMillis)::parseSaved);
  }

  /**
   * The same, to be run on documents with values in some fields. It was within the limits when it
   * was saved, so fields that came later must not stop it.
   */
  public static SavedQuery parseFor(
      Supplier<Set<Mapping.Field>> filled, Mapping mapping, byte[] json, long nowMillis) {
    try {
      return parse(mapping, json, nowMillis);
    } catch (ApiException refusal) {
      if (refusal.status() != 400) {
        throw refusal;
      }
      return read(
          json, tree -> new QueryParser(mapping, nowMillis).parseSavedFor(tree, filled.get()));
    }
  }

  private static SavedQuery read(byte[] json, Function<JsonNode, SavedQuery> parser) {
    if (json.length > MAX_BYTES) {
      throw ApiException.badRequest("a saved search may have at most " + MAX_BYTES + " bytes");
    }
    try {
      JsonNode tree = JsonTrees.read(json);
      return Rescans.charged(() -> parser.apply(tree));
    } catch (IOException | NumberFormatException | InvalidValueException e) {
      throw ApiException.badRequest("the saved search cannot be read: " + e.getMessage());
    }
  }

  /** Gives the JSON of each saved search that the parser finds in a stored source. */
  public static void forEachIn(
      SourceParser parser, byte[] source, BiConsumer<Mapping.Field, byte[]> action) {
    parser.parseStored(
        source,
        new SourceParser.Sink() {
          @Override
          public void query(Mapping.Field field, Mapping mapping, byte[] json) {
            action.accept(field, json);
          }

          @Override
          public void text(Mapping.Field field, String value) {}

          @Override
          public void number(Mapping.Field field, long value) {}
        });
  }

  /**
   * Throws unless each saved search of a valid source runs as it is written, so that none fails in
   * silence.
   */
  public static void requireUsable(Mapping mapping, SourceParser parser, byte[] source) {
    var seen = new HashSet<String>();
    forEachIn(
        parser,
        source,
        (field, json) -> {
          if (!seen.add(field.name())) {
            throw ApiException.badRequest("[" + field.name() + "] takes only one query");
          }
          var _ = read(json, new QueryParser(mapping, System.currentTimeMillis())::parseToSave);
        });
  }
}
