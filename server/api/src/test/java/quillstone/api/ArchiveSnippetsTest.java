package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Text that is searched through a copy, shown in snippets, and kept out of sources. */
class ArchiveSnippetsTest {
  private static final String MAPPING =
      """
      {'mappings': {'_source': {'excludes': ['scan.text']}, 'properties': {
        'all': {'type': 'text', 'analyzer': 'french'}, 'title': {'type': 'text'},
        'scan': {'properties': {'text': {'type': 'text', 'index': false, 'copy_to': 'all'}}}}}}""";

  private static final String DOCUMENT =
      """
      {'title': 'Deed', 'scan': {'page': 1,
        'text': 'A lease came first. Nothing else was said of it then. The lease and the rent.'}}""";

  @Test
  void anExcludedPathIsInNoAnswerAndOutlastsAnUpdate() throws IOException {
    try (var index = MappedIndex.of(MAPPING)) {
      index.call("PUT /archive/_doc/1", DOCUMENT);

      assertThat(
              List.of(
                  index.call("POST /archive/_update/1?_source=true", "{'doc': {'title': 'Will'}}"),
                  index.call("GET /archive/_doc/1", ""),
                  index.call("GET /archive/_doc/1?_source=scan.text,title", ""),
                  index.call("POST /archive/_mget", "{'ids': ['1']}"),
                  index.call("POST /archive/_search?q=all:rent", ""),
                  index.call("POST /archive/_search?scroll=1m", ""),
                  index.call("POST /archive/_search", "{'fields': ['*']}"),
                  index.call("POST /archive/_search", "{'fields': ['*'], '_source': false}")))
          .allSatisfy(reply -> assertThat(reply.body()).contains("Will").doesNotContain("lease"));
    }
  }

  @Test
  void norIsItTheShownKeyOfAGroup() throws IOException {
    try (var index =
        MappedIndex.of(
            """
            {'mappings': {'_source': {'excludes': ['party']}, 'properties': {
              'court': {'type': 'keyword'}, 'any': {'type': 'keyword'}, 'party': {'properties': {
                'name': {'type': 'keyword', 'copy_to': 'any', 'fields': {'raw': {'type': 'keyword'}}}}}}}}""")) {
      index.call("PUT /archive/_doc/1", "{'court': 'tax', 'party': {'name': 'Roe'}}");

      for (String field : List.of("party.name", "party.name.raw", "any")) {
        String search = "{'collapse': {'field': '" + field + "', 'inner_hits': {'name': 'all'}}}";
        assertThat(index.call("POST /archive/_search", search).body())
            .contains("tax")
            .doesNotContain("Roe");
      }
      assertThat(index.call("POST /archive/_search", "{'collapse': {'field': 'court'}}").body())
          .contains("{\"court\":[\"tax\"]}");
    }
  }

  @Test
  void theShardsAreAskedForItsSnippets() throws IOException {
    try (var index = MappedIndex.of(MAPPING)) {
      index.call(
          "POST /archive/_search",
          """
          {'query': {'match': {'all': 'lease'}}, 'highlight': {'fields': {'scan.*': {
            'require_field_match': false, 'order': 'score', 'boundary_scanner': 'sentence',
            'fragmenter': 'simple', 'max_analyzed_offset': 9}}}}""");

      assertThat(index.archive.lastSearch.fetch().highlights())
          .singleElement()
          .matches(asked -> asked.field().equals("scan.text") && asked.bestFirst());
    }
  }
}
