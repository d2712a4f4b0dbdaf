package quillstone.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDocumentTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"_index":"x","_id":"a","_source": {"id":7, "n":{}} ,"_score":1} | | a | {"id":7, "n":{}}
          {"_source":{"id":7},"_id":"a"} | _id | a | {"id":7}
          {"_source":{"id":7},"_id":"a"} | id | 7 | {"id":7}
          {"_id":"a","title":"b"} | _id | a | {"_id":"a","title":"b"}
          {"_id":"a","_source":{},"id":"b"} | | b | {"_id":"a","_source":{},"id":"b"}
          """)
  void aHitGivesItsSource(String record, @Nullable String idField, String id, String source)
      throws IOException {
    assertThat(FileDocument.of(record, idField)).isEqualTo(new FileDocument(id, null, source));
  }

  @Test
  void aHitKeepsItsRouting() throws IOException {
    assertThat(FileDocument.of("{\"_id\":1,\"_routing\":\"a\",\"_source\":{}}", null))
        .isEqualTo(new FileDocument("1", "a", "{}"));
  }

  @Test
  void aLongSourceIsCutOutExactly() throws IOException {
    String source = "{\"body\":\"" + "é😀".repeat(50_000) + "\"}";

    assertThat(FileDocument.of("{\"_source\":" + source + ",\"_id\":1}", null).source())
        .isEqualTo(source);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"index":{"_id":"a"}} | an action of a bulk request
          {"_id":"a","title":"b"} | --id-field
          {"_id":"a","_source":{}}{"_id":"b","_source":{}} | more JSON follows
          {"_id":1.5,"_source":{}} | "_id" must be text or a whole number
          {"id":"\\ud800"} | valid Unicode
          """)
  void namesWhatARecordLacks(String record, String cause) {
    assertThatIOException()
        .isThrownBy(() -> FileDocument.of(record, null))
        .withMessageContaining(cause);
  }
}
