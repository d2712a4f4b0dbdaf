package quillstone.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import quillstone.bench.BenchCommand;
import quillstone.cli.client.DrainCommand;
import quillstone.cli.client.LoadCommand;
import quillstone.cli.client.OverrideCommand;
import quillstone.cli.client.SearchCommand;
import quillstone.cli.client.StatusCommand;
import quillstone.cli.cluster.ClusterCommand;
import quillstone.cli.cluster.CredentialsCommand;
import quillstone.cli.cluster.NodeCommand;
import quillstone.cli.demo.DemoCommand;
import quillstone.cli.records.BackupCommand;
import quillstone.cli.records.ReceiptsCommand;
import quillstone.cli.records.RestoreCommand;
import quillstone.cli.records.TakedownCommand;

/** The program's entry. */
@Command(
    name = "quillstone",
    description = "A full-text search cluster with a deadline, and takedowns that stay down.",
    version = "Quillstone 0.1.0",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      CredentialsCommand.class,
      LoadCommand.class,
      SearchCommand.class,
      TakedownCommand.class,
      ReceiptsCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      StatusCommand.class,
      DrainCommand.class,
      OverrideCommand.class,
      BenchCommand.class
    })
public final class Quillstone {
  private Quillstone() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Quillstone())
            .setExpandAtFiles(false) // An id or a query may start with @.
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((failure, command, _) -> report(failure, command))
            .execute(args));
  }

  private static int report(Throwable failure, CommandLine command) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof UncheckedIOException)) {
      return report(cause, command);
    }
    var err = command.getErr();
    switch (failure) {
      case NoSuchFileException missing ->
          err.println("quillstone: no such file: " + missing.getFile());
      case AccessDeniedException denied ->
          err.println("quillstone: permission denied: " + denied.getFile());
      case FileAlreadyExistsException taken ->
          err.println("quillstone: a file is in the way: " + taken.getFile());
      case IOException _, IllegalArgumentException _ ->
          err.println("quillstone: " + failure.getMessage());
      default -> failure.printStackTrace(err);
    }
    return 1;
  }
}
