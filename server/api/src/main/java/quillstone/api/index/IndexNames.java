package quillstone.api.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;
import quillstone.model.schema.Glob;
import quillstone.model.store.CollectionAccess;

/**
 * What each name stands for in one catalog. A name that leads nowhere gets an {@link ApiException},
 * as does one that the caller's key may not use. Immutable.
 */
public final class IndexNames {
  private static final String NOT_FOUND = "index_not_found_exception";
  private static final String NOT_OPEN = "index_not_open_exception";

  private static final String SHUT = "index_closed_exception";

  private final CollectionCatalog catalog;
  private final CollectionAccess access;

  /** Every index that has a filter passes it. */
  private final UnaryOperator<Index> guard;

  private final Map<String, List<CollectionEntry>> entriesByName;

  /** The indices of each name and alias. */
  private final Map<String, List<Index>> byName;

  /** False if the controllers have just been asked for later names, and did not answer. */
  private final boolean confirmed;

  private IndexNames(IndexNames unconfirmed) {
    catalog = unconfirmed.catalog;
    access = unconfirmed.access;
    guard = unconfirmed.guard;
    entriesByName = unconfirmed.entriesByName;
    byName = unconfirmed.byName;
    confirmed = false;
  }

  IndexNames(CollectionCatalog catalog, CollectionAccess access, UnaryOperator<Index> guard) {
    this.guard = guard;
    this.catalog = catalog;
    this.access = access;
    this.entriesByName = catalog.byName();
    this.byName = new HashMap<>();
    this.confirmed = true;
    for (CollectionEntry entry : catalog.entries()) {
      if (entry.isListed()) {
        Index index = Index.of(entry, access);
        byName.put(entry.name(), List.of(index));
        entry
            .aliases()
            .forEach(
                (name, alias) ->
                    byName
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(guard.apply(index.limitedTo(alias.filter()))));
      }
    }
  }

  CopyRecord copies() {
    return catalog.copies();
  }

  /** Whether a later catalog may give another answer. */
  public static boolean mayBeOutdated(ApiException refusal) {
    return List.of(NOT_FOUND, NOT_OPEN, SHUT, UnmappedFields.IN_SEARCH, UnmappedFields.IN_PUT)
        .contains(refusal.type());
  }

  public static ApiException notFound(String name) {
    return new ApiException(404, NOT_FOUND, "no such index [" + name + "]");
  }

  /** For a name that was to stand for an earlier index. */
  public static ApiException replaced(String name) {
    return new ApiException(
        404, NOT_FOUND, "[" + name + "] no longer stands for the index that this began with");
  }

  public static boolean permits(Caller caller, String name) {
    return caller.indices().isEmpty()
        || caller.indices().stream().anyMatch(pattern -> Glob.matches(pattern, name));
  }

  public CollectionCatalog catalog() {
    return catalog;
  }

  IndexNames unconfirmed() {
    return new IndexNames(this);
  }

  /** Call it before an answer rests on a name's absence, which only the controllers can know. */
  public void requireConfirmed() {
    if (!confirmed) {
      throw new ApiException(
          503,
          "cluster_manager_not_discovered_exception",
          "the controllers do not answer, so this node cannot tell which indices exist: send the request again");
    }
  }

  boolean isOpen(String name) {
    List<Index> found = byName.get(name);
    return found != null && found.getFirst().entry().isOpen();
  }

  boolean isSearchable(String name) {
    List<CollectionEntry> found = entriesByName.get(name);
    return found != null && found.stream().allMatch(entry -> entry.isOpen() && !entry.shut());
  }

  /** For a call on documents by their ids. */
  public Index toRead(@Nullable String name, Caller caller) {
    return unshut(single(name, caller));
  }

  private Index single(@Nullable String name, Caller caller) {
    List<Index> found = require(name, caller);
    if (found.size() > 1) {
      throw ApiException.badRequest(
          "alias [%s] has more than one index associated with it, so name the index"
              .formatted(name));
    }
    return open(found.getFirst());
  }

  public Index toWrite(@Nullable String name, Caller caller, boolean takedown) {
    List<Index> found = require(name, caller);
    if (found.size() > 1
        && takedown
        && found.stream().map(index -> index.entry().lineage()).distinct().count() > 1) {
      throw ApiException.badRequest(
          "alias [%s] spans indices that may give one id to different documents, so a takedown must name the index"
              .formatted(name));
    }
    for (Index index : found) {
      Alias alias = index.entry().aliases().get(name);
      Boolean chosen = alias == null ? null : alias.writeIndex();
      // A takedown holds in the whole lineage, wherever it begins.
      if (takedown || (chosen == null ? found.size() == 1 : chosen)) {
        return open(whole(takedown ? index : unshut(index), caller));
      }
    }
    throw ApiException.badRequest(
        "no write index is defined for alias [%s]: set [is_write_index] for one of its indices"
            .formatted(name));
  }

  /** The open indices that the name stands for apart from this one, with its filters. */
  public List<Index> besides(String name, Index index) {
    List<Index> all = byName.getOrDefault(name, List.of());
    return all.size() < 2
        ? List.of()
        : all.stream()
            .filter(other -> other.entry().id() != index.entry().id() && other.entry().isOpen())
            .toList();
  }

  /** For a call that changes whatever a search of these names finds. */
  public List<Index> toChange(IndexSelection selection, Caller caller) {
    return opened(resolve(selection, Purpose.CHANGE, caller)).stream()
        .map(index -> whole(index, caller))
        .toList();
  }

  /** The same collection as it is now, under its own name. */
  public Index latestOf(CollectionEntry earlier) {
    List<Index> found = byName.get(earlier.name());
    if (found == null || found.getFirst().entry().id() != earlier.id()) {
      throw replaced(earlier.name());
    }
    return found.getFirst();
  }

  /** For a call that no filter can limit, such as a backup. */
  public Index toExport(@Nullable String name, Caller caller) {
    Index index = whole(single(name, caller), caller);
    if (!index.filter().isEmpty()) {
      throw ApiException.badRequest(
          "alias [%s] has a filter, which cannot limit a backup or a restore: name the index"
              .formatted(name));
    }
    return index;
  }

  /**
   * A collection that has all the takedowns which were made under the name, even if that has gone
   * out of use.
   */
  public Index withTakedownsOf(@Nullable String name, Caller caller) {
    Integer lineage =
        name != null && permits(caller, name) ? catalog.formerNames().get(name) : null;
    if (lineage == null || !caller.indices().isEmpty() || byName.containsKey(name)) {
      return toWrite(name, caller, /* takedown= */ true);
    }
    return open(
        Index.of(
            catalog.heirsOf(lineage).stream()
                .findFirst()
                .orElseThrow(() -> notFound(String.valueOf(name))),
            access));
  }

  /** In order of name. It includes an index that has not opened, or that is shut. */
  public List<Index> select(IndexSelection selection, Caller caller) {
    return resolve(selection, Purpose.LIST, caller);
  }

  public List<Index> toSearch(IndexSelection selection, Caller caller) {
    return opened(resolve(selection, Purpose.SEARCH, caller));
  }

  List<CollectionEntry> entries(IndexSelection selection, Purpose purpose, Caller caller) {
    return resolve(selection, purpose, caller).stream().map(Index::entry).toList();
  }

  List<Index> resolve(IndexSelection selection, Purpose purpose, Caller caller) {
    List<Index> plain = byName.get(selection.expression());
    if (purpose == Purpose.SEARCH
        && plain != null
        && plain.size() == 1
        && !plain.getFirst().entry().shut()
        && caller.indices().isEmpty()) {
      return plain;
    }
    var chosen = new ArrayList<Index>();
    for (var each : new IndexResolver(entriesByName, selection, purpose, caller).resolve()) {
      Index index = latestOf(each.entry());
      if (!each.whole()) {
        index = guard.apply(index.limitedToAny(each.parts().values(), each.excluded().values()));
        // An older data node would count none of the query's words.
        index = permits(caller, index.name()) || !access.isUpgraded() ? index : index.keptSecret();
      }
      chosen.add(index);
    }
    if (chosen.isEmpty()) {
      requireConfirmed();
    }
    return chosen;
  }

  /** One that has not opened has no document yet. */
  private static List<Index> opened(List<Index> chosen) {
    return chosen.size() == 1
        ? List.of(open(chosen.getFirst()))
        : chosen.stream().filter(index -> index.entry().isOpen()).toList();
  }

  private List<Index> require(@Nullable String name, Caller caller) {
    if (!confirmed && name != null && permits(caller, name) && !byName.containsKey(name)) {
      requireConfirmed();
    }
    return require(byName, name, caller);
  }

  static <T> T require(Map<String, T> byName, @Nullable String name, Caller caller) {
    if (name == null) {
      throw new ApiException(400, "action_request_validation_exception", "index is missing");
    }
    if (!permits(caller, name)) {
      throw forbidden(caller, "may not use [" + name + "]");
    }
    T found = byName.get(name);
    if (found == null) {
      throw notFound(name);
    }
    return found;
  }

  private static Index whole(Index index, Caller caller) {
    if (!index.filter().isEmpty() && !caller.indices().isEmpty()) {
      throw forbidden(
          caller,
          "is limited to some indices, so through a filtered alias it may only search and read");
    }
    return caller.indices().isEmpty() ? index : index.withDiscreetPuts();
  }

  private static Index unshut(Index index) {
    requireUnshut(index.entry());
    return index;
  }

  static void requireUnshut(CollectionEntry entry) {
    if (entry.shut()) {
      throw new ApiException(400, SHUT, "[" + entry.name() + "] is closed");
    }
  }

  private static Index open(Index index) {
    if (!index.entry().isOpen()) {
      throw new ApiException(
          503,
          NOT_OPEN,
          "[%s] opens once its shards have started, and have the takedowns of its lineage"
              .formatted(index.name()));
    }
    return index;
  }

  private static ApiException forbidden(Caller caller, String why) {
    return new ApiException(403, "security_exception", "[" + caller.name() + "] " + why);
  }
}
