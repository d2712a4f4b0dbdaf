package quillstone.cli.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the configuration files of a cluster on any list of hosts. */
@Command(
    name = "plan",
    sortOptions = false,
    description =
        "Writes a file for `node --config` for each line of a host list, the cluster's credentials, and coordinators.txt with the URLs for clients.")
@SuppressWarnings("NullAway.Init") // Required options are set by picocli.
final class PlanCommand implements Callable<Integer> {
  private static final String MAPPING = "mapping.json";

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description =
          "A host and its rack on each line, and then its roles if it is to have no others, such as coordinator,controller. A host that is listed again runs another node.")
  Path hosts;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Where to write the files.")
  Path out;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "The folder on each host that holds its nodes' data.")
  Path data;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "The most nodes that serve clients.")
  int coordinators = Layout.DEFAULT_COORDINATORS;

  @Option(
      names = "--controllers",
      split = ",",
      paramLabel = "NODE",
      description =
          "The three or five that vote, as after `controllers set`. Other nodes with the role are spares.")
  List<String> voters = List.of();

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port on each host. A node takes two.")
  int port = 9400;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Another setting for every node.")
  Map<String, String> extra = new LinkedHashMap<>();

  @Option(
      names = "--insecure",
      description = "Make no credentials: the nodes are open to anyone who can reach them.")
  boolean insecure;

  @Mixin final CollectionOptions collection = new CollectionOptions();

  @Override
  public Integer call() throws IOException {
    // Refuses a bad definition before anything is written.
    var _ = collection.spec(Files.exists(out.resolve(MAPPING)));
    NodeOptions.requireKnown(extra);
    HostList list = HostList.read(hosts, port);
    List<Layout.Place> places = list.places();
    EarlierPlan earlier = EarlierPlan.in(out);
    boolean isNew = earlier.nodes().isEmpty();
    List<Layout.Place> controllers = earlier.controllersAmong(list, voters);
    var layout = new Layout(places, list.roles(), controllers, coordinators, 0);
    layout.requireReplicasSpread();
    if (isNew) {
      layout.requireControllersSpread();
    }
    var planned = new LinkedHashMap<String, Map<String, String>>();
    for (Layout.Place place : places) {
      Map<String, String> settings = settingsOf(place, layout);
      earlier.requireFit(place.name(), settings);
      planned.put(place.name(), settings);
    }
    Files.createDirectories(out);
    if (collection.mapping != null) {
      if (!isNew && !collection.hasMappingOf(out.resolve(MAPPING))) {
        throw earlier.refusal("its " + MAPPING + " has other fields than --mapping");
      }
      Files.write(out.resolve(MAPPING), collection.mappingJson(collection.mapping));
    }
    var urls = new ArrayList<String>();
    for (Layout.Place place : places) {
      Map<String, String> settings = requireNonNull(planned.get(place.name()));
      if (!insecure) {
        ClusterFile.keyring(out).createIfAbsent();
        Layout.secure(out, place, settings);
        settings.putAll(extra);
      }
      NodeFile.write(out.resolve(place.name() + ".properties"), settings);
      if (settings.getOrDefault("roles", "").contains("coordinator")) {
        urls.add(Layout.url(settings));
      }
    }
    Files.write(out.resolve("coordinators.txt"), urls);
    System.out.printf("Wrote the files of %d nodes to %s.%n", places.size(), out);
    System.out.println(
        "Nodes in each rack: "
            + places.stream().collect(groupingBy(Layout.Place::rack, TreeMap::new, counting())));
    earlier.changesIn(planned).forEach(System.out::println);
    if (!layout.spares().isEmpty()) {
      System.out.printf(
          "Spare controllers: %s. To seat one, run `controllers set`, and then this with --controllers.%n",
          String.join(", ", layout.spares()));
    }
    if (layout.relays() < layout.relaysNeeded()) {
      System.out.printf(
          "A cluster of this size needs %d relays, and the list has %d. Add hosts in different"
              + " racks with the role relay, or the coordinators' networks will limit searches.%n",
          layout.relaysNeeded(), layout.relays());
    }
    return 0;
  }

  /** All but its credentials, which are made only once the whole plan is sound. */
  private Map<String, String> settingsOf(Layout.Place place, Layout layout) {
    Map<String, String> settings = layout.settings(place, collection);
    settings.put("data", data.resolve(place.name()).toString());
    if (collection.mapping != null) {
      settings.put("mapping", MAPPING);
    }
    if (insecure) {
      settings.put("insecure", "true");
    }
    settings.putAll(extra);
    return settings;
  }
}
