package quillstone.search.highlight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.search.account.SearchAccount;

class FieldReaderTest {
  private static final Mapping.Field BODY =
      new Mapping.Field(
          "body", "body", Mapping.Type.TEXT, Mapping.Analysis.STANDARD, Integer.MAX_VALUE);
  private static final Mapping MAPPING = new Mapping(List.of(BODY), 1.2f, 0.75f);

  private static final List<String> PIECES =
      List.of(
          "body",
          "a sealed record of the court, which runs on for longer than any vector does",
          " ",
          "\\n",
          "\\\"",
          "\\\\",
          "\\/\\b\\f\\r\\t",
          "\\u00e9\\u0041\\u0000",
          "\\uD801\\uDC00",
          "\\uD801",
          "§",
          "法院",
          "\uD801\uDC00",
          "\\\"body\\\":",
          "{[",
          "}");

  private final Random random = new Random(1);

  @Test
  void readsWhatTheParserReads() {
    var reader = new FieldReader(MAPPING, List.of(BODY), SearchAccount.alone());
    var text = new FieldText();
    for (int i = 0; i < 20_000; i++) {
      String source = source();

      reader.open(source.getBytes(UTF_8));
      var _ = reader.read(0, text);
      reader.close();

      assertThat(text.substring(0, text.length())).as(source).isEqualTo(parsed(source));
      assertThat(text.bytes()[text.length()]).isZero();
    }
  }

  private String source() {
    var members = new ArrayList<String>();
    members.add(member("title", string()));
    members.add(member("nested", "{" + member("body", string()) + "}"));
    members.add(member("list", "[" + string() + ",1,{" + member("body", "null") + "}]"));
    members.add(member("bod", "\"body\""));
    String value = any(string(), string(), "[" + string() + ",null," + string() + "]", "7", "null");
    members.add(member(any("body", "body", "body", "b\\u006fdy", "body2"), value));
    Collections.shuffle(members, random);
    return any("{", " {\n") + String.join(",", members.subList(random.nextInt(5), 5)) + "}";
  }

  private String member(String key, String value) {
    return '"' + key + '"' + any(":", ": ", "\t:\r\n") + value;
  }

  private String string() {
    var string = new StringBuilder("\"");
    random.ints(random.nextInt(8), 0, PIECES.size()).mapToObj(PIECES::get).forEach(string::append);
    return string.append('"').toString();
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String parsed(String source) {
    var values = new ArrayList<String>();
    new SourceParser(MAPPING)
        .parse(
            source.getBytes(UTF_8),
            new SourceParser.Sink() {
              @Override
              public void text(Mapping.Field field, String value) {
                values.add(value);
              }

              @Override
              public void number(Mapping.Field field, long value) {}
            });
    return String.join("\0", values);
  }
}
