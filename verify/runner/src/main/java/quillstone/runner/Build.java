package quillstone.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Compiles what a selection needs, once and without the linters, and makes its jobs. */
final class Build {
  static final String RUNNER = "verify/runner";
  private static final String LIBRARIES = "target/test.classpath";

  /** The ranker must be right with the narrowest vectors as well as this machine's. */
  private static final String VECTOR_TEST = "RankingTest";

  private static final List<String> NARROW_VECTORS = List.of("-XX:MaxVectorSize=16", "-Dseeds=3");

  private final Path home;
  private final Selection selection;
  private final ClassArchive archive;
  private final boolean hasArchive;

  Build(Path home, Selection selection) {
    this.home = home;
    this.selection = selection;
    archive = new ClassArchive(home);
    hasArchive =
        selection.tests().stream().filter(tests -> tests.source().needsPackagedProgram()).count()
            >= ClassArchive.LEAST_CLASSES;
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

  List<Job> jobs(CostTable costs) throws IOException {
    var table = new NeedsTable(Files.readAllLines(home.resolve(RUNNER).resolve("needs.txt")));
    var jobs = new ArrayList<Job>();
    if (hasArchive) {
      jobs.add(archive.job());
    }
    for (Check check : selection.checks()) {
      List<String> command = List.of("bash", "-c", check.script());
      Needs needs = table.of(check.name());
      jobs.add(
          new Job(
              check.name(),
              needs,
              costs.of(check.name(), needs),
              home,
              command,
              needs.javaOptions(),
              false));
    }
    for (Selection.Tests tests : selection.tests()) {
      String label = tests.source().label();
      List<String> apart =
          tests.methods().equals(Selection.Tests.ALL)
              ? table.methodsApart(tests.source())
              : List.of();
      var others = List.of("-D" + Job.LEFT_OUT + "=" + String.join(",", apart));
      jobs.addAll(partsOf(tests, label, table.of(tests.source()), costs, others));
      for (String method : apart) {
        String name = label + "#" + method;
        jobs.addAll(
            partsOf(
                new Selection.Tests(tests.source(), method),
                name,
                table.of(name),
                costs,
                List.of()));
      }
      if (tests.source().simpleName().endsWith(VECTOR_TEST)) {
        String name = label + "-narrow";
        jobs.addAll(partsOf(tests, name, table.of(name), costs, NARROW_VECTORS));
      }
    }
    return jobs;
  }

  private List<Job> partsOf(
      Selection.Tests tests, String name, Needs needs, CostTable costs, List<String> options)
      throws IOException {
    Path module = home.resolve(tests.source().module());
    String classPath =
        String.join(
            ":",
            module.resolve("target/test-classes").toString(),
            module.resolve("target/classes").toString(),
            Files.readString(module.resolve(LIBRARIES)),
            home.resolve(RUNNER).resolve("target/classes").toString());
    int parts = tests.methods().equals(Selection.Tests.ALL) ? needs.parts() : 1;
    var javaOptions = new ArrayList<>(needs.javaOptions());
    if (hasArchive && !needs.asShipped()) {
      javaOptions.addAll(archive.javaOptions());
    }
    var jobs = new ArrayList<Job>();
    for (int part = 0; part < parts; part++) {
      var command = new ArrayList<String>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.add("@" + home.resolve("bin/test.options"));
      command.addAll(
          List.of("-ea", "-Dquillstone.home=" + home, "-Dquillstone.coldNodes=" + !needs.warm()));
      command.addAll(needs.compilerOptions());
      command.addAll(options);
      command.addAll(selection.jvmOptions());
      command.addAll(List.of("-cp", classPath, "quillstone.runner.TestClassMain"));
      command.addAll(List.of(tests.source().name(), tests.methods(), "" + part, "" + parts));
      String job = parts == 1 ? name : name + "-" + (part + 1);
      jobs.add(new Job(job, needs, costs.of(job, needs), module, command, javaOptions, true));
    }
    return jobs;
  }
}
