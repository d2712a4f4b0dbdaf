package quillstone.runner;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * What the command line asks for.
 *
 * @param jvmOptions those such as {@code -Dseeds=3}, which go to each test's JVM
 */
record Selection(List<Tests> tests, List<Check> checks, List<String> jvmOptions) {
  /** The methods of a class whose names match a pattern, in which {@code *} is any text. */
  record Tests(TestClass source, String methods) {
    static final String ALL = "*";
  }

  /** No names mean everything. A name that matches nothing is refused. */
  static Selection parse(List<String> arguments, List<TestClass> classes) {
    var tests = new LinkedHashSet<Tests>();
    var checks = new LinkedHashSet<Check>();
    var jvmOptions = new ArrayList<String>();
    for (String argument : arguments) {
      List<Check> named = Check.ALL.stream().filter(c -> c.name().equals(argument)).toList();
      if (argument.matches("-\\w.*")) {
        jvmOptions.add(argument);
      } else if (named.isEmpty()) {
        tests.addAll(testsNamed(argument, classes));
      } else {
        checks.addAll(named);
      }
    }
    if (tests.isEmpty() && checks.isEmpty()) {
      classes.stream()
          .filter(TestClass::runsByDefault)
          .forEach(source -> tests.add(new Tests(source, Tests.ALL)));
      checks.addAll(Check.ALL);
    }
    return new Selection(List.copyOf(tests), List.copyOf(checks), jvmOptions);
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
