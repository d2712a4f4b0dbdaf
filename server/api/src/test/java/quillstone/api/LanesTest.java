package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.api.Served.awaitUntil;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.api.index.Indices;
import quillstone.api.search.ScrollLists;
import quillstone.api.search.ScrollTokens;
import quillstone.api.search.SearchApi;
import quillstone.api.search.SearchDefaults;
import quillstone.http.Access;
import quillstone.http.Lane;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.store.SoleCollection;

/** No kind of request waits behind another, for room or for a worker. */
class LanesTest {
  private static final int ROOM_BYTES = 10 << 20;
  private static final int WORKERS = Math.min(4, Runtime.getRuntime().availableProcessors());

  /** It is too long to be parsed on an event loop. */
  private static final String LONG_SEARCH =
      "{'query':{'ids':{'values':['long']}}" + " ".repeat(70_000) + "}";

  private final Served served = Served.withRoom(ROOM_BYTES, Duration.ofMinutes(5));
  private final RawClient client = served.client;
  private final CompletableFuture<Response> unblock = new CompletableFuture<>();
  private final CompletableFuture<Void> load = new CompletableFuture<>();
  private final List<RawClient> others = new ArrayList<>();

  LanesTest() throws IOException {
    // It is too long to be written on an event loop.
    client.call("PUT /archive/_doc/long", "{'notes':'" + "x".repeat(900_000) + "'}");
  }

  @AfterEach
  void close() throws IOException {
    unblock.complete(Response.acknowledged());
    load.complete(null);
    for (RawClient other : others) {
      other.close();
    }
    served.close();
  }

  @ParameterizedTest
  @EnumSource(names = "SEARCHES", mode = EnumSource.Mode.EXCLUDE)
  void aSearchIsAnsweredInFullWhileTheWorkersOfAnotherLaneAreBlocked(Lane lane) throws IOException {
    block(lane);

    Reply reply = client.call("POST /_search?timeout=1m", LONG_SEARCH);

    assertThat(reply.at("/hits/hits/0/_source/notes").asText()).hasSize(900_000);
  }

  @Test
  void aSearchIsRefusedAtItsDeadlineWhileItsOwnWorkersAreBlocked() throws IOException {
    block(Lane.SEARCHES);

    assertThat(served.callAndWait("POST /_search", LONG_SEARCH, Duration.ofMillis(250)).reason())
        .contains("the timeout passed");
    assertThat(served.callAndWait("GET /_search?timeout=2s", "", Duration.ofSeconds(2)).reason())
        .contains("in the time left");
    assertThat(client.call("GET /_search?_source=false&timeout=1m").status()).isEqualTo(200);
    awaitUntil(() -> served.running() == WORKERS);
  }

  @Test
  void aSearchWhoseBodyAsksForMoreTimeWaitsForAWorker() throws Exception {
    block(Lane.SEARCHES);
    String search = LONG_SEARCH.replace("'query'", "'timeout':'1m','query'").replace('\'', '"');
    client.send("POST /_search", search.getBytes(UTF_8));
    awaitUntil(() -> served.running() > WORKERS);
    served.clock.advance(Duration.ofSeconds(50));

    unblock.complete(Response.acknowledged());

    assertThat(client.read().status()).isEqualTo(200);
  }

  /** The cluster's default is far off, so only the body's own time can end the wait. */
  @ParameterizedTest
  @CsvSource({
    "_search, 100ms, false",
    "_search, 100ms, true",
    "_msearch, 100ms, false",
    "_search?timeout=100ms, 5m, false",
    "_search?timeout=100ms, 5m, true"
  })
  void aSearchWaitsForAWorkerOnlyWithinTheTimeoutThatCounts(
      String path, String inBody, boolean gzip) throws IOException {
    var patient = new SearchDefaults(Duration.ofMinutes(5), true);
    served.server.serve(
        new SearchApi(
                new Indices(
                    new SoleCollection(Served.COLLECTION, served.collection, served.collection)),
                () -> patient,
                ScrollTokens.local(),
                ScrollLists.NONE)
            .routes());
    block(Lane.SEARCHES);
    String search = withTimeoutLast(inBody);

    send("POST /" + path, path.equals("_msearch") ? "{}\n" + search + "\n" : search, gzip);
    awaitUntil(() -> served.running() > WORKERS || client.hasInput());
    served.clock.advance(Duration.ofMillis(100));

    assertThat(client.read().reason()).contains("the timeout passed");
  }

  @Test
  void aGzippedSearchWhoseBodyAsksForMoreTimeWaitsForAWorker() throws Exception {
    var defaults = new SearchDefaults(Duration.ofSeconds(2), true);
    served.server.serve(
        new SearchApi(
                new Indices(
                    new SoleCollection(Served.COLLECTION, served.collection, served.collection)),
                () -> defaults,
                ScrollTokens.local(),
                ScrollLists.NONE)
            .routes());
    block(Lane.SEARCHES);
    send("POST /_search", withTimeoutLast("1m"), true);
    awaitUntil(() -> served.running() > WORKERS && noInflaterWorks());
    served.clock.advance(Duration.ofSeconds(50));

    unblock.complete(Response.acknowledged());

    assertThat(client.read().status()).isEqualTo(200);
  }

  @Test
  void aGzippedSearchThatHasWaitedPastTheDefaultStillGetsTheTimeItAsksFor() throws Exception {
    var defaults = new SearchDefaults(Duration.ofSeconds(2), true);
    served.server.serve(
        new SearchApi(
                new Indices(
                    new SoleCollection(Served.COLLECTION, served.collection, served.collection)),
                () -> defaults,
                ScrollTokens.local(),
                ScrollLists.NONE)
            .routes());
    block(Lane.SEARCHES);
    String put = "PUT /archive/_doc/ahead?timeout=1m";
    served.collection.survey = load;
    // Behind this write it has arrived, and cannot begin.
    client.send(put, json("{}"));
    send("POST /_search", " ".repeat(1 << 20) + withTimeoutLast("1m"), true);
    served.clock.advance(Duration.ofSeconds(3));

    load.complete(null);
    assertThat(client.read().status()).isEqualTo(201);
    served.clock.awaitRound();
    unblock.complete(Response.acknowledged());

    assertThat(client.read().status()).isEqualTo(200);
  }

  @Test
  void aWriteWaitsForAWorkerOnlyWithinItsTimeout() throws IOException {
    block(Lane.SMALL_WRITES);

    Reply reply =
        served.callAndWait(
            "PUT /archive/_doc/late?timeout=100ms", document(20_000), Duration.ofMillis(100));

    assertThat(reply.reason()).contains("the timeout passed");
    unblock.complete(Response.acknowledged());
    awaitUntil(() -> served.running() == 0);
    assertThat(served.collection.size()).isOne();
  }

  /** The write that names a far longer timeout has its answer. */
  @Test
  void soDoesOneWithTheDefaultTimeout() throws IOException {
    block(Lane.SMALL_WRITES);
    var _ = served.loopThreadId();
    int before = served.running();
    RawClient plain = another();
    plain.send("PUT /archive/_doc/plain", json(document(20_000)));
    awaitUntil(() -> served.running() > before);
    served.clock.advance(Duration.ofSeconds(30));

    var _ =
        served.callAndWait(
            "PUT /archive/_doc/late?timeout=30s", document(20_000), Duration.ofSeconds(30));

    assertThat(plain.hasInput()).as("answered after a minute").isTrue();
  }

  @Test
  void documentsThatWaitForAWorkerHoldRoomAndAreRefusedAtTheirDeadline() throws IOException {
    block(Lane.READS);
    String six = "{'ids':['long','long','long','long','long','long']}";
    assertThat(
            served
                .callAndWait("POST /archive/_mget?_source=title", six, Duration.ofSeconds(2))
                .reason())
        .contains("in the time left");
    RawClient first = another();
    first.send("POST /archive/_mget?_source=title&timeout=1m", json(six));
    awaitUntil(() -> served.held("responses") > 5_400_000 && served.running() > WORKERS);

    assertThat(client.call("POST /archive/_mget?_source=title&timeout=1m", six).reason())
        .contains("holds its limit");

    first.close();
    awaitUntil(() -> served.held("responses") == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {400_000, 3_000_000})
  void searchesRemovalsAndSinglePutsPassBulksThatFillTheirRoom(int bulkBytes) throws IOException {
    fillWithBulksOf(bulkBytes);
    byte[] removals =
        json(
            IntStream.range(0, 4_000)
                .mapToObj(
                    i -> (i % 2 == 0 ? "{'takedown'" : "{ 'delete'") + ":{'_id':'" + i + "'}}\n")
                .collect(joining()));

    assertThat(client.call("POST /_search?timeout=1m", LONG_SEARCH).status()).isEqualTo(200);
    assertThat(client.call("POST /archive/_bulk", removals).at("/items")).hasSize(4_000);
    assertThat(
            client
                .call("POST /archive/_bulk", GzipBodyTest.gzip(removals), "Content-Encoding: gzip")
                .at("/items"))
        .hasSize(4_000);
    assertThat(client.call("POST /archive/_doc", document(bulkBytes)).status()).isEqualTo(201);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListOfTakedownsPassesBulksOfDeletesThatFillTheirRoom(boolean gzip) throws IOException {
    byte[] deletes = json("{'delete':{'_id':'1'}}\n".repeat(12_000));
    RawClient feed = another();
    feed.sendHead("POST /archive/_bulk", deletes.length + 1);
    feed.write(deletes);
    awaitUntil(() -> served.held("removals") > ROOM_BYTES / 4);
    String takedowns =
        new Random(1)
            .longs(4_000)
            .mapToObj(id -> "{'takedown':{'_id':'" + id + "'}}\n")
            .collect(joining());

    send("POST /archive/_bulk", takedowns, gzip);

    assertThat(client.readWhole().at("/items")).hasSize(4_000);
  }

  @Test
  void aBulkLeavesTheRoomOfRemovalsAtItsFirstPut() throws IOException {
    served.collection.slowness = load;
    client.send(
        "POST /archive/_bulk",
        json("{'delete':{'_id':'1'}}\n".repeat(4_000) + "{'index':{}}\n{}\n"));

    awaitUntil(() -> served.collection.slowWrites.size() == 1);
    assertThat(served.held("removals")).isZero();
    assertThat(served.held("bulks")).isPositive();
  }

  @Test
  void aPutOfAFewPagesPassesALargeDocumentThatFillsItsRoom() throws IOException {
    RawClient large = another();
    large.sendHead("PUT /archive/_doc/large", 4_000_000);
    large.write(new byte[3_000_000]);
    awaitUntil(() -> served.held("writes") == 3_000_000);

    assertThat(client.call("POST /archive/_doc", document(400_000)).status()).isEqualTo(201);
  }

  @Test
  void aLongSearchForWhichThereIsNoRoomIsRefusedAtOnce() throws IOException {
    for (int hogs = 1; hogs <= 2; hogs++) {
      RawClient hog = another();
      hog.sendHead("POST /_search", 2_000_000);
      hog.write(new byte[1_500_000]);
      long heldBytes = hogs * 1_500_000L;
      awaitUntil(() -> served.held("searches") == heldBytes);
    }

    assertThat(client.call("POST /_search", LONG_SEARCH).reason()).contains("holds its limit");
  }

  @Test
  void longJsonBodiesOfDifferentLanesAreNotAllTreesAtOnce() throws Exception {
    var begun = new AtomicInteger();
    Route.Handler parses =
        Route.Handler.now(
            _ -> {
              begun.incrementAndGet();
              return unblock.join();
            });
    var lanes = List.of(Lane.READS, Lane.WRITES, Lane.REMOVALS);
    for (Lane lane : lanes) {
      served.server.serve(List.of(Route.of("PUT", "/_" + lane, Access.WRITE, parses).in(lane)));
      another().send("PUT /_" + lane, new byte[2_000_000]);
    }
    awaitUntil(() -> served.running() == lanes.size() && begun.get() > 0);

    assertThat(client.call("POST /_search?timeout=1m", LONG_SEARCH).status()).isEqualTo(200);
    awaitUntil(() -> workersWaitingToParse() == lanes.size() - 1);
    assertThat(begun).hasValue(1);

    unblock.complete(Response.acknowledged());
    for (RawClient other : others) {
      assertThat(other.read().status()).isEqualTo(200);
    }
  }

  private static boolean noInflaterWorks() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("http-inflaters-"))
        .allMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING);
  }

  private static long workersWaitingToParse() {
    return Thread.getAllStackTraces().values().stream()
        .filter(stack -> Arrays.toString(stack).matches(".*\\.park.*Semaphore.*TreeBudget.*"))
        .count();
  }

  private void fillWithBulksOf(int bytes) throws IOException {
    served.collection.slowness = load;
    String lane = bytes < 500_000 ? "small bulks" : "bulks";
    byte[] bulk = json("{'index':{}}\n" + document(bytes) + "\n");
    for (int sent = 1; served.waitingForRoom(lane) == 0; sent++) {
      RawClient loader = another();
      Thread.startVirtualThread(
          () -> {
            try {
              loader.send("POST /archive/_bulk", bulk);
            } catch (IOException _) {
              // The test has ended, and closed it.
            }
          });
      int expected = sent;
      awaitUntil(
          () -> served.collection.slowWrites.size() + served.waitingForRoom(lane) == expected);
    }
    served.collection.slowness = null;
  }

  private void block(Lane lane) throws IOException {
    var blocked = new AtomicInteger();
    Route.Handler blocks =
        Route.Handler.now(
            _ -> {
              blocked.incrementAndGet();
              return unblock.join();
            });
    boolean large = lane == Lane.BULKS || lane == Lane.WRITES;
    Lane ofRoute =
        switch (lane) {
          case SMALL_BULKS -> Lane.BULKS;
          case SMALL_WRITES -> Lane.WRITES;
          default -> lane;
        };
    // Like a put or a bulk, whose body is no JSON tree.
    Route route = Route.of("PUT", "/_block", Access.WRITE, blocks).withBodyUpTo(ROOM_BYTES);
    served.server.serve(List.of(route.in(ofRoute)));
    for (int i = 0; i < WORKERS; i++) {
      another().send("PUT /_block", json("x".repeat(large ? 600_000 : 20_000)));
    }
    awaitUntil(() -> blocked.get() == WORKERS);
  }

  private static String withTimeoutLast(String timeout) {
    return LONG_SEARCH.replaceFirst("}$", ",'timeout':'" + timeout + "'}");
  }

  private void send(String line, String body, boolean gzip) throws IOException {
    client.send(
        line,
        gzip ? GzipBodyTest.gzip(json(body)) : json(body),
        "Content-Encoding: " + (gzip ? "gzip" : "identity"));
  }

  private RawClient another() throws IOException {
    others.add(served.connect());
    return others.getLast();
  }

  private static String document(int bytes) {
    return "{'notes':'" + "x".repeat(bytes) + "'}";
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
