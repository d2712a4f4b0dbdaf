package quillstone.runner;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import quillstone.runner.Selection.Tests;

/** Makes the jobs of a selection that has been built. */
final class JobPlanner {
  /** The ranker must be right with the narrowest vectors as well as this machine's. */
  private static final String VECTOR_TEST = "RankingTest";

  private static final List<String> NARROW_VECTORS = List.of("-XX:MaxVectorSize=16", "-Dseeds=3");

  private final Path home;
  private final Selection selection;
  private final NeedsTable table;
  private final CostTable costs;
  private final ClassArchive archive;
  private final boolean hasArchive;

  JobPlanner(Path home, Selection selection, NeedsTable table, CostTable costs) {
    this.home = home;
    this.selection = selection;
    this.table = table;
    this.costs = costs;
    archive = new ClassArchive(home);
    hasArchive =
        selection.tests().stream().filter(tests -> tests.source().needsPackagedProgram()).count()
            >= ClassArchive.LEAST_CLASSES;
  }

  List<Job> jobs() throws IOException {
    var jobs = new ArrayList<Job>();
    if (hasArchive) {
      jobs.add(archive.job());
    }
    selection.checks().forEach(check -> jobs.add(jobOf(check)));
    var sharing = new TreeMap<String, List<TestClass>>();
    for (Tests tests : selection.tests()) {
      TestClass source = tests.source();
      if (selection.modules().contains(source.module()) && table.mayShareAJvm(source)) {
        sharing.computeIfAbsent(sharedJobOf(source), _ -> new ArrayList<>()).add(source);
      } else {
        jobs.addAll(jobsOf(tests));
      }
      if (source.simpleName().endsWith(VECTOR_TEST)) {
        String name = source.label() + "-narrow";
        jobs.addAll(
            partsOf(name, table.of(name), List.of(source), tests.methods(), NARROW_VECTORS));
      }
    }
    for (var shared : sharing.entrySet()) {
      Needs needs = table.of(shared.getValue().getFirst());
      jobs.addAll(partsOf(shared.getKey(), needs, shared.getValue(), Tests.ALL, List.of()));
    }
    return jobs;
  }

  /** It goes by the name alone, so that a new class moves no other. */
  private String sharedJobOf(TestClass source) {
    int parts = table.of(source.moduleName()).parts();
    return source.moduleName()
        + "/shared-"
        + (1 + Math.floorMod(source.simpleName().hashCode(), parts));
  }

  private Job jobOf(Check check) {
    Needs needs = table.of(check.name());
    List<String> command = List.of("bash", "-c", check.script());
    Cost cost = costs.of(check.name(), needs);
    return new Job(check.name(), needs, cost, home, command, javaOptionsFor(needs), false);
  }

  private List<Job> jobsOf(Tests tests) throws IOException {
    String label = tests.source().label();
    List<TestClass> source = List.of(tests.source());
    List<String> apart =
        tests.methods().equals(Tests.ALL) ? table.methodsApart(tests.source()) : List.of();
    var others = List.of("-D" + Job.LEFT_OUT + "=" + String.join(",", apart));
    var jobs =
        new ArrayList<>(partsOf(label, table.of(tests.source()), source, tests.methods(), others));
    for (String method : apart) {
      String name = label + "#" + method;
      jobs.addAll(partsOf(name, table.of(name), source, method, List.of()));
    }
    return jobs;
  }

  /** The classes are of one module. */
  private List<Job> partsOf(
      String name, Needs needs, List<TestClass> classes, String methods, List<String> options)
      throws IOException {
    Path module = home.resolve(classes.getFirst().module());
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("bin/test.options"));
    if (classes.getFirst().runsByDefault() && !needs.alone()) {
      command.add("@" + home.resolve(Build.RUNNER).resolve("thrifty.options"));
    }
    command.addAll(List.of("-ea", "-Dquillstone.home=" + home));
    command.addAll(needs.testOptions());
    command.addAll(options);
    command.addAll(selection.jvmOptions());
    command.addAll(List.of("-cp", classPathOf(module), "quillstone.runner.TestClassMain"));
    command.addAll(List.of(classes.stream().map(TestClass::name).collect(joining(",")), methods));

    int parts = methods.equals(Tests.ALL) ? needs.parts() : 1;
    var jobs = new ArrayList<Job>();
    for (int part = 0; part < parts; part++) {
      var line = new ArrayList<>(command);
      line.addAll(List.of("" + part, "" + parts));
      String job = parts == 1 ? name : name + "-" + (part + 1);
      jobs.add(
          new Job(job, needs, costs.of(job, needs), module, line, javaOptionsFor(needs), true));
    }
    return jobs;
  }

  private String classPathOf(Path module) throws IOException {
    return String.join(
        ":",
        module.resolve("target/test-classes").toString(),
        module.resolve("target/classes").toString(),
        Files.readString(module.resolve(Build.LIBRARIES)),
        home.resolve(Build.RUNNER).resolve("target/classes").toString());
  }

  private List<String> javaOptionsFor(Needs needs) {
    var options = new ArrayList<>(needs.javaOptions());
    if (hasArchive && !needs.asShipped()) {
      options.addAll(archive.javaOptions());
    }
    return options;
  }
}
