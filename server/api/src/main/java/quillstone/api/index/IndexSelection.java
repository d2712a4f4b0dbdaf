package quillstone.api.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Parameters;
import quillstone.http.Values;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Glob;

/**
 * The indices that a request names: a list of names and patterns, where a leading minus takes some
 * away.
 *
 * @param expression null for all
 */
public record IndexSelection(
    @Nullable String expression, boolean ignoreUnavailable, boolean allowNone) {
  public static final String PARAMETERS = "ignore_unavailable allow_no_indices expand_wildcards";

  /** Each pattern is tried on every name. */
  private static final int MAX_PARTS = 256;

  public static IndexSelection of(Parameters url) {
    return new IndexSelection(null, false, true).overriddenBy(url.text("index"), url);
  }

  /** With these indices, if any are named, and whatever the options change. */
  public IndexSelection overriddenBy(@Nullable String indices, Values options) {
    return new IndexSelection(
        indices == null ? expression : indices,
        options.flag("ignore_unavailable", ignoreUnavailable),
        options.flag("allow_no_indices", allowNone));
  }

  /** The collections behind the names, in order of name. */
  public List<CollectionEntry> entriesIn(CollectionCatalog catalog, Caller caller) {
    Map<String, List<CollectionEntry>> byName = catalog.byName();
    var chosen = new TreeMap<String, CollectionEntry>();
    namesIn(byName, caller)
        .forEach(
            name ->
                requireNonNull(byName.get(name)).forEach(entry -> chosen.put(entry.name(), entry)));
    return List.copyOf(chosen.values());
  }

  /**
   * The indices and aliases that it names. A pattern takes in only those that the caller may use.
   */
  Set<String> namesIn(Map<String, List<CollectionEntry>> byName, Caller caller) {
    var names = new TreeSet<String>();
    List<String> parts = parts();
    boolean anyPattern = false;
    for (String part : parts) {
      if (part.startsWith("-") && anyPattern) {
        Glob excluded = globOf(part.substring(1));
        // An excluded index must not come back under an alias that a pattern took in.
        names.removeIf(
            name ->
                excluded.matches(name)
                    || (!parts.contains(name)
                        && requireNonNull(byName.get(name)).stream()
                            .anyMatch(entry -> excluded.matches(entry.name()))));
      } else if (isPattern(part)) {
        anyPattern = true;
        Glob wanted = globOf(part);
        byName.keySet().stream()
            .filter(name -> wanted.matches(name) && IndexNames.permits(caller, name))
            .forEach(names::add);
      } else if (!ignoreUnavailable
          || (byName.containsKey(part) && IndexNames.permits(caller, part))) {
        var _ = IndexNames.require(byName, part, caller);
        names.add(part);
      }
    }
    if (names.isEmpty() && !allowNone) {
      throw IndexNames.notFound(requireNonNullElse(expression, "_all"));
    }
    return names;
  }

  List<String> parts() {
    List<String> parts =
        expression == null ? List.of("*") : List.of(expression.split(",", MAX_PARTS + 1));
    if (parts.size() > MAX_PARTS) {
      throw ApiException.badRequest(
          "a request may list at most %d indices and patterns".formatted(MAX_PARTS));
    }
    return parts;
  }

  /** Whether it has the name of the collection, or of one of its aliases. */
  boolean spellsOut(CollectionEntry entry) {
    return parts().stream()
        .anyMatch(part -> part.equals(entry.name()) || entry.aliases().containsKey(part));
  }

  /** Whether it takes in the name itself, and not only through an alias. */
  public boolean fits(String name) {
    return parts().stream().anyMatch(part -> globOf(part).matches(name));
  }

  static boolean isPattern(String part) {
    return part.equals("_all") || part.contains("*");
  }

  static Glob globOf(String part) {
    return new Glob(part.equals("_all") ? "*" : part);
  }
}
