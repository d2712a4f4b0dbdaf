package quillstone.microbench;

import java.io.IOException;
import java.io.PrintStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The command: times {@link SavedSearches} on several builds in one process. They take short turns,
 * so their ratios hold on a busy machine, and each search counts with one of its quicker rounds.
 */
@Command(
    name = "build-comparison",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times saved searches on several builds, and fails if their hits differ.")
public final class BuildComparison implements Callable<Integer> {
  private static final int TURNS = 20;

  /** See {@link SavedSearches#open}. */
  private record Build(List<Map.Entry<List<String>, Supplier<Supplier<Supplier<String>>>>> all) {
    Supplier<Supplier<String>> prepare(int search) {
      return all.get(search).getValue().get();
    }

    String answer(int search) {
      return prepare(search).get().get();
    }
  }

  @Parameters(
      arity = "1..*",
      paramLabel = "CLASSPATH=FILE",
      description = "A build with this benchmark, and what `ranking --save` wrote for it.")
  private List<String> given = List.of();

  @Option(names = "--rows", description = "Only the searches of rows that match this pattern.")
  private String rows = ".*";

  @Option(names = "--warm-up", description = "Untimed rounds.")
  private int warmUp = 4;

  @Option(names = "--rounds", description = "Timed rounds.")
  private int rounds = 4;

  @Option(names = "--dearest", description = "Lists so many of the last build's dearest searches.")
  private int dearest = 0;

  @Option(names = "--may-differ", description = "The files have different documents or floors.")
  private boolean mayDiffer;

  private final PrintStream out;
  private final List<Build> builds = new ArrayList<>();
  private int[] searches = new int[0];

  BuildComparison(PrintStream out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BuildComparison(System.out)).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, ReflectiveOperationException {
    for (String each : given) {
      builds.add(load(each.split("=", 2)));
    }
    searches =
        IntStream.range(0, builds.getFirst().all.size())
            .filter(i -> rowsOf(i).stream().anyMatch(row -> row.matches(rows)))
            .toArray();
    if (!mayDiffer && !agree()) {
      return 1;
    }
    for (int round = 0; round < warmUp; round++) {
      var _ = runRound();
    }
    double[][] micros = time();
    print(micros);
    printDearest(micros);
    return 0;
  }

  @SuppressWarnings("unchecked")
  private static Build load(String[] pathAndFile) throws IOException, ReflectiveOperationException {
    var urls = new ArrayList<URL>();
    for (String entry : pathAndFile[0].split(":", -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    return new Build(
        (List<Map.Entry<List<String>, Supplier<Supplier<Supplier<String>>>>>)
            loader
                .loadClass(SavedSearches.class.getName())
                .getMethod("open", Path.class)
                .invoke(null, Path.of(pathAndFile[1])));
  }

  private boolean agree() {
    for (int search : searches) {
      List<String> answers = builds.stream().map(build -> build.answer(search)).toList();
      // The first line is the query, which builds may spell differently.
      if (answers.stream().map(each -> each.lines().toList().getLast()).distinct().count() > 1) {
        out.printf("The builds differ:%n%s%n", String.join("\n", answers));
        return false;
      }
    }
    return true;
  }

  /** Microseconds, by build and search. */
  private double[][] time() {
    List<double[][]> timed = Stream.generate(this::runRound).limit(rounds).toList();
    double[][] micros = new double[builds.size()][searches.length];
    for (int b = 0; b < micros.length; b++) {
      int build = b;
      Arrays.setAll(
          micros[b],
          i -> timed.stream().mapToDouble(r -> r[build][i]).sorted().toArray()[(rounds - 1) / 3]);
    }
    return micros;
  }

  /** The builds are at different places, so none finds in the cache what another has just read. */
  private double[][] runRound() {
    double[][] micros = new double[builds.size()][searches.length];
    for (int turn = 0; turn < TURNS; turn++) {
      for (int b = 0; b < builds.size(); b++) {
        int part = (turn + b * TURNS / builds.size()) % TURNS;
        for (int i = part * searches.length / TURNS;
            i < (part + 1) * searches.length / TURNS;
            i++) {
          Supplier<?> search = builds.get(b).prepare(searches[i]);
          long start = System.nanoTime();
          var _ = search.get();
          micros[b][i] = (System.nanoTime() - start) / 1e3;
        }
      }
    }
    return micros;
  }

  private void print(double[][] micros) {
    var members = new TreeMap<String, List<Integer>>();
    for (int i = 0; i < searches.length; i++) {
      for (String row : rowsOf(searches[i])) {
        members.computeIfAbsent(row, _ -> new ArrayList<>()).add(i);
      }
    }
    double whole = Arrays.stream(micros[micros.length - 1]).sum();
    out.println("row, searches; for each build: mean us, ratio, geometric mean; share of the last");
    members.forEach(
        (row, own) -> {
          out.printf("%-14s %5d", row, own.size());
          double first = own.stream().mapToDouble(i -> micros[0][i]).sum();
          double sum = 0;
          for (double[] build : micros) {
            sum = own.stream().mapToDouble(i -> build[i]).sum();
            double logs = own.stream().mapToDouble(i -> Math.log(build[i])).sum();
            out.printf(
                " |%7.1f %.3f %6.1f", sum / own.size(), sum / first, Math.exp(logs / own.size()));
          }
          out.printf(" |%5.1f%%%n", 100 * sum / whole);
        });
  }

  private void printDearest(double[][] micros) {
    double[] last = micros[micros.length - 1];
    IntStream.range(0, searches.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -last[i]))
        .limit(dearest)
        .forEach(
            i ->
                out.printf(
                    "%.0f %.0f %s%n", micros[0][i], last[i], builds.getLast().answer(searches[i])));
  }

  private List<String> rowsOf(int search) {
    return builds.getFirst().all.get(search).getKey();
  }
}
