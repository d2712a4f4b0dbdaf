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
import quillstone.control.status.ClusterStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/** Asks every controller for its status, and joins what those that answer soon have said. */
public final class Inspections {
  private record Pending(
      SortedMap<NodeId, ClusterStatus> answers, CompletableFuture<ClusterStatus> result) {}

  private final Loop loop;
  private final Link link;
  private final long retryNanos;
  private final Map<Long, Pending> pending = new HashMap<>();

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
    askUntilAnswered(number, question.apply(number));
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

  private void askUntilAnswered(long number, Request question) {
    Pending inspection = pending.get(number);
    if (inspection == null) {
      return;
    }
    if (inspection.answers.isEmpty()) {
      link.toAll(question);
      loop.schedule(retryNanos, () -> askUntilAnswered(number, question));
    } else {
      finish(number, inspection);
    }
  }

  /** The leader's picture is the best. Failing that, a follower's, or the one with most nodes. */
  private void finish(long number, Pending inspection) {
    pending.remove(number);
    SortedMap<NodeId, ClusterStatus> answers = inspection.answers;
    ClusterStatus best =
        answers.entrySet().stream()
            .max(
                Comparator.<Map.Entry<NodeId, ClusterStatus>, Boolean>comparing(
                        answer -> answer.getKey().equals(answer.getValue().leader()))
                    .thenComparing(answer -> answer.getValue().leader() != null)
                    .thenComparingInt(answer -> answer.getValue().nodes().size()))
            .orElseThrow()
            .getValue();
    List<String> ofUnsure =
        answers.values().stream()
            .filter(status -> status.leader() == null)
            .flatMap(status -> status.waits().stream())
            .toList();
    var waits = Stream.concat(ofUnsure.stream(), best.waits().stream()).distinct().toList();
    // A controller that is up, yet follows no leader, is no more help than one that is away.
    var problems =
        Stream.concat(best.problems().stream(), ofUnsure.stream().map(HealthProblem::yellow))
            .distinct()
            .toList();
    inspection.result.complete(new ClusterStatus(best.leader(), best.nodes(), waits, problems));
  }
}
