package quillstone.api.status;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.ClusterStatus.ReplicaState;
import quillstone.api.status.ClusterStatus.Snapshot;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;

/** A snapshot of the cluster, summed up. */
final class Health {
  /** From best to worst. */
  enum Colour {
    /** Every replica is started, and there is no {@link HealthProblem}. */
    GREEN,
    /** Every shard has a majority, so it takes writes. */
    YELLOW,
    /** Some shard has none, or a problem is as grave. */
    RED
  }

  private static final int MAX_NAMED = 10;

  private final Snapshot snapshot;
  private final List<CollectionEntry> collections;
  private final ShardSet shards;

  // For the shards of the open collections, one after another.
  private final int[] assignedByShard;
  private final int[] startedByShard;
  private final Map<ReplicaState, Integer> replicasByState = new EnumMap<>(ReplicaState.class);

  /** Of these collections. One that is being created or deleted makes it no worse than yellow. */
  Health(Snapshot snapshot, List<CollectionEntry> collections) {
    this.snapshot = snapshot;
    this.collections = collections;
    shards =
        ShardSet.unionOf(collections, entry -> entry.isOpen() ? entry.shards() : ShardSet.EMPTY);
    int[] numbers = shards.stream().toArray();
    assignedByShard = new int[numbers.length];
    startedByShard = new int[numbers.length];
    for (Node node : snapshot.nodes()) {
      for (int shard : node.assigned().intersect(shards)) {
        ReplicaState state = node.stateOf(shard);
        int place = Arrays.binarySearch(numbers, shard);
        assignedByShard[place]++;
        startedByShard[place] += state == ReplicaState.STARTED ? 1 : 0;
        replicasByState.merge(state, 1, Integer::sum);
      }
    }
  }

  Colour colour() {
    return snapshot.problems().stream()
        .map(Health::colourOf)
        .reduce(colourOfReplicas(), BinaryOperator.maxBy(Comparator.<Colour>naturalOrder()));
  }

  private static Colour colourOf(HealthProblem problem) {
    return switch (problem.severity()) {
      case YELLOW -> Colour.YELLOW;
      case RED -> Colour.RED;
    };
  }

  private Colour colourOfReplicas() {
    if (shardsWithoutMajority() > 0) {
      return Colour.RED;
    }
    return isEveryReplicaStarted() ? Colour.GREEN : Colour.YELLOW;
  }

  boolean isEveryReplicaStarted() {
    return collections.stream().allMatch(CollectionEntry::isOpen)
        && Arrays.equals(startedByShard, assignedByShard);
  }

  long shardsWithoutMajority() {
    return IntStream.range(0, startedByShard.length)
        .filter(shard -> 2 * startedByShard[shard] <= assignedByShard[shard])
        .count();
  }

  /** Whether a controller has answered. */
  boolean isKnown() {
    return !snapshot.nodes().isEmpty();
  }

  boolean hasNoMoves() {
    return isKnown() && relocating() == 0;
  }

  boolean hasNoRecoveries() {
    return isKnown() && replicas(ReplicaState.INITIALIZING) == 0;
  }

  int relocating() {
    return ShardSet.unionOf(snapshot.nodes(), Node::leaving).intersect(shards).size();
  }

  long nodesDown() {
    return snapshot.nodes().size() - nodesUp();
  }

  long nodesUp() {
    return snapshot.nodes().stream().filter(Node::up).count();
  }

  /** Of the collection whose last whole backup began longest ago. NaN if none has had one. */
  double backupAgeSeconds() {
    Instant began = snapshot.catalog().offsite().oldestBackupOf(collections);
    return began == null
        ? Double.NaN
        : (double) Math.max(0, Duration.between(began, Instant.now()).toSeconds());
  }

  void writeFields(JsonGenerator json) throws IOException {
    boolean led = snapshot.nodes().stream().anyMatch(Node::leader);
    int started = replicas(ReplicaState.STARTED);
    json.writeStringField("status", colour().name().toLowerCase(Locale.ROOT));
    json.writeNumberField("number_of_nodes", nodesUp());
    json.writeNumberField(
        "number_of_data_nodes",
        snapshot.nodes().stream()
            .filter(node -> node.up() && node.member().has(Role.DATA))
            .count());
    json.writeBooleanField("discovered_master", led);
    json.writeBooleanField("discovered_cluster_manager", led);
    json.writeNumberField(
        "active_primary_shards", Arrays.stream(startedByShard).filter(count -> count > 0).count());
    json.writeNumberField("active_shards", started);
    json.writeNumberField("initializing_shards", replicas(ReplicaState.INITIALIZING));
    json.writeNumberField("unassigned_shards", replicas(ReplicaState.UNASSIGNED));
    json.writeNumberField(
        "active_shards_percent_as_number",
        shards.isEmpty()
            ? 100.0
            : 100.0 * started / Math.max(1, Arrays.stream(assignedByShard).sum()));
    json.writeNumberField("relocating_shards", relocating());
    // Stock clients require these, though no task queues.
    json.writeNumberField("delayed_unassigned_shards", 0);
    json.writeNumberField("number_of_pending_tasks", 0);
    json.writeNumberField("number_of_in_flight_fetch", 0);
    json.writeNumberField("task_max_waiting_in_queue_millis", 0);
    if (!Double.isNaN(backupAgeSeconds())) {
      json.writeNumberField("backup_age_seconds", (long) backupAgeSeconds());
    }
    json.writeArrayFieldStart("warnings");
    for (String warning : warnings()) {
      json.writeString(warning);
    }
    json.writeEndArray();
  }

  private List<String> warnings() {
    Stream<String> problems =
        snapshot.problems().stream()
            .sorted(HealthProblem.WORST_FIRST)
            .map(HealthProblem::description);
    return Stream.of(
            problems,
            collections.stream()
                .filter(entry -> !entry.isOpen())
                .limit(MAX_NAMED)
                .map(Health::describeChange),
            nodesWith(ReplicaState.UNASSIGNED, "These nodes hold replicas, and are away: "),
            nodesWith(ReplicaState.INITIALIZING, "Replicas on these nodes are catching up: "),
            snapshot.warnings().stream())
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  private static String describeChange(CollectionEntry entry) {
    return (entry.isClosing()
            ? "[%s] is deleted, and its shards (%s) stay until a majority of each has handed over its takedowns."
            : "[%s] opens once its shards (%s) have started, and have the takedowns of its lineage.")
        .formatted(entry.name(), entry.shards());
  }

  private Stream<String> nodesWith(ReplicaState state, String sentence) {
    List<String> names =
        snapshot.nodes().stream()
            .filter(
                node ->
                    node.assigned().intersect(shards).stream()
                        .anyMatch(s -> node.stateOf(s) == state))
            .map(node -> node.id().name())
            .toList();
    return names.isEmpty() ? Stream.of() : Stream.of(sentence + String.join(", ", names) + ".");
  }

  int replicas(ReplicaState state) {
    return replicasByState.getOrDefault(state, 0);
  }
}
