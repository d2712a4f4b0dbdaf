package quillstone.api.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.mapping.MappingJson;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;

class HitFieldsTest {
  private static final Mapping MAPPING =
      MappingJson.parse(
          bytes(
              """
              {'properties':{
                'title':{'type':'text','copy_to':'all'},
                'note':{'type':'text','index':false,'copy_to':'all'},
                'all':{'type':'text'},
                'seen':{'type':'date_nanos'}}}
              """));

  private static final byte[] SOURCE =
      bytes("{'title':'a','note':'b','all':'c','seen':'2020-01-01T00:00:00.123456789Z'}");

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          'all' => 'all':['a','b','c']
          'title' => 'title':['a']
          'seen' => 'seen':['2020-01-01T00:00:00.123456789Z']
          {'field':'seen','format':'strict_date_optional_time_nanos'} => 'seen':['2020-01-01T00:00:00.123456789Z']
          {'field':'seen','format':'strict_date_optional_time'} => 'seen':['2020-01-01T00:00:00.123Z']
          {'field':'seen','format':'ss.SSSSSSSSS'} => 'seen':['00.123456789']
          {'field':'seen','format':'epoch_millis'} => 'seen':['1577836800123.456789']
          """)
  void aFieldShowsAllThatItIndexes(String asked, String shown) throws IOException {
    Options body = Options.parse("search", bytes("{'fields':[" + asked + "]}"));
    HitFields fields = requireNonNull(HitFields.parse(MAPPING, body, SourceChoice.NONE));
    SourceChoice sent = fields.fetched(MAPPING);

    var out = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.FACTORY.createGenerator(out)) {
      json.writeStartObject();
      fields
          .writerFor(MAPPING)
          .write(
              json,
              new SourceFilter(sent.includes(), sent.excludes()).apply(SOURCE),
              HitNotes.NONE);
    }

    assertThat(out.toString(UTF_8).replace('"', '\'')).isEqualTo("{'fields':{" + shown + "}}");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
