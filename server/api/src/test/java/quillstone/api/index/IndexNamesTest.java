package quillstone.api.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.SoleCollection;

class IndexNamesTest {
  private static final String EMBARGO = "{\"term\":{\"kind\":\"open\"}}";
  private static final Caller GUEST =
      new Caller("guest", EnumSet.of(Access.READ, Access.WRITE), List.of("public*"));

  private final IndexNames names =
      namesOf(
          entry(
              "opinions",
              0,
              Map.of(
                  "public",
                  new Alias(EMBARGO, null, 1, false),
                  "all",
                  new Alias("", true, 1, true))),
          entry("dockets", 1, Map.of("all", new Alias("", null, 1, true))));

  @Test
  void aSelectionTakesListsPatternsAndExclusions() {
    assertThat(select("all", Caller.ANONYMOUS)).containsExactly("dockets", "opinions");
    assertThat(select("*,-dockets", Caller.ANONYMOUS)).containsExactly("opinions");
    assertThat(select("public,opinions", Caller.ANONYMOUS)).containsExactly("opinions");
    assertThat(select("none*", Caller.ANONYMOUS)).isEmpty();
    assertThatThrownBy(() -> select("opinions,none", Caller.ANONYMOUS))
        .hasMessage("no such index [none]");
  }

  @Test
  void aLimitedKeySeesAnIndexOnlyThroughItsFilter() {
    for (String expression : List.of("public", "*", "_all", "p*,o*")) {
      assertThat(select(expression, GUEST)).containsExactly("opinions" + EMBARGO);
    }
    assertThat(names.toRead("public", GUEST).filter()).isEqualTo(EMBARGO);
    assertThat(
            List.<Runnable>of(
                () -> select("opinions", GUEST),
                () -> select("absent", GUEST),
                () -> names.toRead("opinions", GUEST),
                () -> names.toWrite("public", GUEST, false),
                () -> names.toWrite("public", GUEST, true),
                () -> names.withTakedownsOf("public", GUEST)))
        .allSatisfy(
            call ->
                assertThatThrownBy(call::run)
                    .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(403)));
  }

  @Test
  void anAliasOfSeveralLineagesTakesWritesAndNoTakedown() {
    assertThat(names.toWrite("all", Caller.ANONYMOUS, false).name()).isEqualTo("opinions");
    assertThatThrownBy(() -> names.toWrite("all", Caller.ANONYMOUS, true))
        .hasMessageContaining("must name the index");
    assertThatThrownBy(() -> names.toRead("all", Caller.ANONYMOUS))
        .hasMessageContaining("more than one index");
  }

  @Test
  void aChangeHonoursAnExclusionOfAliasesThatItsKeyLacks() {
    var clerk = new Caller("clerk", EnumSet.of(Access.WRITE), List.of("opinions", "dockets"));

    assertThat(names.toChange(new IndexSelection("*,-pub*", false, true), clerk))
        .extracting(Index::name)
        .containsExactly("dockets");
  }

  private List<String> select(String expression, Caller caller) {
    return names.toSearch(new IndexSelection(expression, false, true), caller).stream()
        .map(index -> index.name() + index.filter())
        .toList();
  }

  static CollectionEntry entry(String name, int first, Map<String, Alias> aliases) {
    return CollectionCatalog.of(new CollectionSpec(name, 1, Mapping.DEFAULT, first))
        .entries()
        .getFirst()
        .with(aliases);
  }

  private static IndexNames namesOf(CollectionEntry... entries) {
    var catalog =
        new CollectionCatalog(
            List.of(entries), List.of(), Map.of(), Map.of(), ShardSet.EMPTY, entries.length, 0);
    Documents unused =
        new Documents() {
          @Override
          public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
            throw new AssertionError();
          }

          @Override
          public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
            throw new AssertionError();
          }
        };
    return new IndexNames(
        catalog,
        new SoleCollection(catalog, unused, (_, _, _) -> new CompletableFuture<>()),
        index -> index);
  }
}
