package quillstone.api.document;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Lines;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionSpec;

/**
 * Reads a bulk body. A bad document or option fails its own item only. A line that names no action
 * fails the whole request, with nothing written: there is no telling whether the line after it is
 * an action or a document, and a document must never be run as an action.
 */
final class BulkParser {
  static final int MAX_ITEMS = 100_000;

  private final CollectionSpec collection;
  private final Writes writes;

  /** One action of a bulk. */
  sealed interface Item {
    String action();
  }

  record Valid(String action, Write write) implements Item {}

  record Invalid(String action, String index, @Nullable String id, ApiException error)
      implements Item {}

  BulkParser(CollectionSpec collection) {
    this.collection = collection;
    this.writes = new Writes(collection.mapping());
  }

  List<Item> parse(byte[] body, @Nullable String defaultIndex, Caller caller) {
    var lines = new Lines(body);
    var items = new ArrayList<Item>();
    while (lines.skipBlanks()) {
      if (items.size() == MAX_ITEMS) {
        throw ApiException.badRequest("a bulk may have at most " + MAX_ITEMS + " actions");
      }
      items.add(item(lines, defaultIndex, caller));
    }
    if (items.isEmpty()) {
      throw ApiException.badRequest("the bulk has no actions");
    }
    return items;
  }

  private Item item(Lines lines, @Nullable String defaultIndex, Caller caller) {
    Options line = lines.nextOptions();
    String action = line.onlyOtherKey("action");
    Options options = Options.of(line.name(), line.requiredNode(action));
    byte[] source =
        switch (action) {
          case "index", "create", "update" -> lines.next();
          case "delete", "takedown" -> new byte[0];
          default ->
              throw ApiException.badRequest(
                  "[%s] must be an index, delete or takedown action, not [%s]"
                      .formatted(line.name(), action));
        };
    String index = defaultIndex;
    String id = null;
    try {
      id = options.text("_id");
      index = options.node("_index") == null ? defaultIndex : options.text("_index");
      Names.requireIndex(collection, index);
      caller.require(action.equals("takedown") ? Access.TAKEDOWN : Access.WRITE);
      WriteOptions.checkAction(options);
      Write write =
          switch (action) {
            case "index" -> writes.put(id, options, source);
            case "create" -> writes.create(id, options, source);
            case "delete" -> Writes.delete(id, options);
            case "takedown" -> Writes.takedown(id, options, caller);
            default ->
                throw ApiException.badRequest(
                    "the [" + action + "] action is not supported: use [index]");
          };
      options.finish();
      return new Valid(action, write);
    } catch (ApiException error) {
      return new Invalid(action, index == null ? collection.name() : index, id, error);
    }
  }
}
