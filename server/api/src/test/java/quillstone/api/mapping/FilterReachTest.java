package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.schema.Alias;

class FilterReachTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"term":{"case.client":7}}                    | new        | false
          {"term":{"case.client":7}}                    | case.judge | false
          {"wildcard":{"case.client":"a*"}}             | new        | false
          {"query_string":{"query":"case.client:7"}}    | new        | false
          {"term":{"case.judge":7}}                     | case.judge | true
          {"term":{"new.keyword":7}}                    | new        | true
          {"range":{"new":{"gt":"now"}}}                | new.day    | true
          {"query_string":{"query":"due\\\\-at:>now"}}  | due-at     | true
          {"query_string":{"query":"seven"}}            | new        | true
          {"multi_match":{"query":"x","fields":["n*"]}} | new        | true
          """)
  void onlyAFilterThatMayReadANewFieldIsChecked(String filter, String path, boolean reads) {
    String json = "{\"properties\":{\"case.client\":{\"type\":\"keyword\"}}}";
    var reach =
        new FilterReach(
            MappingJson.parseCreated(json.getBytes(UTF_8)),
            Map.of("a", new Alias(filter, null, 0, false)));

    assertThat(reach.readersOf(path)).hasSize(reads ? 1 : 0);
  }
}
