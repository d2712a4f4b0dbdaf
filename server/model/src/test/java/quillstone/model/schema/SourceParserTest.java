package quillstone.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.analysis.InvalidValueException;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;

class SourceParserTest {
  private final SourceParser parser =
      new SourceParser(
          new Mapping(
              List.of(
                  Field.of("title", Mapping.Type.TEXT),
                  new Field("title.raw", "title", Mapping.Type.KEYWORD, Analysis.STANDARD, 3),
                  Field.of("court.name", Mapping.Type.KEYWORD),
                  Field.of("pages", Mapping.Type.LONG),
                  Field.of("fee", Mapping.Type.DOUBLE),
                  Field.of("filed", Mapping.Type.DATE)),
              1.2f,
              0.75f));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"title":["ab",null,["long"]],"x":{"title":"no"}} | title=ab title.raw=ab title=long
          {"court":[{"name":7},{"name":true}],"court.name":"c"} | court.name=7 court.name=true court.name=c
          {"pages":["12",-3.9,"",1e2],"fee":0} | pages=12 pages=-3 pages=100 fee=0
          {"filed":["1970-01-02","1970-01-01T01:00:00.5+01:00",12345,"1971"]} | filed=86400000 filed=500 filed=12345 filed=31536000000
          {"filed":["","1970-01-01 00:00:01","1970-01-01 01:00:02.000001+01"]} | filed=1000 filed=2000
          {"filed":["1970-01-01 00:00:03 UTC","1970-01-01 01:00:04 +0100"]} | filed=3000 filed=4000
          """)
  void givesEveryMappedValueInOrder(String source, String expected) {
    var values = new ArrayList<String>();
    parser.parse(
        source.getBytes(UTF_8),
        new SourceParser.Sink() {
          @Override
          public void text(Field field, String value) {
            values.add(field.name() + "=" + value);
          }

          @Override
          public void number(Field field, long value) {
            values.add(field.name() + "=" + value);
          }
        });
    assertThat(String.join(" ", values)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [1] | must be a JSON object
          {"title":"a"} {} | more JSON
          {"title":["a" | not valid JSON
          {"x":1,"x":2} | Duplicate
          {"title":{"a":1}} | [title] takes a value
          {"court":"x"} | [court] takes an object
          {"filed":"2023-02-30"} | [filed]
          {"filed":"2023-02-03 10:00 PM"} | is not a date
          {"filed":"2023 10"} | is not a date
          {"filed":"March 1"} | [March 1] is not a date
          {"pages":1e999999999} | out of range
          {"pages":9223372036854775808} | out of range
          {"pages":true} | not a number
          {"fee":"NaN"} | not a number
          """)
  void namesWhatIsWrong(String source, String cause) {
    assertRefused(source.getBytes(UTF_8), cause);
  }

  @Test
  void refusesWhatLuceneOrAClientWouldChokeOn() {
    assertRefused(("{\"court.name\":\"" + "é".repeat(16_384) + "\"}").getBytes(UTF_8), "32766");
    assertRefused(("{\"pages\":[" + "1,".repeat(100_000) + "1]}").getBytes(UTF_8), "100000");
    assertRefused(("{\"x\":" + "[".repeat(5000)).getBytes(UTF_8), "nesting depth");
    assertRefused(new byte[] {'{', '"', (byte) 0xC0, (byte) 0x80, '"', ':', '1', '}'}, "UTF-8");
  }

  private void assertRefused(byte[] source, String cause) {
    assertThatThrownBy(() -> parser.validate(source))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void refusesADocumentWithMoreDifferentWordsThanAReplicaHasRoomFor() {
    parser.validate(titled(DocumentRoom.MAX_DIFFERENT_WORDS, Integer::toString));

    assertThatThrownBy(
            () -> parser.validate(titled(DocumentRoom.MAX_DIFFERENT_WORDS + 1, Integer::toString)))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("500000 different ones");
  }

  @Test
  void refusesADocumentWithTooManyWords() {
    assertThatThrownBy(() -> parser.validate(titled(DocumentRoom.MAX_WORDS + 1, _ -> "a")))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("12000000 words");
  }

  @Test
  void countsTheHeapForEverySubField() {
    byte[] table = titled(5_800_000, _ -> "0");
    withSubFields(0, Mapping.Type.TEXT).validate(table, 512L << 20);
    withSubFields(1, Mapping.Type.TEXT).validate(table, DocumentRoom.AMPLE_HEAP_BYTES);

    assertThatThrownBy(() -> withSubFields(1, Mapping.Type.TEXT).validate(table, 512L << 20))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("at least 720 MB of heap, and 512 MB is the limit");
  }

  @Test
  void countsTextWithoutWordsAndKeywordsAndTheSourceItself() {
    byte[] ruled = titled(50_000, _ -> "-".repeat(79));
    byte[] keywords =
        IntStream.range(0, 100)
            .mapToObj(i -> "\"" + i + "k".repeat(30_000) + "\"")
            .collect(joining(",", "{\"title\":[", "]}"))
            .getBytes(UTF_8);

    assertThatThrownBy(() -> withSubFields(80, Mapping.Type.TEXT).validate(ruled))
        .hasMessageContaining("MB of heap");
    assertThatThrownBy(() -> withSubFields(30, Mapping.Type.KEYWORD).validate(keywords))
        .hasMessageContaining("MB of heap");
    assertThatThrownBy(() -> withSubFields(0, Mapping.Type.TEXT).validate(ruled, 128 << 20))
        .hasMessageContaining("at least 153 MB of heap");
  }

  private static SourceParser withSubFields(int count, Mapping.Type type) {
    List<Mapping.Field> fields =
        IntStream.rangeClosed(0, count)
            .mapToObj(i -> new Mapping.Field("f" + i, "title", type, Mapping.Analysis.STANDARD))
            .toList();
    return new SourceParser(new Mapping(fields, 1.2f, 0.75f));
  }

  private static byte[] titled(int words, IntFunction<String> word) {
    return IntStream.range(0, words)
        .mapToObj(word)
        .collect(joining(" ", "{\"title\":\"", "\"}"))
        .getBytes(UTF_8);
  }
}
