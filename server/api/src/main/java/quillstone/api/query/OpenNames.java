package quillstone.api.query;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.search.NewFields;
import quillstone.model.search.Query;
import quillstone.model.search.QueryText;

/**
 * The names in one try of a request that a later field may fit: its patterns, and its names of no
 * field. A put can add such a field, and move a value into it, before the shards rank.
 *
 * <p>Invariant: no query judges a document without that field. Either the shards refuse the try as
 * outdated, or they read the query again for such documents. A first try takes the refusal, which
 * costs nothing until it comes. A later one must not, or a load that adds fields would starve it.
 *
 * <p>Thread-safe.
 */
public final class OpenNames {
  private static final ScopedValue<OpenNames> CURRENT = ScopedValue.newInstance();

  private final boolean shardsReadAgain;
  private final Set<String> outdating = ConcurrentHashMap.newKeySet();

  public OpenNames(boolean shardsReadAgain) {
    this.shardsReadAgain = shardsReadAgain;
  }

  /** Collects those of whatever this thread reads meanwhile. */
  public <T> T during(Supplier<T> read) {
    return ScopedValue.where(CURRENT, this).call(read::get);
  }

  /** What outdates a search that was read by this mapping, if anything can. */
  public @Nullable NewFields outdating(Mapping mapping) {
    return outdating.isEmpty()
        ? null
        : new NewFields(mapping.added().size(), outdating.stream().sorted().toList());
  }

  /**
   * For one outside of any query, as in a sort. A name is added only once, so it can outdate every
   * try. A pattern there only chooses what a hit shows.
   */
  public static void note(String name) {
    if (CURRENT.isBound() && !(CURRENT.get().shardsReadAgain && name.contains("*"))) {
      CURRENT.get().outdating.add(name);
    }
  }

  /** What to run for a query of the request that has these. */
  static Query settled(
      Query planned, Collection<String> names, Mapping mapping, Supplier<QueryText> written) {
    if (names.isEmpty() || !CURRENT.isBound()) {
      return planned;
    }
    if (!CURRENT.get().shardsReadAgain) {
      CURRENT.get().outdating.addAll(names);
      return planned;
    }
    var fields = new NewFields(mapping.added().size(), List.copyOf(names));
    QueryText text = written.get();
    return narrowed(widened(planned, fields, text), fields, text);
  }

  /** With the documents that match by a new field. All others score as before. */
  static Query widened(Query planned, NewFields fields, QueryText text) {
    return new Query.DisMax(List.of(planned, new Query.LaterFields(fields, text, true)), 0);
  }

  /** Without those that a new field excludes. */
  static Query narrowed(Query planned, NewFields fields, QueryText text) {
    List<Query> excluded = List.of(new Query.LaterFields(fields, text, false));
    return new Query.Bool(List.of(planned), List.of(), List.of(), excluded, 0);
  }
}
