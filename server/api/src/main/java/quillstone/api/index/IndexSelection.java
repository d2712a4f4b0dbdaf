package quillstone.api.index;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Parameters;
import quillstone.http.Values;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * The indices that a request names, as {@link IndexResolver} reads them.
 *
 * @param expression a {@link NameList} with commas, or null for all
 * @param wildcards the indices that a pattern takes in, or null to leave that to the route
 */
public record IndexSelection(
    @Nullable String expression,
    boolean ignoreUnavailable,
    boolean allowNone,
    boolean eachPatternMustFit,
    @Nullable Set<State> wildcards) {
  private static final String WILDCARDS = "expand_wildcards";
  public static final String PARAMETERS = "ignore_unavailable allow_no_indices " + WILDCARDS;

  /** Each pattern is tried on every name. */
  private static final int MAX_PARTS = 256;

  /** What {@code _close} and {@code _open} change. */
  public enum State {
    OPEN,
    CLOSED;

    static State of(CollectionEntry entry) {
      return entry.shut() ? CLOSED : OPEN;
    }
  }

  public IndexSelection(@Nullable String expression, boolean ignoreUnavailable, boolean allowNone) {
    this(expression, ignoreUnavailable, allowNone, /* eachPatternMustFit= */ false, null);
  }

  public static IndexSelection of(Parameters url) {
    return new IndexSelection(null, false, true).overriddenBy(url.text("index"), url);
  }

  /** With these indices, if any are named, and whatever the options change. */
  public IndexSelection overriddenBy(@Nullable String indices, Values options) {
    String states =
        options instanceof Options body && body.node(WILDCARDS) != null
            ? String.join(",", body.texts(WILDCARDS))
            : options.text(WILDCARDS);
    return new IndexSelection(
        indices == null ? expression : indices,
        options.flag("ignore_unavailable", ignoreUnavailable),
        options.flag("allow_no_indices", allowNone),
        !options.flag("allow_no_indices", !eachPatternMustFit),
        states == null ? wildcards : statesIn(states, options));
  }

  private static Set<State> statesIn(String list, Values options) {
    var states = EnumSet.noneOf(State.class);
    for (String word : list.split(",", -1)) {
      switch (word.strip()) {
        case "open" -> states.add(State.OPEN);
        case "closed" -> states.add(State.CLOSED);
        case "all" -> states.addAll(EnumSet.allOf(State.class));
        case "none" -> states.clear();
        case "hidden" -> {} // No index is.
        default -> throw options.invalid(WILDCARDS, "a list of open, closed, hidden, all or none");
      }
    }
    return states;
  }

  /** The collections behind the names, closed ones too, in order of name. */
  public List<CollectionEntry> entriesIn(CollectionCatalog catalog, Caller caller) {
    return new IndexResolver(catalog.byName(), this, Purpose.LIST, caller)
        .resolve().stream().map(IndexResolver.Chosen::entry).toList();
  }

  /** Whether an index can join it while none of those that it has changes. */
  public boolean isOpenEnded(IndexNames known) {
    return expression == null
        || expression.contains("*")
        || ((ignoreUnavailable || expression.contains("_all"))
            && names().parts().stream()
                .anyMatch(part -> part.isPattern() || !known.isSearchable(part.text())));
  }

  public NameList names() {
    List<String> parts =
        expression == null ? List.of() : List.of(expression.split(",", MAX_PARTS + 1));
    if (parts.size() > MAX_PARTS) {
      throw ApiException.badRequest(
          "a request may list at most %d indices and patterns".formatted(MAX_PARTS));
    }
    return NameList.of(parts);
  }
}
