package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.analysis.AnalyzerSpec;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.Mapping;
import quillstone.model.store.SoleCollection;

/** A socket's thread prepares only the searches that are quick to prepare. */
class SlowParsingTest {
  private final Set<Long> startingThreads = ConcurrentHashMap.newKeySet();
  private volatile Runnable onStart = () -> {};

  @Test
  void searchesOfManyIndicesGoToTheWorkers() throws IOException {
    try (Served served = serve(Served.COLLECTION.mapping())) {
      String lines = "{}\n{'timeout':'9s'}\n{}\n{'timeout':'9s','no':1}\n{}\n{'timeout':'9s'}\n";
      var reply = served.client.call("POST /month-*/_msearch", lines);

      assertThat(reply.at("/responses").findValuesAsText("status"))
          .containsExactly("200", "400", "200");
      assertThat(startingThreads).isNotEmpty().doesNotContain(served.loopThreadId());
    }
  }

  @Test
  void soDoTheSearchesOfARequestThatHasHadItsTurn() throws IOException {
    try (Served served = serve(Served.COLLECTION.mapping())) {
      long socket = served.loopThreadId();
      var onSocket = new AtomicInteger();
      onStart =
          () -> {
            onSocket.addAndGet(Thread.currentThread().threadId() == socket ? 1 : 0);
            served.clock.jump(Duration.ofMillis(1));
          };
      var reply = served.client.call("POST /month-0/_msearch?timeout=9s", "{}\n{}\n".repeat(200));

      assertThat(reply.at("/responses").findValuesAsText("status"))
          .hasSize(200)
          .containsOnly("200");
      assertThat(onSocket).hasValue(2);
    }
  }

  @Test
  void searchesAreParsedAgainByTheWorkersAfterTheirLookups() throws IOException {
    try (Served served = serve(Served.COLLECTION.mapping())) {
      long socket = served.loopThreadId();
      var unpooled = new AtomicInteger();
      onStart = () -> unpooled.addAndGet(Thread.currentThread().isVirtual() ? 1 : 0);
      String like = "{}\n{'query':{'more_like_this':{'fields':['body'],'like':'writ writ'}}}\n";
      var reply = served.client.call("POST /month-0/_msearch?timeout=9s", like.repeat(50));

      assertThat(reply.at("/responses").findValuesAsText("status")).hasSize(50).containsOnly("200");
      assertThat(startingThreads).isNotEmpty().doesNotContain(socket);
      assertThat(unpooled).hasValue(0);
    }
  }

  @Test
  void searchesThatCannotAllBePreparedInTimeAreRefusedAsOne() throws IOException {
    var released = new CompletableFuture<Void>();
    try (Served served = serve(Served.COLLECTION.mapping())) {
      onStart = released::join;
      String lines = "{}\n{}\n".repeat(3);
      var reply = served.callAndWait("POST /month-*/_msearch", lines, Duration.ofMillis(250));
      released.complete(null);

      assertThat(reply.status()).isEqualTo(429);
    }
  }

  @Test
  void aLongRequestIsPreparedNoFurtherOnceItsTimeHasPassed() throws IOException {
    try (Served served = serve(Served.COLLECTION.mapping())) {
      var started = new AtomicInteger();
      onStart =
          () -> {
            started.incrementAndGet();
            served.clock.advance(Duration.ofMillis(100));
          };
      String lines = ("{}\n{}" + " ".repeat(100) + "\n").repeat(200);

      var reply = served.client.call("POST /month-0/_msearch?timeout=1s", lines);
      Served.awaitUntil(() -> served.running() == 0);

      assertThat(reply.status()).isEqualTo(429);
      assertThat(started.get()).isLessThan(20);
    }
  }

  @Test
  void aSearchGoesToTheWorkersUntilItsLongAnalyzerIsBuilt() throws IOException {
    String definition = "{\"type\":\"standard\",\"stopwords\":[\"" + "w".repeat(5_000) + "\"]}";
    var field =
        Mapping.Field.of("body", Mapping.Type.TEXT).withAnalyzer(new AnalyzerSpec("a", definition));
    var mapping =
        new Mapping(
            List.of(field),
            Mapping.DEFAULT.k1(),
            Mapping.DEFAULT.b(),
            List.of(),
            false,
            List.of(),
            "{}",
            List.of(),
            FieldRules.NONE);
    try (Served served = serve(mapping)) {
      String search = "GET /month-0/_search?q=body:writ&timeout=9s";

      assertThat(served.client.call(search).status()).isEqualTo(200);
      assertThat(startingThreads).isNotEmpty().doesNotContain(served.loopThreadId());
      assertThat(served.client.call(search).status()).isEqualTo(200);
      assertThat(startingThreads).contains(served.loopThreadId());
    }
  }

  @Test
  void whatIsSlowToAnalyzeGoesToTheWorkersHoweverShortItIs() throws IOException {
    String definition =
        "{'type':'custom','tokenizer':{'type':'letter'},'filter':{'type':'icu_transform','id':'Any-Latin'}}";
    var field =
        Mapping.Field.of("body", Mapping.Type.TEXT)
            .withAnalyzer(new AnalyzerSpec("a", definition.replace('\'', '"')));
    try (Served served = serve(new Mapping(List.of(field), 1, 1))) {
      assertThat(served.client.call("GET /month-0/_search?q=body:writ&timeout=9s").status())
          .isEqualTo(200);
      assertThat(startingThreads).isNotEmpty().doesNotContain(served.loopThreadId());

      served.collection.nanos =
          () -> {
            startingThreads.add(Thread.currentThread().threadId());
            return 0;
          };
      for (var write :
          Map.of("PUT /month-0/_doc/a", "", "POST /month-0/_bulk", "{'index':{}}\n").entrySet()) {
        startingThreads.clear();
        var reply = served.client.call(write.getKey(), write.getValue() + "{'body':'writ'}\n");

        assertThat(reply.status()).isBetween(200, 201);
        assertThat(startingThreads).isNotEmpty().doesNotContain(served.loopThreadId());
      }
    }
  }

  private Served serve(Mapping mapping) throws IOException {
    var entries =
        IntStream.range(0, 5)
            .mapToObj(i -> new CollectionSpec("month-" + i, 8, mapping, 8 * i))
            .map(spec -> CollectionCatalog.of(spec).entries().getFirst())
            .toList();
    var catalog =
        new CollectionCatalog(entries, List.of(), Map.of(), Map.of(), ShardSet.EMPTY, 40, 0);
    return Served.through(
        sole ->
            new SoleCollection(
                catalog,
                sole.documentsOf(entries.getFirst()),
                (search, fresh, deadlineNanos) -> {
                  startingThreads.add(Thread.currentThread().threadId());
                  onStart.run();
                  return sole.searchesOf(entries.getFirst()).search(search, fresh, deadlineNanos);
                }));
  }
}
