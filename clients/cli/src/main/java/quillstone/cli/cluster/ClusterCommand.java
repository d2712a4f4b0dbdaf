package quillstone.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.transport.net.Address;

/** Manages a cluster on this machine. */
@Command(
    name = "cluster",
    description = "Runs a cluster on this machine, or plans one for many.",
    subcommands = {UpCommand.class, PlanCommand.class})
public final class ClusterCommand {
  @Command(name = "down", description = "Stops the nodes, and keeps their data.")
  void down(@Mixin FolderOption dir) throws IOException, InterruptedException {
    try (var cluster = LocalCluster.open(dir.path)) {
      cluster.stop();
    }
  }

  @Command(
      name = "start-node",
      description = "Starts a stopped node again, on whatever its data folder now holds.")
  void startNode(@Mixin FolderOption dir, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    try (var cluster = LocalCluster.open(dir.path)) {
      cluster.start(name);
    }
  }

  @Command(
      name = "add-node",
      description = "Starts one more node, which then takes its share of the replicas.")
  void addNode(
      @Mixin FolderOption dir,
      @Option(names = "--rack", required = true, paramLabel = "RACK", description = "Its rack.")
          String rack,
      @Option(names = "--spare", description = "Make it a spare controller, and nothing else.")
          boolean spare)
      throws IOException, InterruptedException {
    try (var cluster = LocalCluster.open(dir.path)) {
      Map<String, String> settings = NodeFile.read(cluster.nodes().getLast().settings());
      int port = Address.parse(settings.getOrDefault("listen", "")).port() + 1;
      Ports.requireFree(port, 2);
      var place =
          new Layout.Place(
              "n" + (cluster.nodes().size() + 1),
              NodeOptions.requireName(rack),
              UpCommand.LOOPBACK,
              port,
              port + 1);
      settings.putAll(
          Layout.identity(place, spare ? List.of("controller") : List.of("data", "coordinator")));
      cluster.add(place, settings);
      cluster.start(place.name());
      System.out.println(place.name());
    }
  }
}
