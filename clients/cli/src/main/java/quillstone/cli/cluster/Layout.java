package quillstone.cli.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.control.shards.Group;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.scatter.ScatterSettings;
import quillstone.security.Keyring;

/** Gives roles to the machines of a new cluster, and says what each node must be told. */
final class Layout {
  /** Enough to share the load, and few enough that batches stay large. */
  static final int DEFAULT_COORDINATORS = 24;

  private static final int MIN_CONTROLLERS = 3;

  /** With three, a stopped rack and one pause leave no majority. */
  private static final int MAX_CONTROLLERS = 5;

  /** Where one node runs. */
  record Place(String name, String rack, String host, int httpPort, int nodePort) {}

  private final Map<Role, List<Place>> holders = new EnumMap<>(Role.class);

  /** The other holders of their role are spares. */
  private final List<Place> voters;

  /**
   * @param given the places whose roles the operator chose. The others hold data, and take any role
   *     that none of these has.
   * @param relayCount how many of the others are relays too
   */
  Layout(List<Place> places, Map<Place, Set<Role>> given, int coordinatorCount, int relayCount) {
    this(places, given, List.of(), coordinatorCount, relayCount);
  }

  /** The same, for a cluster that may have its controllers already. */
  Layout(
      List<Place> places,
      Map<Place, Set<Role>> given,
      List<Place> controllers,
      int coordinatorCount,
      int relayCount) {
    if (relayCount < 0) {
      throw new IllegalArgumentException("a cluster cannot have " + relayCount + " relays");
    }
    if (coordinatorCount < 1) {
      throw new IllegalArgumentException("a cluster needs at least 1 coordinator");
    }
    List<Place> free =
        Member.acrossRacks(
            places.stream().filter(p -> !given.containsKey(p)).toList(), Place::rack);
    for (Role role : Role.values()) {
      List<Place> chosen =
          places.stream().filter(p -> given.getOrDefault(p, Set.of()).contains(role)).toList();
      holders.put(
          role,
          switch (role) {
            case DATA -> Stream.concat(chosen.stream(), free.stream()).toList();
            case CONTROLLER -> {
              List<Place> named =
                  Stream.concat(controllers.stream(), chosen.stream()).distinct().toList();
              yield named.isEmpty() ? controllersAmong(free) : named;
            }
            // From the far end, so that a large cluster's controllers have no clients to serve.
            case COORDINATOR ->
                chosen.isEmpty()
                    ? free.subList(Math.max(0, free.size() - coordinatorCount), free.size())
                    : chosen;
            case RELAY -> Stream.concat(chosen.stream(), free.stream().limit(relayCount)).toList();
          });
    }
    voters =
        controllers.isEmpty() ? with(Role.CONTROLLER) : controllers.stream().distinct().toList();
    if (with(Role.DATA).size() < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "a cluster needs at least 3 nodes that hold data, one for each replica");
    }
    if (!Set.of(MIN_CONTROLLERS, MAX_CONTROLLERS).contains(voters.size())) {
      throw new IllegalArgumentException(
          "a cluster needs 3 or 5 controllers: if more have the role, name the voters with --controllers");
    }
    if (with(Role.COORDINATOR).isEmpty()) {
      throw new IllegalArgumentException("a cluster needs at least 1 coordinator");
    }
  }

  /** Fails if the loss of one rack could take two replicas of a shard. */
  void requireReplicasSpread() {
    List<String> racks = with(Role.DATA).stream().map(Place::rack).distinct().sorted().toList();
    if (racks.size() < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "the nodes that hold data are only in %s, and need 3 racks or more, or the loss of one takes two replicas of a shard. A rack is any set of machines that fail together: if you have fewer, divide them into three"
              .formatted(racks));
    }
  }

  /** Fails if the loss of one rack would leave no majority of the controllers. */
  void requireControllersSpread() {
    List<String> racks = voters.stream().map(Place::rack).toList();
    for (String rack : racks) {
      if (Collections.frequency(racks, rack) > racks.size() / 2) {
        throw new IllegalArgumentException(
            "most controllers would be in %s, so its loss would stop takedowns: give the role controller to nodes in 3 racks or more"
                .formatted(rack));
      }
    }
  }

  List<String> spares() {
    return with(Role.CONTROLLER).stream()
        .filter(p -> !voters.contains(p))
        .map(Place::name)
        .toList();
  }

  int relays() {
    return with(Role.RELAY).size();
  }

  /** How many relays a cluster of this many data nodes should have. */
  int relaysNeeded() {
    return ScatterSettings.DEFAULT.relaysFor(with(Role.DATA).size());
  }

  /** The node's settings, but for its data folder. */
  Map<String, String> settings(Place place, CollectionOptions collection) {
    List<String> roles =
        Stream.of(Role.values())
            .filter(role -> with(role).contains(place))
            .map(role -> role.name().toLowerCase(Locale.ROOT))
            .toList();
    var settings = new LinkedHashMap<String, String>();
    settings.putAll(identity(place, roles));
    settings.put(
        "controllers",
        voters.stream().map(c -> c.name + "=" + c.host + ":" + c.nodePort).collect(joining(",")));
    settings.put("founding-nodes", Integer.toString(with(Role.DATA).size()));
    settings.put("copysets", Integer.toString(collection.copysets));
    settings.put("restoring", Boolean.toString(collection.restoring));
    settings.put("collection", collection.name);
    settings.put("shards", Integer.toString(collection.shards));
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

  private List<Place> with(Role role) {
    return holders.getOrDefault(role, List.of());
  }

  private static List<Place> controllersAmong(List<Place> spread) {
    long racks = spread.stream().map(Place::rack).distinct().count();
    return spread.stream()
        .limit(racks >= MAX_CONTROLLERS ? MAX_CONTROLLERS : MIN_CONTROLLERS)
        .toList();
  }
}
