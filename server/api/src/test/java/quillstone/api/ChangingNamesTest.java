package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.index.IndexAdminApi;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

/** Names that change during a walk, or of which a coordinator has not heard. */
class ChangingNamesTest {
  private volatile CollectionCatalog known = withAliasAt("archive");
  private volatile boolean controllersAnswer = true;

  /** If set, what the node learns from the controllers, or from the next search's marks. */
  private volatile CollectionCatalog unheard;

  /** If set, what the next write ends with. */
  private volatile List<Outcome> nextOutcomes;

  private Served served;
  private RawClient client;

  @BeforeEach
  void start() throws IOException {
    served = Served.through(ChangingAccess::new);
    client = served.client;
    client.call("PUT /archive/_doc/1", "{}");
    client.call("PUT /archive/_doc/2", "{}");
  }

  @AfterEach
  void stop() throws IOException {
    served.close();
  }

  @ParameterizedTest
  @CsvSource({
    "GET /new/_doc/1, 404",
    "PUT /new/_doc/1, 404",
    "DELETE /new/_doc/1, 404",
    "POST /new/_takedown/1, 404",
    "GET /new, 404",
    "GET /new/_search, 404",
    "GET /new/_search?ignore_unavailable=true, 200",
    "GET /ne*/_count, 200",
    "POST /arch*/_search/point_in_time?keep_alive=1m, 200",
    "GET /ne*/_mapping, 200"
  })
  void onlyTheControllersCanSayThatANameIsAbsent(String line, int ifAbsent) throws IOException {
    assertThat(client.call(line, "{}").status()).isEqualTo(ifAbsent);

    controllersAnswer = false;

    assertThat(client.call(line, "{}").status()).isEqualTo(503);
  }

  @Test
  void anAbsentIndexFailsOnlyItsOwnItemsOfAnMget() throws IOException {
    String docs = "{'docs':[{'_index':'new','_id':'1'},{'_index':'live','_id':'2'}]}";

    var reply = client.call("POST /_mget", docs);
    controllersAnswer = false;

    assertThat(reply.at("/docs/0/error/type").asText()).isEqualTo("index_not_found_exception");
    assertThat(reply.at("/docs").findValuesAsText("_index")).containsExactly("new", "archive");
    assertThat(reply.at("/docs/1/found").asBoolean()).isTrue();
    assertThat(client.call("POST /_mget", docs).status()).isEqualTo(503);
  }

  /** Loaders take that 400 for success. Neither answer gets as far as a change. */
  @Test
  void onlyTheyCanSayThatANameIsTaken() throws IOException {
    served.server.serve(
        new IndexAdminApi(served.indices, /* admin= */ null, /* aliases= */ null).routes());
    assertThat(client.call("PUT /archive").status()).isEqualTo(400);

    controllersAnswer = false;

    assertThat(client.call("PUT /archive").status()).isEqualTo(503);
  }

  @Test
  void namesThatItHasHeardOfWorkWithoutThem() throws IOException {
    controllersAnswer = false;
    String bulk = "{'delete':{'_index':'new','_id':'1'}}\n{'delete':{'_index':'live','_id':'1'}}\n";

    assertThat(client.call("POST /_bulk", bulk).at("/items").findValuesAsText("status"))
        .containsExactly("503", "200");
    assertThat(client.call("GET /live/_count").at("/count").asInt()).isOne();
    assertThat(client.call("GET /live/_mapping").status()).isEqualTo(200);
    assertThat(client.call("GET /live/_doc/1").status()).isEqualTo(404);
  }

  /** The controllers have acknowledged the creation of the copy, which the pattern fits too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/*/_search?size=1 | true",
        "/_search?size=1 | true",
        "/_all/_search?size=1 | true",
        "/archive,cop*/_search?size=1 | true",
        "/archive,copy/_search?ignore_unavailable=true | true",
        "/archive/_search?ignore_unavailable=true | false",
        "/archive/_search?size=1 | false"
      })
  void aPatternDoesNotPassForWholeWithoutAnIndexThatItsCoordinatorHasMissed(
      String target, boolean mayLack) throws IOException {
    known = CollectionCatalog.of(Served.COLLECTION);
    assertThat(client.call("GET " + target).at("/coverage/partial").toString()).isEqualTo("false");
    controllersAnswer = false;

    var reply = client.call("GET " + target);

    assertThat(reply.at("/hits/total/value").asInt()).isEqualTo(2);
    assertThat(reply.at("/coverage/partial").asBoolean()).isEqualTo(mayLack);
    assertThat(reply.at("/coverage/may_lack_indices").asBoolean()).isEqualTo(mayLack);
    assertThat(client.call("GET " + target + "&allow_partial_search_results=false").status())
        .isEqualTo(mayLack ? 503 : 200);
  }

  @ParameterizedTest
  @CsvSource({"/live/_search, 2", "/archive/_search?q=kind:sealed, 1"})
  void aSearchIsPlannedAgainIfItsCoordinatorHadMissedAField(String target, String hit)
      throws IOException {
    client.call("PUT /archive/_doc/1", "{'kind':'sealed'}");
    unheard = withAliasAt("archive", "{\"bool\":{\"must_not\":{\"term\":{\"kind\":\"sealed\"}}}}");
    var fieldless = new Mapping(List.of(), 1.2f, 0.75f).allowingUnmapped();
    var earlier = unheard.entries().stream().map(entry -> entry.with(fieldless)).toList();
    known =
        new CollectionCatalog(
            earlier, List.of(), Map.of(), Map.of(), ShardSet.EMPTY, unheard.nextShard(), 0);

    var reply = client.call("GET " + target);

    assertThat(reply.at("/hits/hits").findValuesAsText("_id")).containsExactly(hit);
  }

  /** What is deleted through the alias from then on stays in the old index. */
  @ParameterizedTest
  @CsvSource({"live, 404", "liv*, 404", "archive, 200", "arch*, 200"})
  void aWalkEndsIfItsAliasMoves(String name, int status) throws IOException {
    var scroll = client.call("POST /" + name + "/_search?scroll=1m", "{'size':1}");
    var pit = client.call("POST /" + name + "/_search/point_in_time?keep_alive=1m");
    String page = "{'pit':{'id':%s}}".formatted(pit.at("/pit_id"));
    assertThat(client.call("POST /_search", page).status()).isEqualTo(200);

    known = withAliasAt("copy");

    String next = "{'scroll_id':%s}".formatted(scroll.at("/_scroll_id"));
    assertThat(client.call("POST /_search/scroll", next).status()).isEqualTo(status);
    assertThat(client.call("POST /_search", page).status()).isEqualTo(status);
  }

  /** A swap can make a write's outcome unknown after the next of its id has been turned away. */
  @Test
  void aBulkSendsNoItemAgainBehindAFailedOneOfItsIdButATakedown() throws IOException {
    var moved = new Outcome.Refused(Outcome.Reason.INDEX_CHANGED, "the alias has moved");
    nextOutcomes = List.of(new Outcome.Unknown("a copy may lack it"), moved, moved, moved);
    String bulk =
        """
        {'delete':{'_id':'1'}}
        {'index':{'_id':'1'}}
        {}
        {'delete':{'_id':'2'}}
        {'takedown':{'_id':'1'}}
        """;

    assertThat(client.call("POST /live/_bulk", bulk).at("/items").findValuesAsText("status"))
        .containsExactly("500", "429", "200", "200");
  }

  /** A copy has no record of an id that was put and deleted before it was made. */
  @ParameterizedTest
  @CsvSource({"archive, 201", "copy, 429"})
  void aSlowPutOfAnAbsentIdIsRefusedIfItsAliasHasMoved(String index, int status)
      throws IOException {
    client.sendHead("PUT /live/_doc/3", 2);
    served.clock.advance(Duration.ofSeconds(3));
    client.write("{");
    known = withAliasAt(index);
    served.clock.advance(Duration.ofSeconds(3));
    client.write("}");

    assertThat(client.read().status()).isEqualTo(status);
  }

  @Test
  void onlyTheVersionThatWasReadCanBeHiddenByAFilter() throws IOException {
    client.call("PUT /archive/_doc/1", "{'kind':'public'}");
    known = withAliasAt("archive", "{\"term\":{\"kind\":\"public\"}}");
    assertThat(client.call("GET /live/_doc/1").status()).isEqualTo(200);
    assertThat(client.call("GET /live/_doc/2").status()).isEqualTo(404);

    int shard = Served.COLLECTION.keyOf("1").shard();
    served.collection.missing = ShardSet.of(shard);
    assertThat(client.call("GET /live/_doc/1").status()).isEqualTo(503);
    served.collection.missing = ShardSet.of(shard ^ 1);
    assertThat(client.call("GET /live/_doc/1").status()).isEqualTo(200);

    served.collection.deletedOnOneReplica = "1";
    assertThat(client.call("GET /live/_doc/1").status()).isEqualTo(429);
  }

  private static CollectionCatalog withAliasAt(String index) {
    return withAliasAt(index, "");
  }

  private static CollectionCatalog withAliasAt(String index, String filter) {
    var copy = new CollectionSpec("copy", 8, Served.COLLECTION.mapping(), 8);
    var alias = Map.of("live", new Alias(filter, null, 0, false));
    List<CollectionEntry> entries =
        Stream.of(Served.COLLECTION, copy)
            .map(spec -> CollectionCatalog.of(spec).entries().getFirst())
            .map(entry -> entry.name().equals(index) ? entry.with(alias) : entry)
            .toList();
    return new CollectionCatalog(entries, List.of(), Map.of(), Map.of(), ShardSet.EMPTY, 16, 0);
  }

  private final class ChangingAccess implements CollectionAccess {
    private final CollectionAccess sole;

    ChangingAccess(CollectionAccess sole) {
      this.sole = sole;
    }

    @Override
    public CollectionCatalog catalog() {
      return known;
    }

    @Override
    public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
      if (controllersAnswer && unheard != null) {
        known = unheard;
      }
      return controllersAnswer
          ? CompletableFuture.completedFuture(known)
          : CompletableFuture.failedFuture(new TimeoutException());
    }

    @Override
    public Documents documentsOf(CollectionEntry collection) {
      return new ForwardingDocuments() {
        @Override
        public Documents documents() {
          return sole.documentsOf(collection);
        }

        @Override
        public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
          List<Outcome> given = nextOutcomes;
          nextOutcomes = null;
          return given == null
              ? documents().write(writes, terms)
              : CompletableFuture.completedFuture(given);
        }
      };
    }

    @Override
    public Searches searchesOf(CollectionEntry collection) {
      return (search, fresh, deadline) -> {
        if (unheard != null) {
          known = unheard;
        }
        return sole.searchesOf(collection).search(search, fresh, deadline);
      };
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
