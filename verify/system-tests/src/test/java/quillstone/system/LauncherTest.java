package quillstone.system;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Program;

/** {@code bin/quillstone} in a fresh checkout, where a script stands in for Maven. */
class LauncherTest {
  /** Like Maven, it empties the folder of jars first, and takes a while to fill it. */
  private static final String BUILD =
      """
      #!/usr/bin/env bash
      set -e
      cd "$(dirname "$0")/.."
      echo build >> "$CHECKOUT/builds"
      rm -rf clients/cli/target/lib
      mkdir -p clients/cli/target/lib
      sleep 1
      if [[ -e $CHECKOUT/fail ]]; then exit 1; fi
      ln -s "$JARS"/*.jar clients/cli/target/lib
      """;

  @TempDir Path checkout;

  @BeforeEach
  void checkOut() throws IOException {
    for (String file :
        List.of(".mvn/maven.config", "pom.xml", "clients/cli/pom.xml", "clients/cli/src/main/A")) {
      Files.createDirectories(checkout.resolve(file).getParent());
      Files.writeString(checkout.resolve(file), file);
    }
    Files.createDirectory(checkout.resolve("bin"));
    for (String script : List.of("bin/quillstone", "bin/find-jdk")) {
      Files.copy(Program.HOME.resolve(script), checkout.resolve(script), COPY_ATTRIBUTES);
    }
    Files.setPosixFilePermissions(
        Files.writeString(checkout.resolve("bin/build"), BUILD),
        PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void commandsStartedAtOnceShareOneBuild() {
    List<CompletableFuture<Program.Result>> commands =
        Stream.generate(() -> CompletableFuture.supplyAsync(this::help, Thread::startVirtualThread))
            .limit(4)
            .toList();

    commands.forEach(command -> assertThat(command.join().expectSuccess()).contains("Usage:"));
    assertThat(checkout.resolve("builds")).hasContent("build");
  }

  @Test
  void aBuildThatFailsLeavesNothingBehind() throws IOException {
    Path fail = Files.createFile(checkout.resolve("fail"));
    assertThat(help().exitCode()).isNotZero();
    assertThat(checkout.resolve("build").toFile().list()).containsExactly("lock");

    Files.delete(fail);

    assertThat(help().expectSuccess()).contains("Usage:");
  }

  private Program.Result help() {
    return Program.run(
        "env",
        "-u",
        "QUILLSTONE_LIB",
        "CHECKOUT=" + checkout,
        "JARS=" + Program.HOME.resolve("clients/cli/target/lib"),
        checkout.resolve("bin/quillstone"),
        "--help");
  }
}
