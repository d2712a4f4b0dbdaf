package quillstone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A command that is read alone is the same as among the others. */
class OneCommandTest {
  @Test
  void eachHasTheSameUsage() {
    Quillstone.commandLine()
        .getSubcommands()
        .forEach(
            (name, amongAll) -> {
              CommandLine alone =
                  Quillstone.commandLineFor(List.of(name)).getSubcommands().get(name);
              assertThat(alone.getUsageMessage()).isEqualTo(amongAll.getUsageMessage());
            });
  }

  @Test
  void aSearchStillTakesAWordWithAMinus() {
    var parsed = Quillstone.commandLineFor(List.of("search")).parseArgs("search", "-V", "-tort");

    assertThat(parsed.subcommand().isVersionHelpRequested()).isFalse();
    List<String> words =
        parsed.subcommand().commandSpec().positionalParameters().getFirst().getValue();
    assertThat(words).containsExactly("-V", "-tort");
  }

  @Test
  void theBenchmarksJarAddsItsCommand() {
    assertThat(Quillstone.commandLineFor(List.of("bench")).getSubcommands()).containsKey("bench");
  }
}
