package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quillstone.api.RawClient.Reply;
import quillstone.testkit.KnownBug;

/** A scroll whose query stands for the closest few terms. */
class WalkOverVariantsTest {
  @Test
  @KnownBug("a-walk-over-fuzzy-terms-skips-documents")
  void aNewTermPushesNoUntouchedDocumentOut() throws IOException {
    try (Served served = Served.ready()) {
      RawClient client = served.client;
      client.call("PUT /archive/_doc/b", "{'body':'order'}");
      client.call("PUT /archive/_doc/c", "{'body':'order'}");
      String query = "{'match_phrase_prefix':{'body':{'query':'ord','max_expansions':1}}}";
      Reply first =
          client.call(
              "POST /archive/_search?scroll=1m", "{'size':1,'sort':'_doc','query':" + query + "}");

      client.call("PUT /archive/_doc/a", "{'body':'ordain'}");
      Reply second =
          client.call("POST /_search/scroll", "{'scroll_id':" + first.at("/_scroll_id") + "}");

      assertThat(first.at("/hits/hits/0/_id").asText()).isEqualTo("b");
      assertThat(second.at("/hits/hits/0/_id").asText()).isEqualTo("c");
    }
  }
}
