package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;

/** The index is created, and does not open in time. */
class NewIndexTest {
  @Test
  void itIsNotSaidToLackAliasesThatItHas() {
    assertThat(create(Map.of("live", new Alias("", null, 1, true))))
        .isCompletedWithValue(new NewIndex.Created(false, false));
  }

  @Test
  void itIsIfItDoes() {
    assertThat(create(Map.of()).exceptionNow()).hasMessageContaining("created without its aliases");
  }

  private static CompletableFuture<NewIndex.Created> create(Map<String, Alias> granted) {
    var admin =
        Map.of(
            "create", completedFuture(false),
            "changeAliases", failedFuture(new ApiException(503, "unavailable", "not yet")).copy());
    var access = Map.of("catalog", catalogOf(IndexNamesTest.entry("slow", 0, granted)));
    return NewIndex.parse("slow", "{\"aliases\":{\"live\":{}}}".getBytes(UTF_8), false, catalogOf())
        .create(
            answering(CollectionAdmin.class, admin),
            answering(CollectionAccess.class, access),
            CollectionAdmin.Purpose.PLAIN,
            new CollectionAdmin.Terms(0, Requester.INSIDE));
  }

  private static CollectionCatalog catalogOf(CollectionEntry... entries) {
    return new CollectionCatalog(
        List.of(entries), List.of(), Map.of(), Map.of(), ShardSet.EMPTY, entries.length, 0);
  }

  private static <T> T answering(Class<T> type, Map<String, ?> byMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> requireNonNull(byMethod.get(method.getName()))));
  }
}
