package quillstone.records.jobs;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionEntry;

/**
 * An index that a job works on, and what the job relies on about it. Thread-safe.
 *
 * <p>Invariant: a job reads and writes only through {@link #current}. That checks one catalog, and
 * gives the index at its revision in that catalog. Any change that the check would notice begins a
 * new revision, and the old one's reads and writes are then refused. So nothing slips in between.
 */
public final class IndexBinding {
  private final Indices indices;
  private final Index first;
  private final Function<IndexNames, Index> check;

  private IndexBinding(Indices indices, Index first, Function<IndexNames, Index> check) {
    this.indices = indices;
    this.first = first;
    this.check = check;
  }

  /** One that relies only on the index not being deleted. */
  public static IndexBinding byIdentity(Indices indices, CollectionEntry entry) {
    return new IndexBinding(
        indices, indices.known().latestOf(entry), names -> names.latestOf(entry));
  }

  /**
   * One for each index that a request's names lead to. It holds while they lead there with the same
   * filter, the index is open, and no copy has taken its place or given way to it.
   */
  public static List<IndexBinding> all(
      Indices indices, IndexNames names, Function<IndexNames, List<Index>> lookup) {
    return lookup.apply(names).stream()
        .map(first -> new IndexBinding(indices, first, now -> stillNamed(first, now, lookup)))
        .toList();
  }

  public static ApiException changed(String index, String how) {
    return new ApiException(
        409,
        "index_changed_exception",
        "[%s] has changed since the job began: %s. Send the request again if it is still wanted"
            .formatted(index, how));
  }

  /** A step that misses an index does not know whether the job's names lead elsewhere now. */
  static ApiException explain(ApiException failure, List<IndexBinding> bindings) {
    try {
      if (failure.status() == 404) {
        bindings.forEach(IndexBinding::current);
      }
      return failure;
    } catch (ApiException change) {
      return change;
    }
  }

  /** One that relies on this too. */
  public IndexBinding requiring(Predicate<CollectionEntry> wanted, String otherwise) {
    return new IndexBinding(
        indices,
        first,
        check.andThen(
            now -> {
              if (!wanted.test(now.entry())) {
                throw changed(now.name(), otherwise);
              }
              return now;
            }));
  }

  /** As it was when the job began. */
  public Index first() {
    return first;
  }

  /** For one try. It throws a 409 if what the job relies on no longer holds. */
  public Index current() {
    return check.apply(indices.known());
  }

  /**
   * Whether it is gone, and the request leads to an index that has one of its names as an alias.
   */
  private static boolean hasLostName(
      CollectionEntry first, IndexNames names, Function<IndexNames, List<Index>> lookup) {
    CollectionEntry own = names.catalog().ownerOf(first.id());
    if (own != null && own.isListed() && own.name().equals(first.name())) {
      return false;
    }
    try {
      return lookup.apply(names).stream()
          .flatMap(index -> index.entry().aliases().keySet().stream())
          .anyMatch(alias -> alias.equals(first.name()) || first.aliases().containsKey(alias));
    } catch (ApiException refusal) {
      return refusal.status() != 404;
    }
  }

  private static Index stillNamed(
      Index first, IndexNames names, Function<IndexNames, List<Index>> lookup) {
    if (hasLostName(first.entry(), names, lookup)) {
      throw changed(first.name(), "it has been deleted, and the request's names lead to another");
    }
    CollectionEntry entry = names.latestOf(first.entry()).entry();
    if (entry.shut()) {
      throw changed(entry.name(), "it has been closed");
    }
    if (names.catalog().copies().swappedAt(entry.id()) > first.entry().revision()) {
      throw changed(entry.name(), "an alias has moved between it and its copy");
    }
    List<Index> named;
    try {
      named = lookup.apply(names);
    } catch (ApiException refusal) {
      throw changed(entry.name(), String.valueOf(refusal.getMessage()));
    }
    Index now =
        named.stream()
            .filter(each -> each.entry().id() == entry.id())
            .findFirst()
            .orElseThrow(() -> changed(entry.name(), "the request's names no longer lead to it"));
    if (!now.filter().equals(first.filter())) {
      throw changed(entry.name(), "its alias has another filter");
    }
    return now;
  }
}
