package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quillstone.node.Node;
import quillstone.node.NodeConfig;
import quillstone.node.StartupChecks;

/** Runs one node until it is told to stop. */
@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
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
    Map<String, String> settings = NodeFile.read(from);
    settings.keySet().removeIf(key -> given.hasMatchedOption("--" + key));
    options.take(from, settings);
  }
}
