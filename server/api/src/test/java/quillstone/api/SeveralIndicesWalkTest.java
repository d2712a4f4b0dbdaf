package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

/** A scroll or a point in time over three indices with the same ids, against a sorted list. */
class SeveralIndicesWalkTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private record Document(String index, String id, int pages, boolean open) {
    String name() {
      return index + "/" + id;
    }
  }

  private final Map<String, MemoryArchive> archives = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void eachLiveMatchComesOnceAndInOrder(int seed) throws IOException {
    var random = new Random(seed);
    try (var served = Served.through(ThreeIndices::new)) {
      RawClient client = served.client;
      var all = new ArrayList<Document>();
      for (String index : NAMES) {
        for (int id : random.ints(30, 0, 40).distinct().toArray()) {
          var made = new Document(index, "d" + id, random.nextInt(5), random.nextInt(4) > 0);
          client.call(
              "PUT /%s/_doc/%s".formatted(index, made.id),
              "{'pages': %d, 'kind': '%s', 'title': 'lease'}".formatted(made.pages, made.open));
          all.add(made);
        }
      }
      String names = List.of("a,b,c", "*", "shown").get(seed % 3);
      boolean scrolls = seed % 4 > 0;
      boolean sorted = random.nextBoolean();
      Comparator<Document> order = Comparator.comparingInt(it -> sorted ? -it.pages : 0);
      var left = new ArrayDeque<Document>();
      all.stream()
          .filter(it -> it.pages > 0 && (!names.equals("shown") || it.open || it.index.equals("a")))
          .sorted(order.thenComparing(Document::id).thenComparing(Document::index))
          .forEach(left::add);
      int total = left.size();
      String search =
          "'size': 7, 'query': {'range': {'pages': {'gt': 0}}}, 'sort': "
              + (sorted ? "{'pages': 'desc'}" : "'_doc'");
      String line = scrolls ? "POST /" + names + "/_search?scroll=1m" : "POST /_search";
      if (!scrolls) {
        search +=
            ", 'pit': {'id': %s}"
                .formatted(
                    client
                        .call("POST /" + names + "/_search/point_in_time?keep_alive=1m")
                        .at("/pit_id"));
      }
      String body = "{" + search + "}";
      while (true) {
        if (random.nextInt(3) == 0) {
          MemoryArchive hurt = archives.get(NAMES.get(random.nextInt(3)));
          hurt.missing = ShardSet.of(1);
          assertThat(client.call(line, body).status()).isEqualTo(503);
          hurt.missing = ShardSet.EMPTY;
        }
        Reply page = client.call(line, body);
        assertThat(page.status()).as(page.body()).isEqualTo(200);
        List<String> expected =
            Stream.generate(left::poll)
                .limit(7)
                .takeWhile(Objects::nonNull)
                .map(Document::name)
                .toList();
        assertThat(
                page.at("/hits/hits")
                    .valueStream()
                    .map(hit -> hit.get("_index").asText() + "/" + hit.get("_id").asText()))
            .containsExactlyElementsOf(expected);
        if (expected.isEmpty()) {
          break;
        }
        Document gone = all.get(random.nextInt(all.size()));
        client.call(
            (random.nextBoolean() ? "DELETE /%s/_doc/%s" : "POST /%s/_takedown/%s")
                .formatted(gone.index, gone.id));
        left.remove(gone);
        if (scrolls) {
          assertThat(page.at("/hits/total/value").asInt()).isEqualTo(total);
          line = "POST /_search/scroll";
          body = "{'scroll_id': " + page.at("/_scroll_id") + "}";
        } else {
          body =
              "{%s, 'search_after': %s}"
                  .formatted(search, page.at("/hits/hits/" + (expected.size() - 1) + "/sort"));
        }
      }
    }
  }

  /** The alias shows all of the first, and what is open of the others. */
  private final class ThreeIndices implements CollectionAccess {
    private final CollectionAccess sole;
    private final CollectionCatalog catalog;

    ThreeIndices(CollectionAccess sole) {
      this.sole = sole;
      var entries = new ArrayList<CollectionEntry>();
      for (String name : NAMES) {
        archives.put(
            name, new MemoryArchive(new CollectionSpec(name, 2, Served.COLLECTION.mapping())));
        var spec = new CollectionSpec(name, 2, Served.COLLECTION.mapping(), 2 * entries.size());
        String filter = entries.isEmpty() ? "" : "{\"term\": {\"kind\": \"true\"}}";
        entries.add(
            CollectionCatalog.of(spec)
                .entries()
                .getFirst()
                .with(Map.of("shown", new Alias(filter, null, 0, false))));
      }
      catalog = new CollectionCatalog(entries, List.of(), Map.of(), Map.of(), ShardSet.EMPTY, 6, 0);
    }

    @Override
    public CollectionCatalog catalog() {
      return catalog;
    }

    @Override
    public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
      return CompletableFuture.completedFuture(catalog);
    }

    @Override
    public Documents documentsOf(CollectionEntry collection) {
      return archives.get(collection.name());
    }

    @Override
    public Searches searchesOf(CollectionEntry collection) {
      return archives.get(collection.name());
    }

    @Override
    public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
      return sole.remap(id, edit, timeoutNanos);
    }

    @Override
    public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
      return sole.finishTakedowns(id, terms);
    }

    @Override
    public Gate gate() {
      return sole.gate();
    }
  }
}
