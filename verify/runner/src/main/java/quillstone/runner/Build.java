package quillstone.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Compiles what a selection needs, once and without the linters, and makes its jobs. */
final class Build {
  private static final String RUNNER = "verify/runner";
  private static final String LIBRARIES = "target/test.classpath";

  /** The ranker must be right with the narrowest vectors as well as this machine's. */
  private static final String VECTOR_TEST = "RankingTest";

  private static final List<String> NARROW_VECTORS = List.of("-XX:MaxVectorSize=16", "-Dseeds=3");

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

  List<Job> jobs() throws IOException {
    var costs = new CostTable(Files.readAllLines(home.resolve(RUNNER).resolve("costs.txt")));
    var jobs = new ArrayList<Job>();
    for (Check check : selection.checks()) {
      List<String> command = List.of("bash", "-c", check.script());
      jobs.add(new Job(check.name(), costs.of(check.name()), home, command, false));
    }
    for (Selection.Tests tests : selection.tests()) {
      Cost cost = costs.of(tests.source());
      jobs.addAll(partsOf(tests, tests.source().label(), cost, List.of()));
      if (tests.source().simpleName().endsWith(VECTOR_TEST)) {
        String name = tests.source().label() + "-narrow";
        jobs.addAll(partsOf(tests, name, costs.of(name), NARROW_VECTORS));
      }
    }
    return jobs;
  }

  private List<Job> partsOf(Selection.Tests tests, String name, Cost cost, List<String> options)
      throws IOException {
    Path module = home.resolve(tests.source().module());
    String classPath =
        String.join(
            ":",
            module.resolve("target/test-classes").toString(),
            module.resolve("target/classes").toString(),
            Files.readString(module.resolve(LIBRARIES)),
            home.resolve(RUNNER).resolve("target/classes").toString());
    int parts = tests.methods().equals(Selection.Tests.ALL) ? cost.parts() : 1;
    var jobs = new ArrayList<Job>();
    for (int part = 0; part < parts; part++) {
      var command = new ArrayList<String>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.add("@" + home.resolve("bin/test.options"));
      command.addAll(List.of("-ea", "-Dquillstone.home=" + home));
      command.addAll(options);
      command.addAll(selection.jvmOptions());
      command.addAll(List.of("-cp", classPath, "quillstone.runner.TestClassMain"));
      command.addAll(List.of(tests.source().name(), tests.methods(), "" + part, "" + parts));
      jobs.add(new Job(parts == 1 ? name : name + "-" + (part + 1), cost, module, command, true));
    }
    return jobs;
  }
}
