package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.api.RawClient.Reply;
import quillstone.api.mapping.MappingJson;
import quillstone.api.status.FaultsApi;
import quillstone.model.schema.Mapping;
import quillstone.transport.fault.Faults;

/** Whatever a client sends, it gets well-formed JSON and no 5xx. -Dfuzz.seeds=N runs longer. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("seeds")
class FuzzTest {
  private static final int ROUNDS = 1500;
  private static final String BULK = json(SearchApiTest.DOCUMENTS);

  private static final String OPTIONS =
      json(
          """
          {'from':0,'size':2,'timeout':'1m','track_total_hits':5,'_source':{'includes':['t*'],'excludes':'body'},
           'sort':[{'published':{'order':'desc'}},'court.fee','_score'],'search_after':['2021',1.5,1],
           'highlight':{'pre_tags':['<b>'],'post_tags':['</b>'],'fields':[{'body':{'fragment_size':9}}]},
           'aggs':{'k':{'terms':{'field':'published','size':1,'order':{'_key':'asc'},'format':'yyyy'}},
            'd':{'date_histogram':{'field':'published','fixed_interval':'30d','min_doc_count':0}}}}""");

  private final long seed;
  @AutoClose private final Served served;

  FuzzTest(long seed) throws IOException {
    this.seed = seed;
    this.served = Served.ready();
    assertThat(served.client.call("POST /archive/_bulk", BULK).status()).isEqualTo(200);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("fuzz.seeds", 2));
  }

  @Test
  void queries() throws IOException {
    try (var in = FuzzTest.class.getResourceAsStream("/queries.csv")) {
      fuzzBodies(
          "POST /_search",
          new String(in.readAllBytes(), UTF_8)
              .lines()
              .skip(1)
              .map(line -> json("{'query':" + line.split("=>", 2)[0] + "}"))
              .toList());
    }
  }

  @Test
  void queryStrings() throws IOException {
    var mutator = new Mutator(seed, List.of());
    var types = List.of("query_string", "simple_query_string");
    var extras =
        List.of("", ",'fields':['body']", ",'analyze_wildcard':true,'default_operator':'and'");
    fuzz(
        () -> "POST /_search",
        () ->
            json("{'query':{'%s':{'query':%s%s}}}")
                .formatted(mutator.pick(types), mutator.queryString(), json(mutator.pick(extras)))
                .getBytes(UTF_8));
  }

  @Test
  void searchOptions() throws IOException {
    fuzzBodies("POST /_search", List.of(OPTIONS));
    fuzzBodies("POST /_msearch", List.of(json("{'index':'archive'}\n{'size':1}\n{}\n{}\n")));
  }

  @Test
  void documentsThatAreAcceptedCanBeSearchedAndRead() throws IOException {
    String removals = json("{'delete':{'_id':'a'}}\n{'takedown':{'_id':'z','reason':'r'}}\n");
    fuzzBodies("POST /archive/_bulk", List.of(BULK, removals));
    fuzzBodies("POST /archive/_mget", List.of(json("{'docs':[{'_id':'b','_source':['c*']}]}")));
    for (String source : List.of("true", "*e")) {
      Reply all = served.client.call("GET /_search?size=9999&timeout=1m&_source=" + source);
      assertThat(all.at("/hits/hits").size()).isGreaterThan(3);
    }
  }

  @Test
  void urls() throws IOException {
    var values = List.of("title:court", "pages:desc", "title", "10", "true", "1m", "and");
    var mutator = new Mutator(seed, values);
    var names =
        List.of("q", "df", "sort", "size", "_source", "timeout", "pretty", "track_total_hits");
    fuzz(
        () -> {
          String value = mutator.swapToken(mutator.pick(values)).replace("\"", "");
          return "GET /_search?q=a&%s=%s"
              .formatted(mutator.pick(names), URLEncoder.encode(value, UTF_8));
        },
        () -> new byte[0]);
  }

  @Test
  void faults() throws IOException {
    served.server.serve(FaultsApi.routes(new Faults()));
    fuzzBodies(
        "POST /_faults",
        List.of(
            json("{'kind':'cut','peers':['n2'],'direction':'in','ms':1}"),
            json("{'kind':'slow_shards','share':0.5,'delay_ms':1}")));
  }

  @Test
  void mappings() {
    var mutator = new Mutator(seed, List.of(Served.MAPPING));
    var accepted = new ArrayList<Mapping>();
    for (int i = 0; i < ROUNDS; i++) {
      try {
        accepted.add(MappingJson.parse(mutator.mutate(Served.MAPPING)));
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageContaining("[");
      }
    }
    assertThat(accepted).hasSizeBetween(10, ROUNDS - 10);
  }

  @Test
  void httpItself() throws IOException {
    byte[] valid =
        """
        PUT /archive/_doc/%41?refresh HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}\
        POST /_search HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n\
        HEAD /archive HTTP/1.0\r\n\r\n"""
            .getBytes(UTF_8);
    var mutator = new Mutator(seed, List.of());
    int answered = 0;
    for (int i = 0; i < ROUNDS / 5; i++) {
      try (var client = served.connect()) {
        client.write(mutator.damage(valid));
        String answers = client.finish();
        assertThat(answers).doesNotContain("HTTP/1.1 5");
        answered += answers.isEmpty() ? 0 : 1;
      } catch (SocketException e) {
        assertThat(e).hasMessageContaining("reset");
      }
    }
    assertThat(answered).isPositive();
    assertThat(served.client.call("GET /_search").status()).isEqualTo(200);
  }

  private void fuzzBodies(String line, List<String> samples) throws IOException {
    var mutator = new Mutator(seed, samples);
    fuzz(() -> line, () -> mutator.mutate(mutator.pick(samples)));
  }

  private void fuzz(Supplier<String> lines, Supplier<byte[]> bodies) throws IOException {
    int accepted = 0;
    for (int i = 0; i < ROUNDS; i++) {
      String line = lines.get();
      byte[] body = bodies.get();
      Reply reply = served.client.call(line, body);
      String request = line + " " + new String(body, UTF_8);
      assertThat(reply.status()).as(request).isLessThan(500);
      assertThat(reply.reason().isEmpty()).as(request).isEqualTo(reply.status() == 200);
      accepted += reply.status() == 200 ? 1 : 0;
    }
    assertThat(accepted).as("both outcomes are common").isBetween(10, ROUNDS - 10);
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
