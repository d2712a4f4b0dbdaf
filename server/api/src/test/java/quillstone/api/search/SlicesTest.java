package quillstone.api.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.input.Options;
import quillstone.http.Parameters;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.testkit.KnownBug;

class SlicesTest {
  private static final String ALIAS = "filings";

  @ParameterizedTest
  @CsvSource({"6, 4, 2", "6, 12, 4", "3, 5, 4", "2, 6, 7", "1, 3, 2", "12, 8, 5"})
  void aSliceKeepsItsIdsThroughAnUpgradeAndThenASwap(int shards, int laterShards, int max) {
    CollectionEntry old = index("old", 0, shards, ALIAS);
    CollectionEntry copy = index("copy", shards, laterShards, ALIAS);
    CollectionCatalog before = catalogOf(old);
    CollectionCatalog swapped = catalogOf(copy).with(before.earlyNames());

    for (int id = 0; id < max; id++) {
      List<Integer> early = idsOf(ALIAS, old, before, /* upgraded= */ false, id, max);

      assertThat(idsOf("old", old, before, /* upgraded= */ true, id, max)).isEqualTo(early);
      assertThat(idsOf(ALIAS, old, before, /* upgraded= */ true, id, max)).isEqualTo(early);
      assertThat(idsOf(ALIAS, copy, swapped, /* upgraded= */ true, id, max)).isEqualTo(early);
    }
  }

  @Test
  void soDoesOneOfAPatternThatFitsTheAliasAndBothIndices() {
    CollectionEntry old = index("filings-1", 0, 6, ALIAS);
    CollectionEntry copy = index("filings-2", 6, 6, ALIAS);
    CollectionCatalog before = catalogOf(old);
    CollectionCatalog swapped = catalogOf(copy).with(before.earlyNames());

    assertThat(idsOf("filings*", copy, swapped, /* upgraded= */ true, 0, 2))
        .isEqualTo(idsOf("filings*", old, before, /* upgraded= */ true, 0, 2));
  }

  @Test
  @KnownBug("slices-of-a-pattern-do-not-fit-across-the-first-indexs-swap")
  void soDoesOneOfAPatternThatFitsOnlyTheIndices() {
    CollectionEntry old = index("news-1", 0, 6, ALIAS);
    CollectionEntry copy = index("news-2", 6, 6, ALIAS);
    CollectionCatalog before = catalogOf(old);
    CollectionCatalog swapped = catalogOf(copy).with(before.earlyNames());

    assertThat(idsOf("news-*", copy, swapped, /* upgraded= */ true, 0, 2))
        .isEqualTo(idsOf("news-*", old, before, /* upgraded= */ true, 0, 2));
  }

  @Test
  void soDoesOneOfAnAliasOfUnlikeIndices() {
    CollectionEntry second = index("second", 3, 6, ALIAS);
    CollectionCatalog both = catalogOf(index("first", 0, 3, ALIAS), second);

    assertThat(idsOf(ALIAS, second, both, /* upgraded= */ true, 0, 2))
        .isEqualTo(idsOf(ALIAS, second, both, /* upgraded= */ false, 0, 2));
  }

  @Test
  @KnownBug("slices-opened-across-the-end-of-an-upgrade-miss-and-repeat-documents")
  void soDoesOneWhoseAliasIsReshardedWhollyDuringTheUpgrade() {
    CollectionEntry old = index("old", 0, 6, ALIAS);
    CollectionEntry copy = index("copy", 6, 4, ALIAS);

    assertThat(idsOf(ALIAS, copy, catalogOf(copy), /* upgraded= */ false, 0, 2))
        .isEqualTo(idsOf(ALIAS, old, catalogOf(old), /* upgraded= */ false, 0, 2));
  }

  @Test
  @KnownBug("slices-opened-across-the-end-of-an-upgrade-miss-and-repeat-documents")
  void soDoesOneOfAnAliasOfUnlikeIndicesOfWhichOneIsReplaced() {
    CollectionEntry first = index("first", 0, 3, ALIAS);
    CollectionEntry second = index("second", 3, 6, ALIAS);
    CollectionEntry copy = index("copy", 9, 6, ALIAS);
    CollectionCatalog before = catalogOf(first, second);
    CollectionCatalog swapped = catalogOf(first, copy).with(before.earlyNames());

    assertThat(idsOf(ALIAS, copy, swapped, /* upgraded= */ true, 0, 2))
        .isEqualTo(idsOf(ALIAS, second, before, /* upgraded= */ true, 0, 2));
  }

  @Test
  void duringAnUpgradeAnAliasThatMayBeReshardedIsNotSliced() {
    CollectionEntry old = index("old", 0, 6, ALIAS);
    CollectionCatalog both = catalogOf(old, index("copy", 6, 4, "trial"));

    assertThatThrownBy(() -> idsOf(ALIAS, old, both, /* upgraded= */ false, 0, 2))
        .hasMessageContaining("name the index itself");
    assertThat(idsOf("old", old, both, /* upgraded= */ false, 0, 2)).isNotEmpty();
  }

  /** Those with the alias are lineages of their own, and any other is in that of the first. */
  private static CollectionEntry index(String name, int firstShard, int shards, String alias) {
    var spec = new CollectionSpec(name, shards, Mapping.DEFAULT, firstShard);
    return CollectionEntry.opening(spec, alias.equals(ALIAS) ? firstShard : 0, 0)
        .in(CollectionEntry.Phase.OPEN)
        .with(Map.of(alias, new Alias("", null, 0, false)));
  }

  private static CollectionCatalog catalogOf(CollectionEntry... entries) {
    return CollectionCatalog.of(entries[0].spec()).withEntries(List.of(entries));
  }

  private static List<Integer> idsOf(
      String name,
      CollectionEntry index,
      CollectionCatalog catalog,
      boolean upgraded,
      int id,
      int max) {
    byte[] body = "{\"slice\": {\"id\": %d, \"max\": %d}}".formatted(id, max).getBytes(UTF_8);
    var walk = new WalkTarget(name, index.id(), false, false, List.of(), 0, upgraded);
    Slice slice =
        requireNonNull(
            Slices.of(
                Options.parse("search", body),
                ScrollId.opening(walk, new Parameters(Map.of()), body),
                null,
                () -> List.of(index.name(), ALIAS),
                catalog));
    int shards = index.spec().shardCount();
    ShardSet asked = slice.of(index.shards());
    Query query =
        Search.top(new Query.MatchAll(), 1, Fetch.NOTHING)
            .within(slice)
            .keptToSlice(shards)
            .query();
    return IntStream.range(0, 200)
        .filter(n -> asked.contains(index.id() + Key.of("d" + n, shards).shard()))
        .filter(
            n ->
                !(query instanceof Query.Bool bool)
                    || ((Query.HashedIds) bool.filter().getFirst()).has(("d" + n).getBytes(UTF_8)))
        .boxed()
        .toList();
  }
}
