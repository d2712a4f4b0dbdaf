package quillstone.cli.cluster;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.model.cluster.Role;

/**
 * The operator's list of hosts. Each line has a host, its rack and perhaps roles, and is one node.
 *
 * @param roles of those places whose line names any
 */
record HostList(List<Layout.Place> places, Map<Layout.Place, Set<Role>> roles) {
  private static final Pattern HOST_HEADING =
      heading("host|server|machine|node|instance|name|address|ip|fqdn");
  private static final Pattern RACK_HEADING =
      heading("rack|cabinet|location|zone|az|site|region|dc|data[_-]?cent(er|re)|room");

  private static Pattern heading(String words) {
    return Pattern.compile("(?i)(" + words + ")s?([_.-]?(name|id|address))?");
  }

  /** Each node of a host takes the next two ports from {@code firstPort}. */
  static HostList read(Path file, int firstPort) throws IOException {
    var places = new ArrayList<Layout.Place>();
    var roles = new HashMap<Layout.Place, Set<Role>>();
    var nodesOnHost = new HashMap<String, Integer>();
    var racks = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    var firstOnHost = new TreeMap<String, Layout.Place>(String.CASE_INSENSITIVE_ORDER);
    String firstLine = "";
    List<String> lines = TextLines.readAll(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String where = file + ", line " + (i + 1) + ": ";
      String[] words = line.split("\\s+", -1);
      if (words.length < 2 || words.length > 3 || !words[0].matches(NodeOptions.NAME_PATTERN)) {
        throw new IOException(
            where + "expected a host and a rack, with a space between, and perhaps roles");
      }
      String host = words[0];
      // A stray character would make two racks of one, and put two replicas of a shard in it.
      String rack = words[1];
      if (!rack.matches(NodeOptions.NAME_PATTERN)) {
        throw new IOException(
            where
                + Terminal.safe(
                    "a rack is up to 64 letters, digits, '_', '.' and '-', not [" + rack + "]"));
      }
      String earlier = racks.putIfAbsent(rack, rack);
      if (earlier != null && !earlier.equals(rack)) {
        throw new IOException(where + "the rack " + rack + " was spelled " + earlier + " above");
      }
      if (HOST_HEADING.matcher(host).matches() && RACK_HEADING.matcher(rack).matches()) {
        throw new IOException(where + "this looks like a heading: start it with #");
      }
      firstLine = places.isEmpty() ? where : firstLine;
      requireOneRack(firstOnHost.get(host), host, rack, where);
      int nth = nodesOnHost.merge(host, 1, Integer::sum);
      int port = firstPort + 2 * (nth - 1);
      if (port < 1 || port >= 65_535) {
        throw new IOException(where + "its two ports, from --port on, must lie from 1 to 65535");
      }
      places.add(new Layout.Place(nth == 1 ? host : host + "_" + nth, rack, host, port, port + 1));
      firstOnHost.putIfAbsent(host, places.getLast());
      if (words.length == 3) {
        roles.put(places.getLast(), parseRoles(words[2], where));
      }
    }
    if (startsWithHeading(places)) {
      throw new IOException(
          firstLine
              + "this looks like a heading: start it with #. If it is a host, put it after another");
    }
    return new HostList(places, roles);
  }

  /**
   * A heading may be in any words. It has a rack to itself, and either a usual word for a column,
   * or two plain words above hosts that are all numbered.
   */
  private static boolean startsWithHeading(List<Layout.Place> places) {
    if (places.size() < 2) {
      return false;
    }
    Layout.Place first = places.getFirst();
    List<Layout.Place> rest = places.subList(1, places.size());
    boolean standsOut =
        (first.host() + first.rack()).matches("[A-Za-z_]+")
            && !isLoopback(first.host())
            && rest.stream().allMatch(place -> place.host().matches(".*[0-9.].*"));
    return rest.stream().noneMatch(place -> place.rack().equals(first.rack()))
        && (standsOut
            || HOST_HEADING.matcher(first.host()).matches()
            || RACK_HEADING.matcher(first.rack()).matches());
  }

  private static boolean isLoopback(String host) {
    return host.matches("localhost|127(\\.\\d+){3}");
  }

  /** One machine in two racks would hold two replicas of a shard. Loopback is only for trials. */
  private static void requireOneRack(
      Layout.@Nullable Place earlier, String host, String rack, String where) throws IOException {
    if (earlier == null) {
      return;
    }
    if (!earlier.host().equals(host)) {
      throw new IOException(
          where + "the host " + host + " was spelled " + earlier.host() + " above");
    }
    if (!earlier.rack().equals(rack) && !isLoopback(host)) {
      throw new IOException(
          where
              + "the host %s is in %s above, and a machine is in one rack"
                  .formatted(host, earlier.rack()));
    }
  }

  private static Set<Role> parseRoles(String list, String where) throws IOException {
    try {
      return Stream.of(list.toUpperCase(Locale.ROOT).split(",", -1))
          .map(Role::valueOf)
          .collect(toSet());
    } catch (IllegalArgumentException e) {
      throw new IOException(
          where + "roles are data, coordinator, controller and relay, not " + list, e);
    }
  }
}
