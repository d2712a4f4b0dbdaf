package quillstone.api.document;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.input.Lines;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.document.Action;
import quillstone.model.document.Write;

/**
 * Reads a bulk body. A bad document or option fails its own item only. A line that names no action
 * fails the whole request, with nothing written: there is no telling whether the line after it is
 * an action or a document, and a document must never be run as an action.
 */
final class BulkParser {
  static final int MAX_ITEMS = 100_000;

  private final IndexNames names;

  /** One action of a bulk. */
  sealed interface Item {
    String action();
  }

  /** One that can be sent to the index which its name stands for. */
  record Valid(String action, String name, Index index, Write write) implements Item {
    /** The same, for whatever its name stands for now. */
    Item lookedUpIn(IndexNames later, Caller caller) {
      try {
        Index now = later.toWrite(name, caller, write.action() == Action.TAKEDOWN);
        return new Valid(action, name, now, new Writes(now).checked(write));
      } catch (ApiException error) {
        return new Invalid(action, name, write.id(), error);
      }
    }
  }

  record Invalid(String action, String index, @Nullable String id, ApiException error)
      implements Item {}

  BulkParser(IndexNames names) {
    this.names = names;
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
      Index target = names.toWrite(index, caller, action.equals("takedown"));
      var writes = new Writes(target);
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
      return new Valid(action, requireNonNull(index), target, write);
    } catch (ApiException error) {
      return new Invalid(action, requireNonNullElse(index, ""), id, error);
    }
  }
}
