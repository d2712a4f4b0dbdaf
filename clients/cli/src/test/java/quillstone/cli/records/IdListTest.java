package quillstone.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.text.TextLines;

class IdListTest {
  @Test
  void anEmptyCellIsNoReason(@TempDir Path folder) throws IOException {
    String docket =
        """
        {"_id":"a","reason":""}
        {"_id":"b","reason":" \\t\\u00a0\\u200b"}
        {"_id":"c","reason":null}
        {"_id":"d","reason":" Order 7"}
        """;
    var list = new IdList("archive", (_, why) -> fail(why));

    list.addFile(new TextLines(Files.writeString(folder.resolve("docket"), docket)));

    assertThat(list.entries().take())
        .extracting(IdList.Entry::reason)
        .containsExactly(null, null, null, " Order 7");
  }

  @Test
  void norDoesAnObjectOrANumberThatIsNestedInIt(@TempDir Path folder) throws IOException {
    String docket =
        """
        { "_id": "sealed", "replaced_by": [
        { "_id": "redacted" }
        ], "pages": [
        12
        ] }
        {"_id": "cut off
        {"_id": "whole"}
        """;
    var list = new IdList("archive", (_, _) -> {});
    list.addFile(new TextLines(Files.writeString(folder.resolve("docket"), docket)));
    assertThat(list.entries().take()).extracting(IdList.Entry::id).containsExactly("whole");
  }

  @Test
  void noLineOfIndentedJsonPassesForAnId(@TempDir Path folder) throws IOException {
    String docket = "[\n{\n  \"_id\": \"a\"\n}\n]\n[{\n  \"_id\": \"b\"\n}]\nplain\n";
    var list = new IdList("archive", (_, _) -> {});

    list.addFile(new TextLines(Files.writeString(folder.resolve("docket"), docket)));

    assertThat(list.entries().take())
        .filteredOn(entry -> entry.doubt() == null)
        .extracting(IdList.Entry::id)
        .containsExactly("plain");
  }
}
