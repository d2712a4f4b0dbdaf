package quillstone.api.status;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.index.TreeResponse;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.http.Access;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.StoreSize;

/** {@code _nodes}, by which clients find the coordinators, and {@code _nodes/stats}. */
public record NodesApi(NodeId self, ClusterStatus status, NodeUsage.Source usages) {
  private static final List<String> INFO_SECTIONS = List.of("http", "transport");
  private static final List<String> STATS_SECTIONS = List.of("indices", "fs", "jvm");

  /** That of a bulk. */
  private static final int LARGEST_BODY_BYTES = 100 << 20;

  /** OpenSearch has these too, so they must be refused and not taken for nodes' names. */
  private static final List<String> OTHER_SECTIONS =
      List.of(
          "settings",
          "os",
          "process",
          "jvm",
          "thread_pool",
          "plugins",
          "ingest",
          "aggregations",
          "indices");

  public List<Route> routes() {
    // Of two paths that fit a request, the later is taken.
    return Stream.of(
            Route.of(
                "GET", "/_nodes /_nodes/{nodes} /_nodes/{nodes}/{metric}", Access.READ, this::info),
            Route.of(
                "GET",
                "/_nodes/stats /_nodes/{nodes}/stats /_nodes/stats/{metric} /_nodes/{nodes}/stats/{metric}",
                Access.READ,
                this::stats))
        .map(route -> route.taking("timeout flat_settings"))
        .toList();
  }

  private CompletableFuture<Response> info(Request request) {
    List<String> first = request.parameters().list("nodes");
    List<String> second = request.parameters().list("metric");
    boolean onlySections =
        second.isEmpty()
            && first.stream()
                .allMatch(word -> INFO_SECTIONS.contains(word) || OTHER_SECTIONS.contains(word));
    List<String> sections = SizeJson.choose(onlySections ? first : second, INFO_SECTIONS);
    var selection = new NodeSelection(onlySections ? List.of() : first, self);
    return status
        .snapshot()
        .thenApplyAsync(
            cluster -> {
              List<Node> nodes = selection.among(cluster.requireNodes().nodes());
              return respond(
                  nodes.size(), nodes, (node, json) -> addAddresses(node.member(), sections, json));
            },
            Indices.OFF_LOOP);
  }

  /** A client sends its requests to every node that has {@code http}, so only coordinators do. */
  private static void addAddresses(Member member, List<String> sections, ObjectNode json) {
    json.put("build_type", "quillstone").put("build_hash", "unknown");
    for (String section : sections) {
      boolean http = section.equals("http");
      if (!http || member.has(Role.COORDINATOR)) {
        String address = http ? member.http().replaceFirst("^https?://", "") : member.address();
        ObjectNode listener = json.putObject(section).put("publish_address", address);
        listener.putArray("bound_address").add(address);
        if (http) {
          listener.put("max_content_length_in_bytes", LARGEST_BODY_BYTES);
        } else {
          listener.putObject("profiles");
        }
      }
    }
  }

  private CompletableFuture<Response> stats(Request request) {
    Parameters url = request.parameters();
    List<String> sections = SizeJson.choose(url.list("metric"), STATS_SECTIONS);
    var selection = new NodeSelection(url.list("nodes"), self);
    return status
        .snapshot()
        .thenComposeAsync(
            cluster -> {
              List<CollectionEntry> visible =
                  cluster.catalog().entries().stream()
                      .filter(entry -> IndexNames.permits(request.caller(), entry.name()))
                      .toList();
              return measure(selection.among(cluster.requireNodes().nodes()), visible, sections);
            },
            Indices.OFF_LOOP);
  }

  private CompletableFuture<Response> measure(
      List<Node> nodes, List<CollectionEntry> visible, List<String> sections) {
    return usages
        .ask(nodes.stream().map(Node::id).toList())
        .thenApplyAsync(
            reports ->
                respond(
                    nodes.size(),
                    nodes.stream().filter(node -> reports.containsKey(node.id())).toList(),
                    (node, json) ->
                        json.setAll(
                            describe(requireNonNull(reports.get(node.id())), visible)
                                .retain(sections))),
            Indices.OFF_LOOP);
  }

  private static ObjectNode describe(NodeUsage usage, List<CollectionEntry> visible) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    StoreSize size = visible.stream().map(usage::sizeOf).reduce(StoreSize.NONE, StoreSize::plus);
    json.set("indices", SizeJson.of(size, size.documents(), SizeJson.SECTIONS));
    json.putObject("fs")
        .putObject("total")
        .put("total_in_bytes", usage.disk().totalBytes())
        .put("free_in_bytes", usage.disk().freeBytes())
        .put("available_in_bytes", usage.disk().freeBytes());
    json.putObject("jvm")
        .putObject("mem")
        .put("heap_used_in_bytes", usage.heapUsedBytes())
        .put("heap_used_percent", 100 * usage.heapUsedBytes() / usage.heapMaxBytes())
        .put("heap_max_in_bytes", usage.heapMaxBytes());
    return json;
  }

  private static Response respond(
      int asked, List<Node> answering, BiConsumer<Node, ObjectNode> details) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putObject("_nodes")
        .put("total", asked)
        .put("successful", answering.size())
        .put("failed", asked - answering.size());
    ObjectNode byId = body.put("cluster_name", StatusApi.CLUSTER_NAME).putObject("nodes");
    for (Node node : answering) {
      ObjectNode json = byId.putObject(node.id().name());
      identify(node.member(), json);
      details.accept(node, json);
    }
    return TreeResponse.of(body);
  }

  private static void identify(Member member, ObjectNode json) {
    json.put("name", member.id().name())
        .put("transport_address", member.address())
        .put("host", NodeSelection.hostOf(member))
        .put("ip", NodeSelection.hostOf(member))
        .put("version", StatusApi.COMPATIBLE_VERSION);
    ArrayNode roles = json.putArray("roles");
    // Clients know only OpenSearch's roles, and there a node that just coordinates has none.
    if (member.has(Role.DATA)) {
      roles.add("data");
    }
    if (member.has(Role.CONTROLLER)) {
      roles.add("cluster_manager");
      // They send nothing to a manager that has no other role.
      if (member.has(Role.COORDINATOR) && !member.has(Role.DATA)) {
        roles.add("ingest");
      }
    }
    json.putObject("attributes")
        .put(
            "roles",
            member.roles().stream().map(Enum::name).collect(joining(",")).toLowerCase(Locale.ROOT))
        .put("rack", member.rack())
        .put("feature_version", Integer.toString(member.featureVersion()));
  }
}
