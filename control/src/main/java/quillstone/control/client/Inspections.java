package quillstone.control.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.PackedStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/** Asks every controller for its status, and joins what those that answer soon have said. */
public final class Inspections {
  private record Pending(
      SortedMap<NodeId, PackedStatus> answers, CompletableFuture<ClusterStatus> result) {}

  /** How long a large cluster's status serves those who need no fresh one. */
  private static final long REUSE_NANOS = 500_000_000;

  private final Loop loop;
  private final Link link;
  private final long retryNanos;
  private final Map<Long, Pending> pending = new HashMap<>();
  private @Nullable CompletableFuture<ClusterStatus> shared;
  private long sharedNanos;
  private boolean large;

  public Inspections(Loop loop, Link link, long retryNanos) {
    this.loop = loop;
    this.link = link;
    this.retryNanos = retryNanos;
  }

  public void begin(
      LongFunction<Request> question, CompletableFuture<ClusterStatus> result, long timeoutNanos) {
    long number = link.nextNumber();
    pending.put(number, new Pending(new TreeMap<>(), result));
    link.expire(result, timeoutNanos, () -> pending.remove(number));
    askUntilAnswered(number, question.apply(number), retryNanos);
  }

  /** In a large cluster, this shares the answer to an inspection begun a moment ago. */
  public void beginOrShare(CompletableFuture<ClusterStatus> result, long timeoutNanos) {
    if (large && shared != null && loop.nanos() - sharedNanos < REUSE_NANOS) {
      loop.when(shared, result::complete, result::completeExceptionally);
    } else {
      shared = result;
      sharedNanos = loop.nanos();
      begin(number -> new Request.Inspect(number, /* mayReuse= */ true), result, timeoutNanos);
    }
  }

  public void answered(NodeId from, Reply.Inspection reply) {
    Pending inspection = pending.get(reply.number());
    if (inspection != null) {
      inspection.answers.put(from, reply.status());
      if (inspection.answers.size() == link.controllers().size()) {
        finish(reply.number(), inspection);
      }
    }
  }

  private void askUntilAnswered(long number, Request question, long waitNanos) {
    Pending inspection = pending.get(number);
    if (inspection == null) {
      return;
    }
    if (inspection.answers.isEmpty()) {
      link.toAll(question);
      loop.schedule(waitNanos, () -> askUntilAnswered(number, question, 2 * waitNanos));
    } else {
      finish(number, inspection);
    }
  }

  /** The leader's picture is the best. Failing that, a follower's, or the one with most nodes. */
  private void finish(long number, Pending inspection) {
    pending.remove(number);
    SortedMap<NodeId, PackedStatus> answers = inspection.answers;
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
    var waits =
        Stream.concat(ofUnsure.stream(), best.summary().waits().stream()).distinct().toList();
    // A controller that is up, yet follows no leader, is no more help than one that is away.
    var problems =
        Stream.concat(
                best.summary().problems().stream(), ofUnsure.stream().map(HealthProblem::yellow))
            .distinct()
            .toList();
    large = PackedStatus.isWorthReuse(best.nodeCount());
    inspection.result.complete(
        new ClusterStatus(best.summary().leader(), best.nodes(), waits, problems));
  }
}
