package quillstone.cli.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import quillstone.cli.text.LocalPath;
import quillstone.cli.text.Terminal;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.node.DataFolder;
import quillstone.node.NodeConfig;
import quillstone.node.StartupChecks;
import quillstone.scatter.ScatterSettings;
import quillstone.transport.net.Address;

/** A node's settings. Each is a flag, and a key of the same name in a configuration file. */
final class NodeOptions {
  static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}";
  private static final String COMMA = "\\s*,\\s*";

  /** No two nodes of one machine can agree in these. */
  private static final List<String> OWN = List.of("name", "data", "listen", "http");

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The node's name, unique in its cluster. Required.")
  @Nullable String name;

  @Option(
      names = "--rack",
      paramLabel = "RACK",
      description = "The machines that fail together with this one. Required.")
  @Nullable String rack;

  @Option(
      names = "--roles",
      split = COMMA,
      splitSynopsisLabel = ",",
      paramLabel = "ROLE",
      description = "Any of data, coordinator, controller and relay.")
  List<Role> roles = List.of(Role.DATA, Role.COORDINATOR);

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Where all stored state goes. Required.")
  @Nullable Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to accept other nodes.")
  String listen = "127.0.0.1:9500";

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "Where to accept clients.")
  String http = "127.0.0.1:9400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host that others call, if not the one listened on.")
  @Nullable String advertise;

  @Option(
      names = "--controllers",
      split = COMMA,
      splitSynopsisLabel = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "The three or five controllers. Required.")
  @Nullable Map<String, String> controllers;

  @Option(
      names = "--founding-nodes",
      paramLabel = "N",
      description = "How many data nodes a new cluster waits for.")
  int foundingNodes = 3;

  @Option(
      names = "--repair-after-seconds",
      paramLabel = "N",
      description = "How long a node may stay away before its replicas are rebuilt.")
  int repairAfterSeconds = 600;

  @Option(
      names = "--erase-within-seconds",
      paramLabel = "N",
      description = "How soon after a takedown its text must be off the disks.")
  int eraseWithinSeconds = 3600;

  @Option(
      names = "--tick-ms",
      paramLabel = "N",
      description =
          "The time between a busy node's searches of one copyset. 0 lets it grow with the cluster.")
  int tickMillis;

  @Option(
      names = "--cell-leaves",
      paramLabel = "N",
      description = "The most data nodes that one relay should send a query to.")
  int cellLeaves = ScatterSettings.DEFAULT.cellLeaves();

  @Option(
      names = "--pilot-leaves",
      paramLabel = "N",
      description = "A query that reaches this many data nodes first ranks a sample of the shards.")
  int pilotLeaves = ScatterSettings.DEFAULT.pilotLeaves();

  @Option(
      names = "--warm-up",
      arity = "1",
      paramLabel = "true|false",
      description = "With false it starts sooner, but its first searches may miss their deadline.")
  boolean warmUp = true;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      description =
          "This node's folder from the command credentials. It turns on TLS and API keys.")
  @Nullable Path credentials;

  @Option(
      names = "--insecure",
      arity = "0..1",
      description = "Listen beyond loopback with no credentials, open to anyone.")
  boolean insecure;

  @Option(names = "--faults", arity = "0..1", description = "Serve /_faults, which injects faults.")
  boolean faults;

  @Mixin final CollectionOptions collection = new CollectionOptions();

  /**
   * Takes the settings that a file has, or is about to have. Its paths are relative to its folder.
   */
  void take(Path file, Map<String, String> settings) throws IOException {
    try {
      parse(settings, file::resolveSibling);
    } catch (ParameterException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Fails unless a node would accept a file with these settings. */
  static void check(Path file, Map<String, String> settings) throws IOException {
    var options = new NodeOptions();
    options.take(file, settings);
    StartupChecks.requireUsable(options.config());
  }

  /** Fails unless each of {@code --set} is a setting, with a value of its type. */
  static void requireKnown(Map<String, String> settings) throws IOException {
    NodeFile.requirePlain("--set", settings);
    try {
      new NodeOptions().parse(settings, path -> path);
    } catch (ParameterException e) {
      throw new IOException("--set: " + Terminal.safe(String.valueOf(e.getMessage())), e);
    }
  }

  /** The same, for settings that all the nodes of one machine are to have. */
  static void requireCommon(Map<String, String> settings) throws IOException {
    requireKnown(settings);
    if (OWN.stream().anyMatch(settings::containsKey)) {
      throw new IOException("--set is for every node, so it cannot be any of " + OWN);
    }
  }

  private void parse(Map<String, String> settings, UnaryOperator<Path> locate) {
    var arguments = new ArrayList<String>();
    settings.forEach((key, value) -> arguments.add("--" + key + "=" + value));
    new CommandLine(this)
        .registerConverter(Path.class, text -> locate.apply(LocalPath.parse(text)))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
  }

  NodeConfig config() throws IOException {
    Path folder = required(data, "--data").toAbsolutePath();
    // Only a new cluster takes its fields from the file.
    if (collection.mapping != null && DataFolder.clusterOf(folder).isPresent()) {
      collection.mapping = null;
    }
    var addresses = new LinkedHashMap<NodeId, Address>();
    required(controllers, "--controllers")
        .forEach(
            (id, address) -> addresses.put(new NodeId(requireName(id)), Address.parse(address)));
    String id = requireName(required(name, "--name"));
    Address forNodes = Address.parse(listen);
    Address forClients = Address.parse(http);
    var self =
        new Member(
            new NodeId(id),
            requireName(required(rack, "--rack")),
            roles,
            advertised(forNodes).toString(),
            (credentials == null ? "http://" : "https://") + advertised(forClients));
    return new NodeConfig(
        self,
        forNodes,
        forClients,
        folder,
        addresses,
        collection.spec(false),
        foundingNodes,
        collection.copysets,
        collection.restoring,
        Duration.ofSeconds(repairAfterSeconds),
        Duration.ofSeconds(eraseWithinSeconds),
        new ScatterSettings(MILLISECONDS.toNanos(tickMillis), cellLeaves, pilotLeaves),
        warmUp,
        credentials,
        insecure,
        faults);
  }

  static String requireName(String name) {
    if (!name.matches(NAME_PATTERN)) {
      throw new IllegalArgumentException(
          "a name is up to 64 letters, digits, '_', '.' and '-', which '" + name + "' is not");
    }
    return name;
  }

  private Address advertised(Address bound) {
    if (advertise == null && List.of("0.0.0.0", "[::]").contains(bound.host())) {
      throw new IllegalArgumentException("a node that listens on " + bound + " needs --advertise");
    }
    return new Address(requireNonNullElse(advertise, bound.host()), bound.port());
  }

  private static <T> T required(@Nullable T value, String option) {
    if (value == null) {
      throw new IllegalArgumentException("a node needs " + option);
    }
    return value;
  }
}
