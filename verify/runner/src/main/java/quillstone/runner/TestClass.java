package quillstone.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A source file among a module's tests.
 *
 * @param module the module's folder, from the top of the checkout
 * @param name with its package
 */
record TestClass(String module, String name) {
  private static final Pattern MODULE = Pattern.compile("<module>(.+?)</module>");

  static List<TestClass> allIn(Path home) throws IOException {
    var found = new ArrayList<TestClass>();
    for (var modules = MODULE.matcher(Files.readString(home.resolve("pom.xml")));
        modules.find(); ) {
      String module = modules.group(1);
      Path sources = home.resolve(module).resolve("src/test/java");
      if (Files.isDirectory(sources)) {
        try (var files = Files.walk(sources)) {
          files
              .map(file -> sources.relativize(file).toString())
              .filter(file -> file.endsWith(".java"))
              .sorted()
              .map(file -> file.replaceFirst("\\.java$", "").replace('/', '.'))
              .forEach(name -> found.add(new TestClass(module, name)));
        }
      }
    }
    return found;
  }

  /** Benchmarks and studies have other names, and run only when they are named. */
  boolean runsByDefault() {
    return name.endsWith("Test");
  }

  String moduleName() {
    return module.substring(module.lastIndexOf('/') + 1);
  }

  String simpleName() {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  String label() {
    return moduleName() + "/" + simpleName();
  }

  boolean needsPackagedProgram() {
    return moduleName().equals("system-tests");
  }
}
