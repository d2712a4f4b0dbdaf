package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.RawClient.Reply;

/** Intervals, spans and regular expressions, as requests spell them. */
class ProximityQueriesTest {
  private static final String DOCUMENTS =
      """
      {'index':{'_id':'a'}}
      {'title':'gross negligence of the driver','kind':'Filing'}
      {'index':{'_id':'b'}}
      {'title':'the driver was negligent but not gross'}
      {'index':{'_id':'c'}}
      {'title':'gross and wanton negligence'}
      """;

  private static final String GROSS = "{'span_term':{'title':'gross'}}";
  private static final String NEGLIG = "{'span_multi':{'match':{'prefix':{'title':'neglig'}}}}";

  @AutoClose private static Served served;

  @BeforeAll
  static void load() throws IOException {
    served = Served.ready();
    assertThat(served.client.call("POST /archive/_bulk", DOCUMENTS).body())
        .contains("\"errors\":false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          {'intervals':{'title':{'match':{'query':'Negligence gross','max_gaps':0}}}} => a
          {'intervals':{'title':{'match':{'query':'negligence gross','ordered':true}}}} => ``
          {'intervals':{'title':{'all_of':{'max_gaps':2,'intervals':[{'prefix':{'prefix':'Neglig'}},{'match':{'query':'gross'}}]}}}} => a b c
          {'intervals':{'title':{'all_of':{'mode':'ordered','intervals':[{'fuzzy':{'term':'drivr'}},{'wildcard':{'pattern':'*oss'}}]}}}} => b
          {'intervals':{'title':{'match':{'query':'gross negligence','filter':{'not_containing':{'regexp':{'pattern':'wan.*'}}}}}}} => a
          {'span_near':{'clauses':[GROSS,NEGLIG]}} => a
          {'span_near':{'clauses':[GROSS,NEGLIG],'slop':2}} => a c
          {'span_near':{'clauses':[GROSS,NEGLIG],'slop':2,'in_order':false}} => a b c
          {'span_near':{'clauses':[GROSS,{'span_gap':{'title':2}},NEGLIG]}} => c
          {'span_first':{'match':NEGLIG,'end':2}} => a
          {'span_not':{'include':NEGLIG,'exclude':GROSS,'pre':1}} => b c
          {'regexp':{'title':'negligen(t|cy)'}} => b
          {'regexp':{'title':'(a&b){2}'}} => ``
          {'regexp':{'kind':{'value':'fil.*','case_insensitive':true}}} => a
          {'query_string':{'query':'/Wan.on/ OR *gent','default_field':'title'}} => b c
          """)
  void finds(String query, String ids) throws IOException {
    Reply reply = search(query);

    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    assertThat(String.join(" ", new TreeSet<>(reply.at("/hits/hits").findValuesAsText("_id"))))
        .isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          {'intervals':{'kind':{'match':{'query':'a'}}}} => only a text field
          {'intervals':{'title':{'all_of':{'intervals':[]}}}} => at least one rule
          {'intervals':{'title':{'prefix':{'prefix':''}}}} => any word at all
          {'intervals':{'title':{'match':{'query':'a','use_field':'body'}}}} => use_field
          {'intervals':{'title':{'match':{'query':'a b c d e f g h i j k l m n o p q r s t u v w x y z','mode':'unordered_no_overlap'}}}} => too many ways
          {'span_near':{'clauses':[GROSS,{'span_term':{'body':'a'}}]}} => must have one field
          {'span_near':{'clauses':[GROSS,{'term':{'title':'a'}}]}} => not a supported span query
          {'span_near':{'clauses':[{'span_gap':{'title':2}},GROSS]}} => must follow a clause
          {'span_or':{'clauses':[{'span_term':{'title':{'value':'a','boost':2}}}]}} => only the outermost
          {'regexp':{'title':'(a'}} => no regular expression
          {'regexp':{'title':'(a{999}){999}'}} => too complex
          {'query_string':{'query':'*gent','allow_leading_wildcard':false}} => allow_leading_wildcard
          """)
  void refuses(String query, String reason) throws IOException {
    Reply reply = search(query);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.body()).contains(reason);
  }

  @Test
  void theSearchesOfOneRequestShareTheLimitOnPatterns() throws IOException {
    var lines = new StringBuilder();
    for (String letter : "a b c d e f g h a".split(" ", -1)) {
      lines.append("{}\n{'query':{'regexp':{'title':'.*" + letter + ".{10}'}}}\n");
    }

    Reply reply = served.client.call("POST /archive/_msearch?timeout=1m", lines.toString());

    assertThat(reply.at("/responses/7/error/reason").asText()).contains("too complex");
    assertThat(reply.at("/responses/8/status").asInt()).as("a repeat").isEqualTo(200);
  }

  @Test
  void validationSaysWhetherAQueryWouldBeRefused() throws IOException {
    assertThat(
            served.client.call("POST /archive/_validate/query", "{'query':" + GROSS + "}").body())
        .isEqualTo("{\"valid\":true}");
    assertThat(served.client.call("GET /_validate/query?q=(a", "").body())
        .isEqualTo("{\"valid\":false}");
    assertThat(
            served
                .client
                .call("GET /archive/_validate/query?q=soon&df=published&explain=true", "")
                .at("/error")
                .asText())
        .contains("[published]");
    assertThat(served.client.call("GET /absent/_validate/query", "").status()).isEqualTo(404);
  }

  private static Reply search(String query) throws IOException {
    String body = "{'query':" + query.replace("GROSS", GROSS).replace("NEGLIG", NEGLIG) + "}";
    return served.client.call("POST /archive/_search?timeout=1m", body);
  }
}
