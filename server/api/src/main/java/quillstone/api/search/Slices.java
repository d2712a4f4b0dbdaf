package quillstone.api.search;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.NameList;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.EarlyNames;
import quillstone.model.search.Slice;

/**
 * Reads a search's {@code slice}.
 *
 * <p>Invariant: the ids of a slice depend only on the name that leads to them, so the slices of one
 * export fit together whenever each is opened. See {@link EarlyNames}.
 */
final class Slices {
  private static final int MAX_SLICES = 1024;

  private Slices() {}

  /**
   * Null if the search has none.
   *
   * @param index its own name, and then its aliases
   */
  static @Nullable Slice of(
      Options body,
      @Nullable ScrollId scroll,
      @Nullable PitId pit,
      Supplier<List<String>> index,
      @Nullable CollectionCatalog catalog) {
    if (body.node("slice") == null) {
      return null;
    }
    WalkTarget walk = scroll != null ? scroll.index() : pit == null ? null : pit.index();
    if (walk == null || catalog == null) {
      throw ApiException.badRequest("[slice] needs a [scroll] or a [pit]");
    }
    Options slice = body.object("slice");
    var _ = slice.required("id");
    var _ = slice.required("max");
    var _ = slice.choice("field", "_id");
    int count = (int) slice.number("max", 0, 2, MAX_SLICES);
    int id = slice.count("id", 0, count - 1);
    slice.finish();

    List<String> names = index.get();
    NameList asked = walk.selection().names();
    boolean direct = asked.takes(names.getFirst());
    if (!walk.upgraded()) {
      if (!direct && scroll != null && scroll.isOpening()) {
        requireNoResharding(catalog, names.getFirst());
      }
      return new Slice(id, count);
    }
    EarlyNames early = catalog.earlyNames();
    return names.stream()
        .filter(asked::takes)
        .map(name -> early.runsOf(name, names.getFirst()))
        .filter(shards -> shards > 0)
        .findFirst()
        .map(shards -> Slice.ofRuns(id, count, shards))
        .orElseGet(() -> Slice.ofIds(id, count));
  }

  /** A node of 0.6 slices only by its index's own shards, and the alias may move to a relative. */
  private static void requireNoResharding(CollectionCatalog catalog, String index) {
    CollectionEntry own = catalog.named(index);
    if (own != null
        && catalog.membersOf(own.lineage()).stream()
            .anyMatch(it -> it.isListed() && it.spec().shardCount() != own.spec().shardCount())) {
      throw ApiException.badRequest(
          "until the upgrade has ended, slices would not fit together if the alias moved to a copy of [%s] that has another number of shards: name the index itself, or share one point in time"
              .formatted(index));
    }
  }
}
