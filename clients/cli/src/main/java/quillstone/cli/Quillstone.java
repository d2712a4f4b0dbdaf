package quillstone.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import quillstone.cli.client.ControllersCommand;
import quillstone.cli.client.DrainCommand;
import quillstone.cli.client.HoldCommand;
import quillstone.cli.client.MayStopCommand;
import quillstone.cli.client.OverrideCommand;
import quillstone.cli.client.SearchCommand;
import quillstone.cli.client.StatusCommand;
import quillstone.cli.cluster.ClusterCommand;
import quillstone.cli.cluster.CredentialsCommand;
import quillstone.cli.cluster.NodeCommand;
import quillstone.cli.demo.DemoCommand;
import quillstone.cli.load.LoadCommand;
import quillstone.cli.records.BackupCommand;
import quillstone.cli.records.ReceiptsCommand;
import quillstone.cli.records.RestoreCommand;
import quillstone.cli.records.StandbyCommand;
import quillstone.cli.records.TakedownCommand;
import quillstone.cli.records.VerifyBackupCommand;
import quillstone.cli.records.VerifyReceiptsCommand;
import quillstone.cli.text.LocalPath;
import quillstone.cli.text.Terminal;
import quillstone.client.NoAnswerException;

/** The program's entry. */
@Command(
    name = "quillstone",
    description = "A full-text search cluster with a deadline, and takedowns that stay down.",
    version = "Quillstone 0.7.0",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Quillstone {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          CredentialsCommand.class,
          LoadCommand.class,
          SearchCommand.class,
          TakedownCommand.class,
          ReceiptsCommand.class,
          VerifyReceiptsCommand.class,
          BackupCommand.class,
          VerifyBackupCommand.class,
          RestoreCommand.class,
          StandbyCommand.class,
          StatusCommand.class,
          DrainCommand.class,
          ControllersCommand.class,
          HoldCommand.class,
          MayStopCommand.class,
          OverrideCommand.class);

  private Quillstone() {}

  public static void main(String[] args) {
    // Much of what is formatted is parsed again, and some locales have digits of their own.
    Locale.setDefault(Locale.ROOT);
    // A node may return under its host name at another IP address. By default Java would keep the
    // old one for 30 s, and the fact that there was none for 10 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    for (String argument : args) {
      // Java puts this in place of bytes that it cannot decode, which would make an id another.
      if (argument.contains("\uFFFD")) {
        System.err.println(
            "quillstone: an argument is not text in this locale's encoding: "
                + Terminal.safe(argument));
        System.exit(ExitCode.USAGE);
      }
    }
    System.exit(commandLineFor(List.of(args)).execute(args));
  }

  /** With every command, and those that other jars add, as the benchmark's does. */
  static CommandLine commandLine() {
    var root = new CommandLine(new Quillstone());
    COMMANDS.forEach(root::addSubcommand);
    ServiceLoader.load(IModelTransformer.class)
        .forEach(jar -> jar.transform(root.getCommandSpec()));
    return configured(root);
  }

  /** Reading the options of all commands would be a good part of a start. The demo runs others. */
  static CommandLine commandLineFor(List<String> arguments) {
    return COMMANDS.stream()
        .filter(type -> type != DemoCommand.class)
        .filter(type -> arguments.indexOf(type.getAnnotation(Command.class).name()) == 0)
        .findFirst()
        .map(type -> configured(new CommandLine(new Quillstone()).addSubcommand(type)))
        .orElseGet(Quillstone::commandLine);
  }

  private static CommandLine configured(CommandLine root) {
    // Only this constructor applies the commands' own transformers.
    return new CommandLine(root.getCommandSpec())
        .registerConverter(Path.class, LocalPath::parse)
        .setExpandAtFiles(false) // An id or a query may start with @.
        .setPosixClusteredShortOptionsAllowed(false) // Or with -h or -V, and ask for no help.
        .setParameterExceptionHandler((misuse, _) -> reportUsage(misuse))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  private static int reportUsage(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    var err = command.getErr();
    err.println("quillstone: " + Terminal.safe(String.valueOf(misuse.getMessage())));
    if (!command.getSubcommands().isEmpty()) {
      command.usage(err);
      return ExitCode.USAGE;
    }
    if (misuse instanceof UnmatchedArgumentException unmatched
        && !command.getCommandSpec().positionalParameters().isEmpty()) {
      // A list of files ends at the first argument that is no path.
      String ofUrl = LocalPath.objectionTo(unmatched.getUnmatched().getFirst());
      err.println(
          ofUrl == null
              ? "An argument that starts with - and is no option goes last, after --."
              : Terminal.safe(ofUrl) + ".");
    }
    err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return ExitCode.USAGE;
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
      case NoAnswerException silence ->
          err.println("quillstone: no answer from the cluster: " + silence.getMessage());
      case IOException _, IllegalArgumentException _ ->
          err.println("quillstone: " + failure.getMessage());
      default -> failure.printStackTrace(err);
    }
    return 1;
  }
}
