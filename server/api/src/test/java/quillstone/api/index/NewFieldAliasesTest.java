package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.mapping.MappingJson;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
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
      MappingJson.parse(
          """
          {"mappings": {"dynamic": false, "properties": {"flag": {"type": "boolean"}}}}"""
              .getBytes(UTF_8));
  private static final Mapping EDITED =
      MAPPING.with(MAPPING.rules().withAliases(Map.of("sealed", "flag")));

  @ParameterizedTest
  @CsvSource({"true, 400", "false, 503"})
  void aPutThatHasReachedOnlyAnotherReplicaUndoesTheAlias(boolean reachable, int status) {
    var replicas = new Replicas(reachable);
    var aliases =
        new NewFieldAliases(
            new Indices(replicas), replicas.catalog.entries(), _ -> EDITED, Long.MAX_VALUE / 2);
    replicas.mapping = EDITED;

    assertThatThrownBy(aliases::confirm)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(status));
    assertThat(replicas.mapping.rules().aliases()).isEmpty();
  }

  /** The one that searches gets the put only by levelling. */
  private static final class Replicas implements CollectionAccess, Documents {
    final CollectionCatalog catalog = CollectionCatalog.of(new CollectionSpec("cases", 1, MAPPING));
    Mapping mapping = MAPPING;
    private final boolean reachable;
    private List<Hit> found = List.of();

    Replicas(boolean reachable) {
      this.reachable = reachable;
    }

    @Override
    public CompletableFuture<Levelling> level(long timeoutNanos) {
      if (reachable) {
        byte[] source = "{\"sealed\": true}".getBytes(UTF_8);
        found = List.of(new Hit(0, "late", 1, 1, List.of(), source, Map.of(), null, null, null));
      }
      return completedFuture(new Levelling(List.of(), reachable));
    }

    @Override
    public Searches searchesOf(CollectionEntry collection) {
      return (_, _, _) ->
          completedFuture(
              new Answer.Found(Finding.Ranked.of(found), new Coverage(1, ShardSet.range(0, 1))));
    }

    @Override
    public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
      mapping = edit.apply(mapping);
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
