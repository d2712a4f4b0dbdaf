package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.cluster.ShardSet;

/**
 * Between the pages of a scroll come random writes and failures. Each page must be exactly the next
 * live documents of those that matched at the start, with their present text.
 */
class ScrollModelTest {
  private static final List<String> SORTS =
      List.of(
          "'_doc'",
          "{'_id':'desc'}",
          "'pages'",
          "[{'kind':'desc'},'pages']",
          "'_score'",
          "['pages','_score']");
  private static final List<String> QUERIES =
      List.of(
          "'query':{'match_all':{}}",
          "'query':{'match':{'body':'order'}},'highlight':{'fields':{'body':{}}}",
          "'query':{'fuzzy':{'body':{'value':'odrer','max_expansions':1}}}",
          "'query':{'match':{'body':'order'}},'post_filter':{'range':{'pages':{'gte':1}}}");
  private static final int IDS = 120;

  @AutoClose private final Served served = Served.ready();
  private final Map<String, String> live = new HashMap<>();
  private final Set<String> takenDown = new HashSet<>();
  private Random random;

  ScrollModelTest() throws IOException {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 48));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachPageHasTheNextLiveDocumentsOfThoseThatMatchedAtTheStart(int seed) throws IOException {
    random = new Random(seed);
    for (int i = 0; i < IDS / 2; i++) {
      put("d" + random.nextInt(IDS));
    }
    String search =
        "'sort':%s,%s%s"
            .formatted(
                SORTS.get(seed % SORTS.size()),
                QUERIES.get(seed / SORTS.size() % QUERIES.size()),
                random.nextInt(3) == 0 ? ",'slice':{'id':1,'max':2}" : "");
    String open = "POST /archive/_search?timeout=1m&scroll=1m";
    Deque<String> due = new ArrayDeque<>(ids(call(open, "{'size':999," + search + "}")));
    int total = due.size();
    int size = random.nextInt(1, 9);

    Reply page = call(open, "{'size':" + size + "," + search + "}");
    for (int pages = 1; ; pages++) {
      assertThat(ids(page)).as(search).isEqualTo(nextLive(due, size));
      assertThat(page.at("/hits/total/value").asInt()).isEqualTo(total);
      for (JsonNode hit : page.at("/hits/hits")) {
        assertThat(hit.get("_source")).hasToString(live.get(hit.get("_id").asText()));
      }
      if (ids(page).isEmpty()) {
        break;
      }
      assertThat(pages).isLessThanOrEqualTo(Math.ceilDiv(total, size));
      for (int writes = random.nextInt(12); writes > 0; writes--) {
        write();
      }
      page = next(page);
    }
  }

  private List<String> nextLive(Deque<String> due, int size) {
    var ids = new ArrayList<String>();
    while (ids.size() < size && !due.isEmpty()) {
      String id = due.remove();
      if (live.containsKey(id)) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** A page that fails is asked for again. */
  private Reply next(Reply page) throws IOException {
    String body = "{'scroll_id':" + page.at("/_scroll_id") + "}";
    served.collection.missing =
        random.nextInt(5) == 0 ? ShardSet.of(random.nextInt(8)) : ShardSet.EMPTY;
    Reply reply = call("POST /_search/scroll", body);
    served.collection.missing = ShardSet.EMPTY;
    return reply.status() == 503 ? call("POST /_search/scroll", body) : reply;
  }

  private void write() throws IOException {
    String id = "d" + random.nextInt(IDS);
    int kind = random.nextInt(10);
    if (takenDown.contains(id)) {
      return;
    }
    if (kind < 6) {
      put(id);
    } else {
      live.remove(id);
      String line = kind < 9 ? "DELETE /archive/_doc/" : "POST /archive/_takedown/";
      assertThat(served.client.call(line + id).status()).isIn(200, 404);
      if (kind == 9) {
        takenDown.add(id);
      }
    }
  }

  private void put(String id) throws IOException {
    String source =
        "{\"body\":\"%sseal\",\"pages\":%s,\"kind\":\"k%d\"}"
            .formatted(
                "order ".repeat(random.nextInt(4)),
                random.nextInt(5) == 0 ? "null" : random.nextInt(4),
                random.nextInt(9));
    assertThat(call("PUT /archive/_doc/" + id, source).status()).isIn(200, 201);
    live.put(id, source);
  }

  private Reply call(String line, String body) throws IOException {
    return served.client.call(line, body);
  }

  private static List<String> ids(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.at("/hits/hits").findValuesAsText("_id");
  }
}
