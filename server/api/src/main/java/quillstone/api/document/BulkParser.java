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
import quillstone.api.input.SourceChoice;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Values;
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
  sealed interface Sendable extends Item {
    /** As the item gives it. */
    String name();

    Index index();

    String id();

    default boolean isTakedown() {
      return action().equals("takedown");
    }

    /** The same, for whatever its name stands for now. */
    Item lookedUpIn(IndexNames later, Caller caller);
  }

  record Updating(String name, Index index, Update update) implements Sendable {
    @Override
    public String action() {
      return "update";
    }

    @Override
    public String id() {
      return update.id();
    }

    @Override
    public Item lookedUpIn(IndexNames later, Caller caller) {
      try {
        return new Updating(name, later.toWrite(name, caller, /* takedown= */ false), update);
      } catch (ApiException error) {
        return new Invalid(action(), name, id(), error);
      }
    }
  }

  record Valid(String action, String name, Index index, Write write) implements Sendable {
    @Override
    public String id() {
      return write.id();
    }

    @Override
    public Item lookedUpIn(IndexNames later, Caller caller) {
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

  List<Item> parse(byte[] body, Values url, Caller caller) {
    String defaultIndex = url.text("index");
    String defaultRouting = WriteOptions.routing(url, null);
    var lines = new Lines(body);
    var items = new ArrayList<Item>();
    while (lines.skipBlanks()) {
      if (items.size() == MAX_ITEMS) {
        throw ApiException.badRequest("a bulk may have at most " + MAX_ITEMS + " actions");
      }
      items.add(item(lines, defaultIndex, defaultRouting, caller));
    }
    if (items.isEmpty()) {
      throw ApiException.badRequest("the bulk has no actions");
    }
    return items;
  }

  private Item item(
      Lines lines, @Nullable String defaultIndex, @Nullable String defaultRouting, Caller caller) {
    Options line = lines.nextOptions();
    String action = line.onlyOtherKey("action");
    Options options = Options.of(line.name(), line.requiredNode(action));
    byte[] source =
        switch (action) {
          case "index", "create", "update" -> lines.next();
          case "delete", "takedown" -> new byte[0];
          default ->
              throw ApiException.badRequest(
                  "[%s] must be an index, create, update, delete or takedown action, not [%s]"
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
      String routing = WriteOptions.checkAction(options, defaultRouting);
      if (action.equals("update")) {
        SourceChoice shown = SourceChoice.NONE.overriddenBy(options);
        Update update = Update.parse(id, routing, options, shown, source, caller);
        options.finish();
        return new Updating(requireNonNull(index), target, update);
      }
      Write write =
          switch (action) {
            case "index" -> writes.put(id, options, source);
            case "create" -> writes.create(id, options, source);
            case "delete" -> Writes.delete(id, options);
            default -> Writes.takedown(id, options, caller);
          };
      options.finish();
      return new Valid(action, requireNonNull(index), target, write.withRouting(routing));
    } catch (ApiException error) {
      return new Invalid(action, requireNonNullElse(index, ""), id, error);
    }
  }
}
