package quillstone.runner;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The lines of {@code needs.txt}. A class without one needs what its module's line says. */
final class NeedsTable {
  private static final Pattern LINE =
      Pattern.compile("(\\S+) +([1-9]\\d*) +([1-9]\\d*)((?: +(?:quick|warm|launched|alone))*)");
  private static final Needs ORDINARY = new Needs(2, 1, Set.of());

  private final Map<String, Needs> byName = new TreeMap<>();

  NeedsTable(List<String> lines) {
    for (String line : lines) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      Matcher words = LINE.matcher(line);
      if (!words.matches()) {
        throw new IllegalArgumentException("not a name, cores, parts and marks: " + line);
      }
      Set<Needs.Mark> marks =
          Stream.of(words.group(4).split(" "))
              .filter(word -> !word.isEmpty())
              .map(word -> Needs.Mark.valueOf(word.toUpperCase(Locale.ROOT)))
              .collect(toUnmodifiableSet());
      byName.put(
          words.group(1),
          new Needs(Integer.parseInt(words.group(2)), Integer.parseInt(words.group(3)), marks));
    }
  }

  Needs of(String name) {
    return byName.getOrDefault(name, ORDINARY);
  }

  /** The methods of a class that have a line of their own, as {@code CLASS#METHOD}. */
  List<String> methodsApart(TestClass test) {
    String prefix = test.label() + "#";
    return byName.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  Needs of(TestClass test) {
    Needs usual = of(test.moduleName());
    return byName.getOrDefault(
        test.label(), test.runsByDefault() ? usual.inOnePart() : usual.forMeasuring());
  }

  /** A system test keeps its ports until its JVM ends. */
  boolean mayShareAJvm(TestClass test) {
    return test.runsByDefault()
        && !test.needsPackagedProgram()
        && !byName.containsKey(test.label())
        && methodsApart(test).isEmpty();
  }
}
