package quillstone.runner;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the command line asks for.
 *
 * @param modules those whose tests are all asked for, by their folders
 * @param jvmOptions those such as {@code -Dseeds=3}, which go to each test's JVM
 */
record Selection(
    List<Tests> tests, Set<String> modules, List<Check> checks, List<String> jvmOptions) {
  /**
   * Some methods of a class.
   *
   * @param methods patterns for their names, with commas between, in which {@code *} is any text
   */
  record Tests(TestClass source, String methods) {
    static final String ALL = "*";

    private Tests plus(Tests more) {
      boolean all = methods.equals(ALL) || more.methods.equals(ALL);
      return new Tests(source, all ? ALL : methods + "," + more.methods);
    }
  }

  /** No names mean everything. A name that matches nothing is refused. */
  static Selection parse(List<String> arguments, List<TestClass> classes) {
    var tests = new LinkedHashMap<TestClass, Tests>();
    var checks = new LinkedHashSet<Check>();
    var jvmOptions = new ArrayList<String>();
    for (String argument : arguments) {
      List<Check> named = Check.ALL.stream().filter(c -> c.name().equals(argument)).toList();
      if (argument.matches("-\\w.*")) {
        jvmOptions.add(argument);
      } else if (named.isEmpty()) {
        testsNamed(argument, classes).forEach(some -> tests.merge(some.source, some, Tests::plus));
      } else {
        checks.addAll(named);
      }
    }
    if (tests.isEmpty() && checks.isEmpty()) {
      classes.stream()
          .filter(TestClass::runsByDefault)
          .forEach(source -> tests.put(source, new Tests(source, Tests.ALL)));
      checks.addAll(Check.ALL);
    }
    var modules = new TreeSet<String>();
    tests.keySet().forEach(source -> modules.add(source.module()));
    classes.stream()
        .filter(
            source ->
                source.runsByDefault() && !new Tests(source, Tests.ALL).equals(tests.get(source)))
        .forEach(source -> modules.remove(source.module()));
    return new Selection(List.copyOf(tests.values()), modules, List.copyOf(checks), jvmOptions);
  }

  private static List<Tests> testsNamed(String argument, List<TestClass> classes) {
    String[] halves = argument.split("#", 2);
    String name = halves[0].replaceFirst("/$", "");
    List<Tests> found =
        classes.stream()
            .filter(
                source ->
                    List.of(source.simpleName(), source.label(), source.name()).contains(name)
                        || (source.runsByDefault()
                            && List.of(source.module(), source.moduleName()).contains(name)))
            .map(source -> new Tests(source, halves.length == 2 ? halves[1] : Tests.ALL))
            .toList();
    if (found.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is not a module with tests, a test class, or one of %s."
              .formatted(name, Check.ALL.stream().map(Check::name).toList()));
    }
    return found;
  }

  boolean needsPackagedProgram() {
    return checks.stream().anyMatch(Check::needsPackagedProgram)
        || tests.stream().anyMatch(some -> some.source.needsPackagedProgram());
  }
}
