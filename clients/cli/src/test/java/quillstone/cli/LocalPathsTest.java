package quillstone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import quillstone.cli.bucket.Location;

class LocalPathsTest {
  private static final String URL = "s3://offsite/monday";

  @Test
  void noOptionOrArgumentOfAnyCommandTakesAUrlForAPath() {
    var lines = new ArrayList<List<String>>();
    addLines(Quillstone.commandLine(), List.of(), lines);

    assertThat(lines).contains(List.of("load", URL), List.of("node", "--data", URL));
    assertThat(lines)
        .allSatisfy(
            line ->
                assertThatThrownBy(
                        () -> Quillstone.commandLine().parseArgs(line.toArray(String[]::new)))
                    .hasMessageMatching(".*(is a URL|Unmatched argument).*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GS://b",
        "file:///backups",
        "s3:/offsite/monday",
        "s3:offsite/monday",
        "s3:offsite",
        "s3:\\\\offsite\\monday",
        "vault.example:backups/monday",
        "off-site:backups",
        "s3:https://example.org/b",
        " s3://b",
        "/backups/s3://b",
        "vault.example:/backups",
        "clerk@vault.example:backups"
      })
  void otherSpellingsAreRefusedToo(String remote) {
    assertThatThrownBy(() -> Quillstone.commandLine().parseArgs("backup", remote))
        .hasMessageContaining("is a URL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-05T09:00:00/full", "monday-09:00", "./s3:/offsite", "/b/a:/c"})
  void aLocalPathMayHaveAColon(String local) {
    assertThat(
            Quillstone.commandLine()
                .parseArgs("backup", local)
                .subcommand()
                .matchedPositional(0)
                .<Location>getValue())
        .isEqualTo(new Location.Local(Path.of(local)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s3://", "s3://clerk:secret@offsite/a", "s3://offsite//a", "s3://offsite/a/../b"})
  void anOddPlaceInABucketIsRefusedWithoutBeingRepeated(String odd) {
    assertThat(errorsOf(ExitCode.USAGE, "backup", odd))
        .contains("expected s3://BUCKET/PATH")
        .doesNotContain("secret");
  }

  @Test
  void aListOfFilesSaysWhyItEndsAtAUrl() {
    assertThat(errorsOf(ExitCode.USAGE, "load", "first.ndjson", URL)).contains("is a URL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "mapping", "credentials"})
  void aNodesFileTakesNoUrlForAPath(String key, @TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("n1.properties"), key + "=" + URL);

    assertThat(errorsOf(1, "node", "--config", file.toString())).contains("is a URL", "--" + key);
  }

  private static String errorsOf(int exitCode, String... words) {
    var err = new StringWriter();
    assertThat(Quillstone.commandLine().setErr(new PrintWriter(err, true)).execute(words))
        .isEqualTo(exitCode);
    return err.toString();
  }

  private static void addLines(CommandLine command, List<String> words, List<List<String>> lines) {
    for (ArgSpec argument : command.getCommandSpec().args()) {
      if (List.of(argument.auxiliaryTypes()).contains(Path.class)) {
        lines.add(
            plus(
                argument instanceof OptionSpec option ? plus(words, option.longestName()) : words,
                URL));
      }
    }
    command.getSubcommands().forEach((name, sub) -> addLines(sub, plus(words, name), lines));
  }

  private static List<String> plus(List<String> words, String last) {
    return Stream.concat(words.stream(), Stream.of(last)).toList();
  }
}
