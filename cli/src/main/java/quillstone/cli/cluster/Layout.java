package quillstone.cli.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.security.Keyring;

/** Gives roles to the machines of a new cluster, and says what each node must be told. */
final class Layout {
  /** Enough to share the load, and few enough that batches stay large. */
  static final int DEFAULT_COORDINATORS = 24;

  private static final int CONTROLLERS = 3;

  /** Where one node runs. */
  record Place(String name, String rack, String host, int httpPort, int nodePort) {}

  private final List<Place> controllers;
  private final List<Place> coordinators;
  private final int size;

  Layout(List<Place> places, int coordinatorCount) {
    if (places.size() < CONTROLLERS) {
      throw new IllegalArgumentException("a cluster needs at least 3 nodes, one for each replica");
    }
    if (coordinatorCount < 1) {
      throw new IllegalArgumentException("a cluster needs at least 1 coordinator");
    }
    size = places.size();
    List<Place> spread = acrossRacks(places);
    controllers = spread.subList(0, CONTROLLERS);
    // From the far end, so that a large cluster's controllers have no clients to serve.
    coordinators = spread.subList(Math.max(0, size - coordinatorCount), size);
  }

  /** The node's settings, but for its data folder. */
  Map<String, String> settings(Place place, ArchiveOptions archive) {
    var roles = new ArrayList<>(List.of("data"));
    if (coordinators.contains(place)) {
      roles.add("coordinator");
    }
    if (controllers.contains(place)) {
      roles.add("controller");
    }
    var settings = new LinkedHashMap<String, String>();
    settings.putAll(identity(place, roles));
    settings.put(
        "controllers",
        controllers.stream()
            .map(c -> c.name + "=" + c.host + ":" + c.nodePort)
            .collect(joining(",")));
    settings.put("founding-nodes", Integer.toString(size));
    settings.put("copysets", Integer.toString(archive.copysets));
    settings.put("collection", archive.collection);
    settings.put("shards", Integer.toString(archive.shards));
    return settings;
  }

  /** The settings that differ from node to node. */
  static Map<String, String> identity(Place place, List<String> roles) {
    var settings = new LinkedHashMap<String, String>();
    settings.put("name", place.name);
    settings.put("rack", place.rack);
    settings.put("roles", String.join(",", roles));
    settings.put("listen", place.host + ":" + place.nodePort);
    settings.put("http", place.host + ":" + place.httpPort);
    return settings;
  }

  /**
   * Makes the node's credentials in the keyring of the folder that holds its settings, and names
   * them there.
   */
  static void secure(Path folder, Place place, Map<String, String> settings) throws IOException {
    Keyring keyring = ClusterFile.keyring(folder);
    keyring.addNode(place.name, place.host);
    settings.put("credentials", folder.relativize(keyring.nodeFolder(place.name)).toString());
  }

  static String url(Map<String, String> settings) {
    return (settings.containsKey("credentials") ? "https://" : "http://") + settings.get("http");
  }

  /** The first node of each rack, then the second of each, and so on. */
  private static List<Place> acrossRacks(List<Place> places) {
    var seen = new HashMap<String, Integer>();
    var turns = new HashMap<Place, Integer>();
    places.forEach(place -> turns.put(place, seen.merge(place.rack, 1, Integer::sum)));
    return places.stream()
        .sorted(Comparator.comparing(place -> turns.getOrDefault(place, 0)))
        .toList();
  }
}
