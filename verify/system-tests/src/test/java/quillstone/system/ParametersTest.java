package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/**
 * No route takes a parameter and then ignores it, unless it cannot change the result. Each route
 * names its parameters when it refuses another, and must refuse nonsense in each of them.
 */
class ParametersTest {
  private static final String NONSENSE = "(nonsense";

  /** Those that may take any value on any route, and why. */
  private static final Map<String, String> HARMLESS =
      Map.of(
          "pretty human error_trace filter_path",
          "the server shapes every answer by them",
          "cluster_manager_timeout master_timeout local",
          "they choose whom to ask, and how long",
          "batched_reduce_size ccs_minimize_roundtrips max_concurrent_searches"
              + " max_concurrent_shard_requests pre_filter_shard_size request_cache slices",
          "they only tune OpenSearch",
          "_source _source_excludes _source_includes df fields sort stored_fields",
          "any text may name a field",
          "routing preference",
          "an id alone decides its shard, and every replica is as fresh");

  /**
   * A request for each route, its body, and the parameters that take any value there: they are free
   * text, ask for what always holds, or are read only once the target is found.
   */
  private static final String REQUESTS =
      """
      PUT /a/_doc/1 | {'n':1}
      POST /a/_doc | {'n':1}
      PUT /a/_create/1 | {'n':1}
      POST /a/_update/1 | {'doc':{'n':2}}
      DELETE /a/_doc/none
      POST /a/_takedown/2
      POST /a/_bulk | {'delete':{'_id':'none'}}~
      GET /a/_doc/1
      POST /a/_mget | {'ids':['1']}
      GET /a/_search?q=n:1 |  | version
      GET /a/_count?q=n:1
      GET /a/_validate/query?q=n:1&explain=true
      POST /a/_msearch | {}~{}~
      POST /a/_search/point_in_time?keep_alive=1m |  | allow_partial_pit_creation
      GET /a/_field_caps?fields=n
      POST /_reindex | {'source':{'index':'b'},'dest':{'index':'c'}} | refresh scroll
      POST /b/_delete_by_query?q=none&dry_run=true |  | refresh scroll
      POST /b/_takedown_by_query?q=none&dry_run=true |  | refresh scroll
      POST /b/_update_by_query?q=none&dry_run=true |  | refresh scroll
      GET /_tasks |  | actions nodes detailed timeout
      GET /_tasks/TASK
      POST /_tasks/n1:1/_cancel |  | timeout
      GET /a
      GET /a/_mapping
      GET /a/_settings
      GET /a/_alias
      GET /a/_stats
      POST /a/_refresh
      POST /a/_flush |  | force wait_if_ongoing
      POST /a/_open |  | wait_for_active_shards
      POST /none/_close |  | wait_for_active_shards
      PUT /a/_mapping | {}
      PUT /a/_settings | {'refresh_interval':'1s'}
      PUT /a/_alias/x
      DELETE /a/_alias/none |  | catch_up
      DELETE /none |  | catch_up lineage
      POST /_aliases | {'actions':[{'add':{'index':'a','alias':'x'}}]}
      POST /b,c/_lineage
      PUT /_index_template/t | {'index_patterns':['t*']}
      GET /_index_template/t
      DELETE /_index_template/none
      GET /_cat/aliases
      GET /_cat/indices
      GET /_cat/nodes
      GET /_cat/shards
      GET /_cluster/health
      GET /_cluster/settings
      PUT /_cluster/settings | {'persistent':{'search.default_search_timeout':'30s'}}
      GET /_nodes |  | flat_settings timeout
      GET /_nodes/stats |  | flat_settings timeout
      GET /a/_takedown/2
      GET /a/_takedown?id=2 |  | id
      GET /a/_takedowns
      GET /a/_takedowns/origin
      GET /a/_backup
      GET /a/_restore
      """;

  @Test
  void eachIsReadOrCannotChangeTheResult(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1)) {
      Http http = cluster.http("n1");
      var calls = new JsonCalls(http);
      List.of("a", "b", "c")
          .forEach(name -> calls.ok("PUT /" + name, "{'settings':{'number_of_shards':1}}"));
      String task =
          calls
              .ok("POST /b/_delete_by_query?q=none&wait_for_completion=false", "")
              .get("task")
              .asText();
      var ignored = new ArrayList<String>();
      for (String line : REQUESTS.replace("TASK", task).lines().toList()) {
        String[] row = (line + " |  | ").split(" \\| ", -1);
        String body = JsonCalls.json(row[1].strip()).replace('~', '\n');
        Http.Reply plain = send(http, row[0], "pretty=false", body);
        assertThat(refuses(plain)).as(line + plain.text()).isFalse();

        Set<String> taken = namedIn(send(http, row[0], "unheard_of=1", body));
        HARMLESS.keySet().forEach(names -> taken.removeAll(Set.of(names.split(" "))));
        taken.removeAll(Set.of(row[2].split(" ")));
        taken.removeIf(name -> refuses(send(http, row[0], name + "=" + NONSENSE, body)));
        if (!taken.isEmpty()) {
          ignored.add(row[0] + " " + taken);
        }
      }
      assertThat(ignored).isEmpty();
    }
  }

  /** An {@code _msearch} and a validation refuse inside a 200. */
  private static boolean refuses(Http.Reply reply) {
    return reply.status() == 400
        || reply.text().contains("\"status\":400")
        || reply.text().contains("\"valid\":false");
  }

  private static Set<String> namedIn(Http.Reply refusal) {
    String reason = refusal.json().at("/error/reason").asText();
    assertThat(reason).contains("It takes [");
    String list = reason.substring(reason.lastIndexOf('[') + 1, reason.length() - 1);
    return new TreeSet<>(List.of(list.split(", ")));
  }

  private static Http.Reply send(Http http, String call, String parameter, String body) {
    String[] parts = call.split(" ", 2);
    return http.send(parts[0], parts[1] + (call.contains("?") ? "&" : "?") + parameter, body);
  }
}
