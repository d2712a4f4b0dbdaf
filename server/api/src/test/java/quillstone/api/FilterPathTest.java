package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.cluster.ShardSet;

class FilterPathTest {
  private static final String SEARCH = "GET /_search?timeout=1m&filter_path=";

  @AutoClose private final Served served;
  private final RawClient client;

  FilterPathTest() throws IOException {
    served = Served.ready();
    client = served.client;
    client.call(
        "PUT /archive/_doc/a", "{'n':1.50,'o':[{'k':true},{'k':null,'t':'x'}],'u':{},'a.b':1}");
    client.call("PUT /archive/_doc/b", "{'t':'c'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          hits.hits._id => {'hits':{'hits':[{'_id':'a'},{'_id':'b'}]}}
          hits.hits._source.u,timed_out => {'timed_out':false,'hits':{'hits':[{'_source':{'u':{}}}]}}
          **.k => {'hits':{'hits':[{'_source':{'o':[{'k':true},{'k':null}]}}]}}
          **.**.n => {'hits':{'hits':[{'_source':{'n':1.50}}]}}
          **.a%5C.b => {'hits':{'hits':[{'_source':{'a.b':1}}]}}
          _shards.s*,-*.skipped => {'_shards':{'successful':8}}
          -hits,-took,-c*,-_shards.* => {'timed_out':false}
          hits.total.** => {'hits':{'total':{'value':2,'relation':'eq'}}}
          timed_out.x => {}
          nothing => {}
          """)
  void keepsAndDropsAsOpenSearchDoes(String paths, String answer) throws IOException {
    assertThat(client.call(SEARCH + paths).body()).isEqualTo(answer.replace('\'', '"'));
  }

  @Test
  void filtersAnyAnswerButAnError() throws IOException {
    String bulk = "{'index':{'_id':'c'}}\n{}\n";

    assertThat(client.call("POST /archive/_bulk?filter_path=errors,items.*.error", bulk).body())
        .isEqualTo("{\"errors\":false}");
    assertThat(client.call("GET /archive/_doc/b?filter_path=found&pretty").body())
        .isEqualTo("{\n  \"found\" : true\n}\n");
    assertThat(client.call(SEARCH + "took&size=-1").reason()).contains("[size]");
    assertThat(client.call(SEARCH + "a.".repeat(256)).reason()).contains("256 keys");
  }

  @Test
  void aFilteredSearchIsPartialOnlyIfItsRequestAllowsThat() throws IOException {
    served.collection.missing = ShardSet.of(4);

    assertThat(client.call(SEARCH + "hits").at("/coverage/missing").asText()).isEqualTo("4");
    assertThat(client.call(SEARCH + "hits&allow_partial_search_results=true").status())
        .isEqualTo(200);
  }
}
