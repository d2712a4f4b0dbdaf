package quillstone.cli.demo;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the other commands, and shows each as a user would type it. */
@Command(
    name = "demo",
    description =
        "Starts a small cluster, loads sample documents, and shows a search and a takedown.")
public final class DemoCommand implements Callable<Integer> {
  private static final String SAMPLES = "demo-documents.ndjson";
  private static final Pattern OWN_FILE =
      Pattern.compile(Pattern.quote(SAMPLES) + "|cluster\\..+|n\\d+(\\..+)?");
  private static final String QUERY = "harbour dredging contract";

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The demo's folder. Each run starts it afresh.")
  Path dir = Path.of("quillstone-demo");

  @Option(names = "--port", paramLabel = "P", description = "The first of 6 ports.")
  int port = 9400;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    String at = "--dir=" + dir;
    Path samples = startAfresh();
    show(
        "Start three nodes in three racks.",
        "cluster",
        "up",
        at,
        "--shards=48",
        "--port=" + port,
        "--erase-within-seconds=20",
        "--faults");
    show("Load the sample documents, which are all made up.", "load", at, samples.toString());
    show("Search.", "search", at, "--size=5", QUERY);
    show("A court seals the deposition.", "takedown", at, "--reason=Sealed by order", "filing-7");
    show("Loading it again does not bring it back.", "load", at, samples.toString());
    show("No replica will ever serve it.", "search", at, "--size=5", QUERY);
    System.out.printf("%nThe console is at http://127.0.0.1:%d/_console%n", port);
    System.out.printf("Stop the cluster with: bin/quillstone cluster down %s%n", at);
    return 0;
  }

  /** Removes an earlier demo, and nothing else. Returns the file of samples. */
  private Path startAfresh() throws IOException {
    Path samples = dir.resolve(SAMPLES);
    Files.createDirectories(dir);
    var earlier = new ArrayList<Path>();
    try (var present = Files.list(dir)) {
      boolean wasDemo = Files.exists(samples);
      for (Path file : present.toList()) {
        if (!wasDemo || !OWN_FILE.matcher(String.valueOf(file.getFileName())).matches()) {
          throw new IOException(
              file + " is not the demo's: move it, or choose another folder with --dir");
        }
        earlier.add(file);
      }
    }
    if (Files.exists(dir.resolve("cluster.json"))) {
      run("cluster", "down", "--dir=" + dir);
    }
    IOUtils.rm(earlier.toArray(Path[]::new));
    try (var in = requireNonNull(DemoCommand.class.getResourceAsStream(SAMPLES))) {
      Files.copy(in, samples);
    }
    return samples;
  }

  private void show(String purpose, String... arguments) throws IOException {
    System.out.printf("%n# %s%n$ bin/quillstone", purpose);
    for (String argument : arguments) {
      System.out.print(argument.contains(" ") ? " '" + argument + "'" : " " + argument);
    }
    System.out.println();
    run(arguments);
  }

  private void run(String... arguments) throws IOException {
    if (spec.root().commandLine().execute(arguments) != 0) {
      throw new IOException("the demo stopped at that step");
    }
  }
}
