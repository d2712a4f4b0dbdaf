package quillstone.api.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quillstone.api.index.IndexSelection.State;
import quillstone.api.index.NameList.Part;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;

/** Finds the indices of one {@link IndexSelection}. Every route that takes a list comes here. */
final class IndexResolver {
  /** What a route does with its indices, which is all that routes may differ by. */
  enum Purpose {
    /** It reads documents. */
    SEARCH,
    /** It changes the documents that a search finds. */
    CHANGE,
    /** It tells of indices, and by default only of open ones. */
    DESCRIBE,
    /** It tells of closed ones too. */
    LIST,
    /** It changes mappings, settings or states. */
    EDIT,
    /** It deletes, joins or names indices, so no alias may stand for them. */
    MANAGE;

    private boolean needsDocuments() {
      return this == SEARCH || this == CHANGE;
    }

    private boolean changes() {
      return this == CHANGE || this == EDIT || this == MANAGE;
    }

    private Set<State> wildcards() {
      return needsDocuments() || this == DESCRIBE
          ? EnumSet.of(State.OPEN)
          : EnumSet.allOf(State.class);
    }
  }

  /**
   * An index, and how much of it.
   *
   * @param whole whether a name with no filter leads to it
   * @param parts the filter of each other alias that does
   * @param excluded the filter of each alias that was taken away from those
   */
  record Chosen(
      CollectionEntry entry,
      boolean whole,
      Map<String, String> parts,
      Map<String, String> excluded) {
    private Chosen withWhole(boolean now) {
      return new Chosen(entry, now, parts, excluded);
    }
  }

  private final Map<String, List<CollectionEntry>> byName;
  private final IndexSelection selection;
  private final Purpose purpose;
  private final Caller caller;
  private final Set<State> wildcards;
  private final TreeMap<String, Chosen> chosen = new TreeMap<>();

  IndexResolver(
      Map<String, List<CollectionEntry>> byName,
      IndexSelection selection,
      Purpose purpose,
      Caller caller) {
    this.byName = byName;
    this.selection = selection;
    this.purpose = purpose;
    this.caller = caller;
    wildcards = requireNonNullElse(selection.wildcards(), purpose.wildcards());
  }

  /** In order of name. */
  List<Chosen> resolve() {
    NameList list = purpose.changes() ? selection.names().forChange() : selection.names();
    for (Part part : list.parts()) {
      if (part.excludes()) {
        exclude(part);
      } else if (part.isPattern()) {
        expand(part);
      } else {
        include(part.text());
      }
    }
    if (purpose.needsDocuments()) {
      chosen.values().removeIf(each -> each.entry().shut() && selection.ignoreUnavailable());
      chosen.values().forEach(each -> IndexNames.requireUnshut(each.entry()));
    }
    if (chosen.isEmpty() && !selection.allowNone()) {
      throw IndexNames.notFound(requireNonNullElse(selection.expression(), "_all"));
    }
    return List.copyOf(chosen.values());
  }

  private void include(String name) {
    if (selection.ignoreUnavailable()
        && !(byName.containsKey(name) && IndexNames.permits(caller, name))) {
      return;
    }
    List<CollectionEntry> entries = IndexNames.require(byName, name, caller);
    if (purpose == Purpose.MANAGE && isAlias(name)) {
      throw ApiException.badRequest("[%s] is an alias: name its indices instead".formatted(name));
    }
    entries.forEach(entry -> add(entry, name));
  }

  private void expand(Part pattern) {
    List<String> names =
        fitting(pattern).stream()
            .filter(name -> IndexNames.permits(caller, name))
            .filter(name -> purpose != Purpose.MANAGE || !isAlias(name))
            .toList();
    boolean needed =
        purpose == Purpose.MANAGE ? !selection.allowNone() : selection.eachPatternMustFit();
    if (names.isEmpty() && needed) {
      throw IndexNames.notFound(pattern.text());
    }
    for (String name : names) {
      entriesOf(name).stream()
          .filter(entry -> wildcards.contains(State.of(entry)))
          .forEach(entry -> add(entry, name));
    }
  }

  private void exclude(Part part) {
    // A reader must not learn of aliases that its key lacks. Its hits name their indices anyway.
    List<String> names =
        fitting(part).stream()
            .filter(
                name ->
                    purpose.changes()
                        || IndexNames.permits(caller, name)
                        || chosen.containsKey(name))
            .toList();
    // A mistyped exclusion would expose the very index that was to be spared.
    boolean needed =
        part.isPattern()
            ? selection.eachPatternMustFit()
            : purpose.changes() && !selection.ignoreUnavailable();
    if (names.isEmpty() && needed) {
      throw IndexNames.notFound(part.text());
    }
    names.forEach(name -> entriesOf(name).forEach(entry -> remove(entry, name)));
  }

  private void add(CollectionEntry entry, String name) {
    Chosen index =
        chosen.computeIfAbsent(
            entry.name(), _ -> new Chosen(entry, false, new TreeMap<>(), new TreeMap<>()));
    String filter = filterOf(entry, name);
    if (filter.isEmpty()) {
      chosen.put(entry.name(), index.withWhole(true));
    } else {
      index.parts().put(name, filter);
      index.excluded().remove(name);
    }
  }

  /**
   * Takes the index away. A filtered alias stands for only a part, so it leaves the other parts.
   */
  private void remove(CollectionEntry entry, String name) {
    Chosen index = chosen.remove(entry.name());
    if (index != null && !filterOf(entry, name).isEmpty()) {
      index.parts().remove(name);
      index.excluded().put(name, filterOf(entry, name));
      if (!index.parts().isEmpty()) {
        chosen.put(entry.name(), index.withWhole(false));
      }
    }
  }

  private static String filterOf(CollectionEntry entry, String name) {
    Alias alias = entry.aliases().get(name);
    return alias == null ? "" : alias.filter();
  }

  private List<String> fitting(Part part) {
    if (!part.isPattern()) {
      return byName.containsKey(part.text()) ? List.of(part.text()) : List.of();
    }
    return byName.keySet().stream().filter(part.glob()::matches).toList();
  }

  private boolean isAlias(String name) {
    return !entriesOf(name).getFirst().name().equals(name);
  }

  private List<CollectionEntry> entriesOf(String name) {
    return requireNonNull(byName.get(name));
  }
}
