package quillstone.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import quillstone.http.server.HttpServer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Value;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/**
 * Loads and compiles the API's code before a client pays for it: a cold JVM spends a search's whole
 * deadline on its first request. The requests go to a throwaway server that holds no data.
 */
public final class WarmUp {
  private static final int ROUNDS = 500;

  /** A slow machine takes longer over these, and is not ready sooner for being slow. */
  private static final int LEAST_ROUNDS = 30;

  private static final Duration LONGEST = Duration.ofMillis(1500);
  private static final Archive ARCHIVE = new Archive("warm", 1, Mapping.DEFAULT);

  /** Any error but a 429, which is rehearsed too. */
  private static final Pattern FAILURE =
      Pattern.compile("\"error\":\\{(?!.{0,30}rejected_execution)");

  private static final String SOURCE = "{\"title\":\"A filing\",\"published\":\"2020-03-01\"}";

  private static final List<String> SEARCHES =
      List.of(
          """
          {"_source":["title"],"query":{"bool":{"must":{"multi_match":{"query":"sealed court record",
           "fields":["title^2","body"]}},"filter":[{"term":{"kind":"filing"}},
           {"range":{"published":{"gte":"2001-01-01"}}}]}}}""",
          """
          {"query":{"bool":{"should":[{"match":{"body":{"query":"due process","operator":"and"}}},
           {"match_phrase":{"body":"due process"}},{"simple_query_string":{"query":"a +b"}}]}}}""",
          """
          {"size":5,"timeout":"250ms","_source":["title"],
           "query":{"simple_query_string":{"default_operator":"and","words_in_any_field":true,
           "query":"sealed court -record \\"due process\\" fil*"}}}""",
          """
          {"query":{"query_string":{"query":"seal* AND \\"due process\\"~2"}},"sort":["published"],
           "highlight":{"fields":{"body":{}}},"aggs":{"kinds":{"terms":{"field":"kind"}},
           "years":{"date_histogram":{"field":"published","calendar_interval":"year"}}}}""");

  private WarmUp() {}

  /** Blocks for a second or so. */
  public static void run() throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    var settings = HttpServer.Settings.open(new Address(host, 0));
    try (var threads = new SocketThreads("warm-up", 1);
        var server = new HttpServer(settings, threads, new SimpleMeterRegistry())) {
      var nothing = new Nothing();
      server.serve(CollectionApi.routes(ARCHIVE, nothing, nothing));
      server.ready();
      byte[] requests = requests();
      long start = System.nanoTime();
      for (int i = 0;
          i < LEAST_ROUNDS || (i < ROUNDS && System.nanoTime() - start < LONGEST.toNanos());
          i++) {
        try (var socket = new Socket(host, server.port())) {
          socket.getOutputStream().write(requests);
          String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
          if (FAILURE.matcher(answers).find()) {
            throw new IllegalStateException("a warm-up request failed: " + answers);
          }
        }
      }
    }
  }

  private static byte[] requests() {
    var text = new StringBuilder();
    SEARCHES.forEach(body -> text.repeat(post("_search", body), 3));
    text.append(post("_doc/1?timeout=1m&version=1&version_type=external", SOURCE));
    text.append(post("_takedown/1?timeout=1m", ""));
    text.append(post("_bulk?timeout=1m", "{\"index\":{\"_id\":\"1\"}}\n" + SOURCE + "\n"));
    text.append("GET /warm/_doc/1?timeout=1m HTTP/1.1\r\nConnection: close\r\n\r\n");
    return text.toString().getBytes(UTF_8);
  }

  private static String post(String path, String body) {
    return "POST /warm/%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, body.length(), body);
  }

  /** Answers at once in the right shape, and keeps nothing. */
  private static final class Nothing implements Documents, Searches {
    private static final Key KEY = new Key(0, "1");

    /** Compiled code that has never refused is thrown away just as an overload begins. */
    private static final int SEARCHES_PER_REFUSAL = 7;

    private int searches;

    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, long timeoutNanos) {
      return completedFuture(
          Collections.nCopies(
              writes.size(), new Outcome.Written(Head.absent(KEY), true, new byte[0])));
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      return completedFuture(
          Collections.nCopies(ids.size(), new Outcome.Found(Change.absent(KEY))));
    }

    @Override
    public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
      if (++searches % SEARCHES_PER_REFUSAL == 0) {
        return completedFuture(new Answer.Overloaded("a rehearsal"));
      }
      Value value = new Value.Numeric(0);
      List<Value> sortValues = Collections.nCopies(search.sort().size(), value);
      var hit = new Hit(0, KEY.id(), 1, 1.7f, sortValues, SOURCE.getBytes(UTF_8), Map.of());
      var ranked =
          new Finding.Ranked(
              Collections.nCopies(search.limit(), hit),
              search.limit(),
              false,
              Collections.nCopies(search.facets().size(), FacetCounts.of(Map.of(value, 1L))));
      return completedFuture(new Answer.Found(ranked, new Coverage(1, ShardSet.of(0))));
    }
  }
}
