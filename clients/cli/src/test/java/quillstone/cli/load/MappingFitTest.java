package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.mapping.MappingJson;
import quillstone.model.schema.Mapping;

class MappingFitTest {
  private final MappingFit defaults = new MappingFit(Mapping.DEFAULT, "id");
  private final MappingFit plainDate =
      new MappingFit(
          new Mapping(List.of(Mapping.Field.of("published", Mapping.Type.DATE)), 1, 1), "id");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":"a","title":"","body":["-","word"],"pages":"12"} | true | []
          {"id":"a","title":"word","text":"more"} | true | [text]
          {"id":"a","kind":"filing"} | true | []
          {"id":"a","kind":"filing","case":{"Body":"word"}} | false | [case.Body]
          {"id":"a","body":" ... ","published":"2020"} | false | []
          """)
  void saysWhetherAWordFindsADocument(String source, boolean findable, String unindexed)
      throws IOException {
    MappingFit.Words words = defaults.check(source);

    assertThat(words.findable()).isEqualTo(findable);
    assertThat(words.unindexed()).hasToString(unindexed);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "192001",
        "19201305",
        "19200105.0",
        "1920.0",
        "201906151230",
        "192001050000",
        "1500000000",
        "1706400000",
        "1728000000",
        "2592000000",
        "-1577491200",
        "1700000000000000"
      })
  void refusesANumberThatIsHardlyEpochMilliseconds(String date) {
    assertThatIOException()
        .isThrownBy(() -> defaults.check(dated(date)))
        .withMessageContaining("would take " + date);
  }

  @ParameterizedTest
  @ValueSource(strings = {"19200105", "\"19200105\"", "19200105000000"})
  void aCompactDateIsRefusedOnlyWhereTheFieldWouldMisreadIt(String date) throws IOException {
    assertThat(defaults.check(dated(date)).unindexed()).isEmpty();
    assertThatIOException().isThrownBy(() -> plainDate.check(dated(date)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1920", "1970", "0", "201916800000", "1700000000123", "253402214400000"})
  void takesYearsAndTrueMilliseconds(String date) throws IOException {
    assertThat(plainDate.check(dated(date)).unindexed()).isEmpty();
  }

  @Test
  void millisecondsAreRefusedInAFieldOfSeconds() throws IOException {
    MappingFit seconds =
        fitOf("{\"published\": {\"type\": \"date\", \"format\": \"epoch_second\"}}");

    assertThat(seconds.check(dated("1709251200")).unindexed()).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> seconds.check(dated("1709251200000")))
        .withMessageContaining("+56134");
  }

  @Test
  void aSavedSearchIsFindableAndHasNoFields() throws IOException {
    MappingFit alerts =
        fitOf("{\"search\": {\"type\": \"percolator\"}, \"body\": {\"type\": \"text\"}}");

    MappingFit.Words words = alerts.check("{\"search\": {\"match\": {\"body\": \"harbour\"}}}");

    assertThat(words).isEqualTo(new MappingFit.Words(true, Set.of(), false));
  }

  private static MappingFit fitOf(String properties) {
    String definition = "{\"mappings\": {\"dynamic\": false, \"properties\": " + properties + "}}";
    return new MappingFit(MappingJson.parse(definition.getBytes(UTF_8)), "id");
  }

  private static String dated(String date) {
    return "{\"published\":" + date + "}";
  }
}
