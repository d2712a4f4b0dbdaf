package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.Role;

/**
 * What an earlier {@code cluster plan} left in the folder. A cluster may be running on it, so a
 * later plan keeps all that a cluster cannot change, or fails.
 *
 * @param nodes each one's settings, by its name. Empty in a new folder
 */
record EarlierPlan(Path folder, Map<String, Map<String, String>> nodes) {
  private static final List<String> FIXED_FOR_CLUSTER =
      List.of("collection", "shards", "mapping", "insecure");
  private static final int MAX_NAMED = 5;

  static EarlierPlan in(Path folder) throws IOException {
    var nodes = new TreeMap<String, Map<String, String>>();
    if (Files.isDirectory(folder)) {
      try (var files = Files.newDirectoryStream(folder, "*.properties")) {
        for (Path file : files) {
          Map<String, String> settings = NodeFile.read(file);
          if (settings.containsKey("name") && settings.containsKey("controllers")) {
            nodes.put(settings.get("name"), settings);
          }
        }
      }
    }
    return new EarlierPlan(folder, nodes);
  }

  /** The places of those that are named, or else of the earlier plan's controllers, if any. */
  List<Layout.Place> controllersAmong(HostList list, List<String> named) throws IOException {
    var kept = new ArrayList<Layout.Place>();
    for (String name : named.isEmpty() ? controllersOf(list) : named) {
      Layout.Place place =
          list.places().stream().filter(each -> each.name().equals(name)).findFirst().orElse(null);
      Set<Role> roles = place == null ? null : list.roles().get(place);
      if (place == null || (roles != null && !roles.contains(Role.CONTROLLER))) {
        throw new IOException(
            "the controller %s must stay in the list, with that role. If `controllers set` has changed them, name them with --controllers"
                .formatted(name));
      }
      kept.add(place);
    }
    return kept;
  }

  /** The file of a host that has left the list is not written again, and may name former ones. */
  private List<String> controllersOf(HostList list) throws IOException {
    List<String> listed = list.places().stream().map(Layout.Place::name).toList();
    boolean anyStays = listed.stream().anyMatch(nodes::containsKey);
    var sets =
        nodes.entrySet().stream()
            .filter(node -> !anyStays || listed.contains(node.getKey()))
            .map(node -> controllersIn(node.getValue()))
            .toList();
    if (sets.stream().map(Set::copyOf).distinct().count() > 1) {
      throw refusal("its files name different controllers: name the cluster's with --controllers");
    }
    return sets.isEmpty() ? List.of() : sets.getFirst();
  }

  /** Fails unless the node can start on these settings in the earlier plan's cluster. */
  void requireFit(String node, Map<String, String> settings) throws IOException {
    Map<String, String> own = nodes.get(node);
    if (own != null) {
      requireSame("data", own, settings);
    }
    if (!nodes.isEmpty()) {
      for (String name : FIXED_FOR_CLUSTER) {
        requireSame(name, own == null ? nodes.values().iterator().next() : own, settings);
      }
    }
  }

  /** A line for each setting that differs in the files of nodes that were planned before. */
  List<String> changesIn(Map<String, Map<String, String>> planned) {
    var changed = new TreeMap<String, List<String>>();
    planned.forEach(
        (node, settings) -> {
          Map<String, String> before = nodes.getOrDefault(node, settings);
          var names = new TreeSet<>(before.keySet());
          names.addAll(settings.keySet());
          names.removeIf(name -> Objects.equals(before.get(name), settings.get(name)));
          names.forEach(name -> changed.computeIfAbsent(name, _ -> new ArrayList<>()).add(node));
        });
    return changed.entrySet().stream()
        .map(
            change ->
                "The setting %s has changed for %s."
                    .formatted(
                        change.getKey(),
                        change.getValue().size() > MAX_NAMED
                            ? change.getValue().size() + " nodes"
                            : String.join(", ", change.getValue())))
        .toList();
  }

  IOException refusal(String why) {
    return new IOException(
        "%s holds the plan of a cluster, and %s. To plan a new cluster, give --out an empty folder"
            .formatted(folder, why));
  }

  private void requireSame(String name, Map<String, String> before, Map<String, String> after)
      throws IOException {
    if (!Objects.equals(before.get(name), after.get(name))) {
      throw refusal(
          "it has %s where this one would have %s: give the options that it was made with"
              .formatted(describe(name, before.get(name)), describe(name, after.get(name))));
    }
  }

  private static String describe(String name, @Nullable String value) {
    return value == null ? "no " + name : name + "=" + value;
  }

  private static List<String> controllersIn(Map<String, String> settings) {
    return Stream.of(settings.getOrDefault("controllers", "").split(",", -1))
        .map(entry -> entry.split("=", 2)[0].strip())
        .toList();
  }
}
