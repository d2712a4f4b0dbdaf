package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.PutValidator;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Hit;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

class NewFieldAliasesTest {
  private static final Mapping MAPPING =
      parse("{'dynamic': false, 'properties': {'flag': {'type': 'boolean'}}}");
  private static final Write SEALED = put("{'sealed': true}");

  private final Replicas replicas = new Replicas();

  @ParameterizedTest
  @CsvSource({"true, 400", "false, 503"})
  void aPutThatHasReachedOnlyAnotherReplicaKeepsTheAliasOut(boolean reachable, int status) {
    replicas.reachable = reachable;
    replicas.stranded = true;
    var aliases = new NewFieldAliases(new Indices(replicas), Long.MAX_VALUE / 2);

    assertRefused(
        () -> aliases.check(replicas.catalog.entries(), NewFieldAliasesTest::withAlias), status);
    aliases.release();

    assertThat(replicas.mapping()).isEqualTo(MAPPING);
  }

  @Test
  void aCoordinatorThatDiesBeforeItCommitsLeavesNothingThatAClientCanSee() {
    var _ = checked();

    assertThat(replicas.mapping().field("sealed")).isNull();
    assertThat(MappingJson.format(replicas.mapping())).isEqualTo(MappingJson.format(MAPPING));
    replicas.prepare(SEALED);
    assertThat(replicas.mapping()).isEqualTo(MAPPING);
  }

  @Test
  void aPutAfterTheCheckEndsItEvenIfAnotherBeginsSince() {
    NewFieldAliases first = checked();
    replicas.prepare(SEALED);
    assertRefused(() -> commit(first), 409);

    var _ = checked();
    assertRefused(() -> commit(first), 409);
  }

  @Test
  void otherPutsAndNewFieldsLeaveTheCheckStanding() {
    NewFieldAliases aliases = checked();
    replicas.prepare(put("{'sealed': [null], 'case': {'sealed': true}}"));
    replicas.edit(it -> extend(it, "{'properties': {'note': {'type': 'text'}}}"));

    commit(aliases);

    assertThat(replicas.mapping().field("sealed")).isNotNull();
    assertThat(replicas.mapping().rules().watched()).isEmpty();
    assertRefused(() -> replicas.prepare(SEALED), 400);
    assertRefused(() -> new PutValidator(replicas.mapping()).checkRestored(SEALED, true), 400);
  }

  @Test
  void aWatchKeepsOutNoRestoredPutThatIsOlderThanAField() {
    replicas.edit(it -> extend(it, "{'properties': {'year': {'type': 'long'}}}"));
    var _ = checked();
    var puts = new PutValidator(replicas.mapping());

    assertThat(puts.checkRestored(put("{'year': 'unknown'}").withFields(0), true).fields())
        .isZero();
    assertThat(puts.checkRestored(SEALED.withFields(0), true)).matches(PutValidator::awaitsFields);
  }

  @Test
  void anIndexThatBeginsToStoreUnknownFieldsDuringTheCallGetsNoUncheckedAlias() {
    replicas.edit(
        _ ->
            LateFields.ofEmpty(
                parse("{'dynamic': 'strict', 'properties': {'flag': {'type': 'boolean'}}}")));
    NewFieldAliases aliases = checked();
    replicas.edit(it -> extend(it, "{'dynamic': false}"));

    assertRefused(() -> commit(aliases), 409);
  }

  @Test
  void noAliasComesByAWayThatChecksNoDocument() {
    String template =
        """
        {'dynamic_templates': [{'t': {'match': 'case', 'mapping': {'properties': {
          'n': {'type': 'long'}, 'sealed': {'type': 'alias', 'path': 'sample.n'}}}}}]}""";
    assertThatThrownBy(() -> extend(MAPPING, template)).hasMessageContaining("no field alias");

    Mapping disabled = extend(MAPPING, "{'properties': {'case': {'enabled': false}}}");
    String within = "{'properties': {'case.sealed': {'type': 'alias', 'path': 'flag'}}}";
    assertThatThrownBy(() -> extend(disabled, within)).hasMessageContaining("is an alias");
  }

  private NewFieldAliases checked() {
    var aliases = new NewFieldAliases(new Indices(replicas), Long.MAX_VALUE / 2);
    aliases.check(replicas.catalog.entries(), NewFieldAliasesTest::withAlias);
    return aliases;
  }

  private void commit(NewFieldAliases aliases) {
    replicas.edit(it -> aliases.confirm(replicas.catalog.entries().getFirst(), withAlias(it)));
  }

  private static Mapping withAlias(Mapping mapping) {
    return mapping.with(mapping.rules().withAliases(Map.of("sealed", "flag")));
  }

  private static void assertRefused(ThrowingCallable call, int status) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  private static Mapping parse(String mappings) {
    return MappingJson.parse(bytesOf("{'mappings': " + mappings + "}"));
  }

  private static Mapping extend(Mapping base, String addition) {
    return MappingJson.extend(base, Options.parse("mapping", bytesOf(addition)));
  }

  private static Write put(String source) {
    return new Write(Action.PUT, "late", 0, bytesOf(source));
  }

  private static byte[] bytesOf(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  /** The one that searches gets a stranded put only by levelling. */
  private static final class Replicas implements CollectionAccess, Documents {
    CollectionCatalog catalog = CollectionCatalog.of(new CollectionSpec("cases", 1, MAPPING));
    boolean reachable = true;
    boolean stranded;
    private List<Hit> found = List.of();

    Mapping mapping() {
      return catalog.entries().getFirst().spec().mapping();
    }

    void edit(UnaryOperator<Mapping> edit) {
      catalog = CollectionCatalog.of(new CollectionSpec("cases", 1, edit.apply(mapping())));
    }

    /** Changes the mapping as a coordinator does before it writes the put. */
    void prepare(Write put) {
      if (PutValidator.awaitsFields(new PutValidator(mapping()).check(put))) {
        edit(it -> PutValidator.extendedFor(it, List.of(put)));
      }
    }

    @Override
    public CompletableFuture<Levelling> levelAll(long timeoutNanos) {
      if (reachable && stranded) {
        found = List.of(new Hit(0, "late", 1, 1, List.of(), SEALED.body(), Map.of()));
      }
      return completedFuture(new Levelling(List.of(), /* complete= */ reachable));
    }

    @Override
    public Searches searchesOf(CollectionEntry collection) {
      return (_, _, _) ->
          completedFuture(
              new Answer.Found(Finding.Ranked.of(found), new Coverage(1, ShardSet.range(0, 1))));
    }

    @Override
    public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
      edit(edit);
      return completedFuture(null);
    }

    @Override
    public Gate gate() {
      return Gate.OPEN;
    }

    @Override
    public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
      return completedFuture(null);
    }

    @Override
    public CollectionCatalog catalog() {
      return catalog;
    }

    @Override
    public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
      return completedFuture(catalog);
    }

    @Override
    public Documents documentsOf(CollectionEntry collection) {
      return this;
    }

    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      throw new UnsupportedOperationException();
    }
  }
}
