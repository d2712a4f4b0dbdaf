package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import quillstone.node.Node;
import quillstone.node.NodeConfig;
import quillstone.node.StartupChecks;

/** Runs one node until it is told to stop. */
@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
  /** In a file, these are relative to its folder. */
  private static final Set<String> PATHS = Set.of("data", "mapping", "credentials");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of name=value lines, one for each option. Flags override it.")
  @Nullable Path file;

  @Mixin final NodeOptions options = new NodeOptions();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file != null) {
      readOptions(file);
    }
    NodeConfig config = options.config();
    StartupChecks.run(config);
    Node.run(config);
    return 0;
  }

  private void readOptions(Path from) throws IOException {
    var given = spec.commandLine().getParseResult();
    var arguments = new ArrayList<String>();
    NodeFile.read(from)
        .forEach(
            (key, value) -> {
              if (!given.hasMatchedOption("--" + key)) {
                arguments.add(
                    "--" + key + "=" + (PATHS.contains(key) ? from.resolveSibling(value) : value));
              }
            });
    try {
      new CommandLine(options)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .parseArgs(arguments.toArray(String[]::new));
    } catch (ParameterException e) {
      throw new IOException(from + ": " + e.getMessage(), e);
    }
  }
}
