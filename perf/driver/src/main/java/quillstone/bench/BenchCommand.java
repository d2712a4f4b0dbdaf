package quillstone.bench;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of the benchmark's commands. Its options only ever grow, so old scripts still run. */
@Command(
    name = "bench",
    description = "Measures Quillstone or OpenSearch with the standard workload.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    scope = ScopeType.INHERIT,
    subcommands = {
      LoadCommand.class,
      RunCommand.class,
      GoodputCommand.class,
      FaultsCommand.class,
      PauseCommand.class,
      ProfileCommand.class,
      AuditCommand.class,
      MergeCommand.class,
      OpinionsCommand.class,
      CannedCommand.class
    })
public final class BenchCommand {
  /** Runs without the rest of the command line. */
  public static void main(String[] args) {
    System.exit(new CommandLine(new BenchCommand()).execute(args));
  }
}
