package quillstone.control.client;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Prospect;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;

/**
 * One {@code override accept-loss}. It goes only to controllers that answer now, and is void if one
 * reads it much later. Owned by the node's control loop.
 *
 * <p>Invariant: two sets of controllers never both get it. It goes to the set that this node
 * believes in, and beyond that only to voters that all of those go by, which makes them one group.
 * A retired controller may be such a voter, and have the best log.
 */
final class LossOrder {
  /** Time for a controller to open its log again with other voters. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Loop loop;
  private final Link link;
  private final Inspections inspections;
  private final Requester requester;
  private final long clockMillis;
  private final List<NodeId> without;
  private final CompletableFuture<Boolean> result;
  private final long timeoutNanos;
  private final long beganNanos;
  private boolean accepted;

  LossOrder(
      Loop loop,
      Link link,
      Inspections inspections,
      Requester requester,
      long clockMillis,
      List<NodeId> without,
      CompletableFuture<Boolean> result,
      long timeoutNanos) {
    this.loop = loop;
    this.link = link;
    this.inspections = inspections;
    this.requester = requester;
    this.clockMillis = clockMillis;
    this.without = without;
    this.result = result;
    this.timeoutNanos = timeoutNanos;
    this.beganNanos = loop.nanos();
  }

  void attempt() {
    lookAt(
        link.candidates(),
        answers -> {
          if (link.controllers().stream().anyMatch(answers::containsKey)) {
            // An earlier set may be up as well.
            answers.keySet().retainAll(link.controllers());
          }
          List<NodeId> voters = votersOfAll(answers);
          if (voters.stream().allMatch(it -> answers.containsKey(it) || isBelievedIn(it))) {
            give(answers);
          } else {
            widen(List.copyOf(answers.keySet()), voters);
          }
        });
  }

  private boolean isBelievedIn(NodeId node) {
    return link.controllers().contains(node);
  }

  private void widen(List<NodeId> first, List<NodeId> voters) {
    lookAt(
        Stream.concat(first.stream(), voters.stream()).distinct().toList(),
        answers -> {
          var group = new TreeMap<>(answers);
          group.values().removeIf(answer -> !votersOf(answer).equals(voters));
          answers.keySet().retainAll(first);
          give(group.keySet().containsAll(first) ? group : answers);
        });
  }

  /** None unless they agree. */
  private static List<NodeId> votersOfAll(Map<NodeId, Reply.Inspection> answers) {
    List<List<NodeId>> named =
        answers.values().stream().map(LossOrder::votersOf).distinct().toList();
    return named.size() == 1 ? named.getFirst() : List.of();
  }

  private static List<NodeId> votersOf(Reply.Inspection answer) {
    return answer.prospect() == null ? List.of() : answer.prospect().voters();
  }

  /** Passes on the answers if the operator still waits. */
  private void lookAt(List<NodeId> controllers, Consumer<Map<NodeId, Reply.Inspection>> then) {
    long number = link.nextNumber();
    var questions = new LinkedHashMap<NodeId, Request>();
    controllers.forEach(
        node -> questions.put(node, new Request.Inspect(number, /* mayReuse= */ false)));
    loop.when(
        inspections
            .askAll(number, questions, timeoutNanos)
            .thenCompose(answers -> Presence.confirm(requester, answers)),
        then,
        result::completeExceptionally);
  }

  private void give(Map<NodeId, Reply.Inspection> looked) {
    long number = link.nextNumber();
    var orders = new LinkedHashMap<NodeId, Request>();
    looked.forEach(
        (node, answer) ->
            orders.put(
                node, new Request.AcceptLoss(number, answer.stampNanos(), clockMillis, without)));
    loop.when(
        inspections.askAll(number, orders, timeoutNanos),
        this::judge,
        result::completeExceptionally);
  }

  private void judge(Map<NodeId, Reply.Inspection> answers) {
    accepted |= answers.values().stream().anyMatch(Reply.Inspection::lossAccepted);
    String obstacle = accepted ? obstacleToALeader(answers) : null;
    if (obstacle == null) {
      result.complete(accepted);
    } else if (loop.nanos() - beganNanos + PAUSE_NANOS < timeoutNanos) {
      loop.schedule(PAUSE_NANOS, this::attempt);
    } else {
      result.completeExceptionally(new IllegalArgumentException(obstacle));
    }
  }

  /** Null if they can elect one, or if one of them has a leader or is too old to say. */
  private static @Nullable String obstacleToALeader(Map<NodeId, Reply.Inspection> answers) {
    var prospects = new TreeMap<NodeId, Prospect>();
    for (var answer : answers.entrySet()) {
      if (answer.getValue().prospect() == null) {
        return null;
      }
      prospects.put(answer.getKey(), answer.getValue().prospect());
    }
    if (prospects.keySet().stream().anyMatch(candidate -> wouldWin(candidate, prospects))) {
      return null;
    }
    Prospect best =
        prospects.values().stream().max(Comparator.comparing(Prospect::end)).orElseThrow();
    List<NodeId> voters = best.voters();
    List<NodeId> missing =
        voters.stream()
            .filter(node -> !answers.containsKey(node) || !answers.get(node).lossAccepted())
            .toList();
    return "the controllers %s cannot elect a leader yet%s. Start them, see the status, and run `override accept-loss` again. If this node cannot reach one of them, run it at that one"
        .formatted(
            voters, missing.isEmpty() ? "" : ", since " + missing + " did not take the order");
  }

  private static boolean wouldWin(NodeId node, Map<NodeId, Prospect> prospects) {
    Prospect candidate = Objects.requireNonNull(prospects.get(node));
    List<NodeId> votes =
        candidate.voters().stream()
            .filter(
                it -> {
                  Prospect own = prospects.get(it);
                  return own != null && own.wouldVoteFor(candidate);
                })
            .toList();
    return votes.contains(node) && votes.size() > candidate.voters().size() / 2;
  }
}
