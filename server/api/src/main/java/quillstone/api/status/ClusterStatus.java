package quillstone.api.status;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.api.index.IndexSelection;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;

/** What this node knows of the cluster. Any thread may call it, and it must not block. */
public interface ClusterStatus {
  /** Completes soon, with the best that is known, even if other nodes are out of reach. */
  CompletableFuture<Snapshot> snapshot();

  /**
   * The cluster at one moment.
   *
   * @param warnings sentences for the operator, such as what a recovery is waiting for
   * @param problems warnings that also keep health from green
   */
  record Snapshot(
      CollectionCatalog catalog,
      List<Node> nodes,
      List<String> warnings,
      List<HealthProblem> problems) {
    /** Of a cluster that has one collection. */
    public Snapshot(
        CollectionSpec collection,
        List<Node> nodes,
        List<String> warnings,
        List<HealthProblem> problems) {
      this(CollectionCatalog.of(collection), nodes, warnings, problems);
    }

    /** Refuses to pass ignorance off as a list of no nodes, which a sniffing client would adopt. */
    Snapshot requireNodes() {
      if (nodes.isEmpty()) {
        throw new ApiException(
            503,
            "cluster_manager_not_discovered_exception",
            "no controller answers this node, so the cluster's nodes are unknown here");
      }
      return this;
    }

    /** What the nodes report is free text, which may name any index or document. */
    Snapshot shownTo(Caller caller) {
      if (caller.indices().isEmpty()) {
        return this;
      }
      String withheld = "The cluster has warnings that a key limited to some indices may not read.";
      return new Snapshot(
          catalog,
          nodes,
          warnings.isEmpty() ? warnings : List.of(withheld),
          problems.stream().map(each -> new HealthProblem(each.severity(), withheld)).toList());
    }

    /**
     * The collections that a request names. If it names none, they include those that users do not
     * see.
     */
    List<CollectionEntry> chosenBy(Request request) {
      IndexSelection selection = IndexSelection.of(request.parameters());
      return selection.expression() == null && request.caller().indices().isEmpty()
          ? catalog.entries()
          : selection.entriesIn(catalog, request.caller());
    }
  }

  /**
   * One member and its replicas.
   *
   * @param up whether it has been heard from lately
   * @param leader whether it leads the controllers
   * @param assigned the shards of which it should hold a replica
   * @param started those that have recovered, and so vote and answer if the node is up
   * @param leaving the shards whose replicas are moving off it
   */
  record Node(
      Member member,
      boolean up,
      boolean leader,
      ShardSet assigned,
      ShardSet started,
      ShardSet leaving,
      boolean draining) {
    public Node(
        Member member,
        boolean up,
        boolean leader,
        ShardSet assigned,
        ShardSet started,
        ShardSet leaving) {
      this(member, up, leader, assigned, started, leaving, false);
    }

    /** Whether it is away, though the cluster has a use for it. */
    boolean isMissed() {
      return !up && !(draining && assigned.isEmpty() && !member.has(Role.CONTROLLER));
    }

    public NodeId id() {
      return member.id();
    }

    ReplicaState stateOf(int shard) {
      if (!up) {
        return ReplicaState.UNASSIGNED;
      }
      return started.contains(shard) ? ReplicaState.STARTED : ReplicaState.INITIALIZING;
    }
  }

  /** A replica's state, in OpenSearch's words. */
  enum ReplicaState {
    STARTED,
    INITIALIZING,
    /** Its node is down or out of reach. */
    UNASSIGNED
  }
}
