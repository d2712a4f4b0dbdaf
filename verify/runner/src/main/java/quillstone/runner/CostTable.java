package quillstone.runner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The lines of {@code costs.txt}. A class without one costs what its module's line says. */
final class CostTable {
  private static final Pattern LINE =
      Pattern.compile("(\\S+) +(\\d+) +([1-9]\\d*) +([1-9]\\d*)( +quick)?");
  private static final Cost ORDINARY = new Cost(5, 2, 1, false);

  private final Map<String, Cost> byName = new HashMap<>();

  CostTable(List<String> lines) {
    for (String line : lines) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      Matcher words = LINE.matcher(line);
      if (!words.matches()) {
        throw new IllegalArgumentException("not a name, seconds, cores and parts: " + line);
      }
      byName.put(
          words.group(1),
          new Cost(
              Integer.parseInt(words.group(2)),
              Integer.parseInt(words.group(3)),
              Integer.parseInt(words.group(4)),
              words.group(5) != null));
    }
  }

  Cost of(String name) {
    return byName.getOrDefault(name, ORDINARY);
  }

  Cost of(TestClass test) {
    return byName.getOrDefault(test.label(), of(test.moduleName()));
  }
}
