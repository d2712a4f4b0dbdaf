package quillstone.control.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.status.Absences;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.PackedStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;

/** Asks every controller for its status, and joins what those that answer soon have said. */
public final class Inspections {
  /** Whose answers are awaited once the first has come, for as many rounds as are allowed. */
  private enum Awaited {
    NOBODY(1),
    /** A silent controller may be one that does not vote, so its silence is no good news. */
    ALL_IF_ALL_SEEMS_WELL(3),
    ALL(4);

    /** Each is twice as long as the last, so by default they end after 100, 700 and 1,500 ms. */
    final int rounds;

    Awaited(int rounds) {
      this.rounds = rounds;
    }
  }

  /**
   * What an override goes by.
   *
   * @param status names a leader only if it is that leader's own picture
   */
  public record Grounds(ClusterStatus status, Absences absences) {}

  private record Pending(
      long number,
      Map<NodeId, Request> questions,
      Awaited awaited,
      SortedMap<NodeId, Reply.Inspection> answers,
      CompletableFuture<ClusterStatus> result) {
    List<NodeId> silent() {
      return questions.keySet().stream().filter(node -> !answers.containsKey(node)).toList();
    }

    SortedMap<NodeId, PackedStatus> statuses() {
      var statuses = new TreeMap<NodeId, PackedStatus>();
      answers.forEach((node, answer) -> statuses.put(node, answer.status()));
      return statuses;
    }

    boolean hasLeadersAnswer() {
      return answers.entrySet().stream()
          .anyMatch(
              answer -> answer.getKey().equals(answer.getValue().status().summary().leader()));
    }
  }

  /** How long a large cluster's status serves those who need no fresh one. */
  private static final long REUSE_NANOS = 500_000_000;

  private final Loop loop;
  private final Link link;
  private final ControlSettings settings;
  private final Map<Long, Pending> pending = new HashMap<>();
  private @Nullable CompletableFuture<ClusterStatus> shared;
  private long sharedNanos;
  private boolean large;

  public Inspections(Loop loop, Link link, ControlSettings settings) {
    this.loop = loop;
    this.link = link;
    this.settings = settings;
  }

  public void begin(CompletableFuture<ClusterStatus> result, long timeoutNanos) {
    var _ = inspect(/* mayReuse= */ false, Awaited.NOBODY, result, timeoutNanos);
  }

  public void beginForOverride(CompletableFuture<Grounds> result, long timeoutNanos) {
    var looked = new CompletableFuture<ClusterStatus>();
    Pending look = inspect(/* mayReuse= */ false, Awaited.ALL, looked, timeoutNanos);
    loop.when(
        looked,
        status ->
            result.complete(
                new Grounds(
                    look.hasLeadersAnswer()
                        ? status
                        : new ClusterStatus(
                            null, status.nodes(), status.waits(), status.problems()),
                    absences(look))),
        result::completeExceptionally);
  }

  /** In a large cluster, this shares the answer to an inspection begun a moment ago. */
  public void beginOrShare(CompletableFuture<ClusterStatus> result, long timeoutNanos) {
    if (large && shared != null && loop.nanos() - sharedNanos < REUSE_NANOS) {
      loop.when(shared, result::complete, result::completeExceptionally);
    } else {
      shared = result;
      sharedNanos = loop.nanos();
      var _ = inspect(/* mayReuse= */ true, Awaited.ALL_IF_ALL_SEEMS_WELL, result, timeoutNanos);
    }
  }

  /**
   * Gives whether any controller goes on without what it waited for. Fails if those that do cannot
   * elect a leader.
   */
  public void acceptLoss(
      Requester requester,
      long clockMillis,
      List<NodeId> without,
      CompletableFuture<Boolean> result,
      long timeoutNanos) {
    new LossOrder(loop, link, this, requester, clockMillis, without, result, timeoutNanos)
        .attempt();
  }

  /** Gives the answers once all have come, or the silent have had their time. */
  CompletableFuture<SortedMap<NodeId, Reply.Inspection>> askAll(
      long number, Map<NodeId, Request> questions, long timeoutNanos) {
    var asked =
        new Pending(number, questions, Awaited.ALL, new TreeMap<>(), new CompletableFuture<>());
    start(asked, timeoutNanos);
    return asked.result.thenApply(_ -> asked.answers);
  }

  public void answered(NodeId from, Reply.Inspection reply) {
    Pending inspection = pending.get(reply.number());
    if (inspection != null) {
      inspection.answers.put(from, reply);
      if (inspection.silent().isEmpty()) {
        finish(inspection, join(inspection));
      }
    }
  }

  private Pending inspect(
      boolean mayReuse,
      Awaited awaited,
      CompletableFuture<ClusterStatus> result,
      long timeoutNanos) {
    long number = link.nextNumber();
    var questions = new LinkedHashMap<NodeId, Request>();
    link.candidates().forEach(node -> questions.put(node, new Request.Inspect(number, mayReuse)));
    var inspection = new Pending(number, questions, awaited, new TreeMap<>(), result);
    start(inspection, timeoutNanos);
    return inspection;
  }

  private void start(Pending inspection, long timeoutNanos) {
    pending.put(inspection.number, inspection);
    link.expire(inspection.result, timeoutNanos, () -> pending.remove(inspection.number));
    ask(inspection, 0);
  }

  private void ask(Pending inspection, int roundsOver) {
    if (!pending.containsKey(inspection.number)) {
      return;
    }
    if (!inspection.answers.isEmpty()) {
      ClusterStatus status = join(inspection);
      boolean forHealth = inspection.awaited == Awaited.ALL_IF_ALL_SEEMS_WELL;
      if (forHealth && !status.problems().isEmpty()) {
        finish(inspection, status);
        return;
      }
      if (roundsOver >= inspection.awaited.rounds) {
        finish(inspection, forHealth ? withSilenceOf(inspection.silent(), status) : status);
        return;
      }
    }
    inspection.questions.forEach(
        (node, question) -> {
          if (!inspection.answers.containsKey(node)) {
            link.to(node, question);
          }
        });
    loop.schedule(settings.retryNanos() << roundsOver, () -> ask(inspection, roundsOver + 1));
  }

  private void finish(Pending inspection, ClusterStatus status) {
    pending.remove(inspection.number);
    large = PackedStatus.isWorthReuse(status.nodes().size());
    inspection.result.complete(status);
  }

  private static ClusterStatus withSilenceOf(List<NodeId> silent, ClusterStatus status) {
    List<HealthProblem> problems =
        silent.stream()
            .map(node -> "controller " + node + " does not answer, so it may not be voting")
            .map(HealthProblem::yellow)
            .toList();
    return new ClusterStatus(status.leader(), status.nodes(), status.waits(), problems);
  }

  private Absences absences(Pending inspection) {
    return new Absences(inspection.statuses(), link.controllers().size(), settings);
  }

  /** The leader's picture is the best. Failing that, a follower's, or the one with most nodes. */
  private ClusterStatus join(Pending inspection) {
    SortedMap<NodeId, PackedStatus> answers = inspection.statuses();
    PackedStatus best =
        answers.entrySet().stream()
            .max(
                Comparator.<Map.Entry<NodeId, PackedStatus>, Boolean>comparing(
                        answer -> answer.getKey().equals(answer.getValue().summary().leader()))
                    .thenComparing(answer -> answer.getValue().summary().leader() != null)
                    .thenComparingInt(answer -> answer.getValue().nodeCount()))
            .orElseThrow()
            .getValue();
    List<String> ofUnsure =
        answers.values().stream()
            .map(PackedStatus::summary)
            .filter(status -> status.leader() == null)
            .flatMap(status -> status.waits().stream())
            .toList();
    // Only advice is worth decoding every controller's list of nodes for.
    List<String> advice =
        best.advice().isEmpty()
            ? List.of()
            : best.advice().stream().map(absences(inspection)::word).toList();
    var waits =
        Stream.of(ofUnsure, advice, best.summary().waits())
            .flatMap(List::stream)
            .distinct()
            .toList();
    // A controller that is up, yet follows no leader, is no more help than one that is away.
    var problems =
        Stream.concat(
                best.summary().problems().stream(), ofUnsure.stream().map(HealthProblem::yellow))
            .distinct()
            .toList();
    return new ClusterStatus(
        best.summary().leader(), best.nodes(), waits, problems, best.summary().holds());
  }
}
