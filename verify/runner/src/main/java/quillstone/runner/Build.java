package quillstone.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;

/** Compiles what a selection needs, once and without the linters. */
final class Build {
  static final String RUNNER = "verify/runner";
  static final String LIBRARIES = "target/test.classpath";

  private final Path home;
  private final Selection selection;

  Build(Path home, Selection selection) {
    this.home = home;
    this.selection = selection;
  }

  /** Returns whether it succeeded. Maven prints why not. */
  boolean compile() throws IOException, InterruptedException {
    var modules = new TreeSet<>(List.of(RUNNER));
    selection.tests().forEach(tests -> modules.add(tests.source().module()));
    if (selection.checks().stream().anyMatch(Check::needsPackagedProgram)) {
      modules.addAll(List.of("clients/cli", "verify/checker"));
    }
    return new ProcessBuilder(
                home.resolve("bin/build").toString(),
                "--quiet",
                "--fail-at-end",
                "--threads=1C",
                "--also-make",
                "--projects=" + String.join(",", modules),
                "-Dquick",
                "-DskipTests",
                "-Dmdep.outputFile=" + LIBRARIES,
                selection.needsPackagedProgram() ? "package" : "test-compile",
                "dependency:build-classpath")
            .inheritIO()
            .start()
            .waitFor()
        == 0;
  }
}
