package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static quillstone.control.shards.Group.MAJORITY;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Levelling;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;
import quillstone.replication.log.Cursors;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;

/**
 * Settles whatever the replicas of some shards hold, by having each take the others' logs up to
 * their present ends. As for a write, two of them must confirm that in one view, and a third that
 * does not is marked. Owned by the loop.
 */
final class LevelRound {
  /** How long the third replica is waited for, first to answer and then to catch up. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(250);

  private static final long FIRST_POLL_NANOS = MILLISECONDS.toNanos(2);
  private static final long LONGEST_POLL_NANOS = MILLISECONDS.toNanos(100);

  private final Quorums quorums;
  private final CompletableFuture<Levelling> result = new CompletableFuture<>();
  private final Set<Levelling.Source> sources = new LinkedHashSet<>();
  private final Loop.Timer timer;
  private final int toHear;

  /** If all are to be heard, the nodes whose writes an override has left out, and may take in. */
  private final Set<NodeId> leftOut = new TreeSet<>();

  private final List<Part> parts = new ArrayList<>();
  private final Set<NodeId> everAnswered = new HashSet<>();
  private ShardSet left;

  /** It takes the logs of at least so many replicas of each shard: a majority, or all. */
  LevelRound(Quorums quorums, ShardSet shards, int toHear, long timeoutNanos) {
    this.toHear = toHear;
    this.quorums = quorums;
    this.left = shards;
    this.timer = quorums.loop.schedule(timeoutNanos, this::end);
  }

  CompletableFuture<Levelling> start() {
    begin(left, Cursors.NONE);
    return result;
  }

  private void begin(ShardSet shards, Cursors goal) {
    for (Group group : quorums.placement.groups().list()) {
      if (group.shards().intersects(shards)) {
        var part = new Part(group, new Scope(group.view(), group.shards().intersect(shards)), goal);
        parts.add(part);
        if (toHear > MAJORITY) {
          leftOut.addAll(group.leftOut());
        }
        group.members().forEach(part::survey);
      }
    }
  }

  private void end() {
    timer.cancel();
    var absent = new TreeSet<>(leftOut);
    parts.stream().filter(Part::isOpen).forEach(part -> absent.addAll(part.awaited()));
    result.complete(
        new Levelling(
            List.copyOf(sources), left.isEmpty() && leftOut.isEmpty(), List.copyOf(absent)));
  }

  /** The work on one group. */
  private final class Part {
    private final List<NodeId> members;
    private final Scope scope;
    private final SequencedMap<NodeId, Reply.Moment> answered = new LinkedHashMap<>();

    /** Those that have reached the goal, each with a position by which its log has it all. */
    private final SequencedMap<NodeId, LogPosition> level = new LinkedHashMap<>();

    private Cursors goal;
    private boolean replaced;

    Part(Group group, Scope scope, Cursors goal) {
      this.goal = goal.about(scope.shards());
      this.members = group.members();
      this.scope = scope;
    }

    void survey(NodeId node) {
      ask(
          node,
          moment -> {
            answered.put(node, moment);
            everAnswered.add(node);
            if (!goal.equals(Cursors.NONE)) {
              judge(node, moment, FIRST_POLL_NANOS);
            } else if (answered.size() == members.size()) {
              setGoal();
            } else if (answered.size() == toHear) {
              quorums.loop.schedule(GRACE_NANOS, this::setGoal);
            }
          });
    }

    List<NodeId> awaited() {
      var done = everAnswered.containsAll(members) ? level.keySet() : everAnswered;
      return members.stream().filter(node -> !done.contains(node)).toList();
    }

    private void setGoal() {
      if (goal.equals(Cursors.NONE)) {
        answered.forEach(
            (node, moment) -> {
              goal = goal.raised(node, scope.shards(), moment.logEnd());
              sources.add(new Levelling.Source(node, moment.logEnd().boot()));
            });
        answered.forEach((node, moment) -> judge(node, moment, FIRST_POLL_NANOS));
      }
    }

    private void judge(NodeId node, Reply.Moment moment, long pauseNanos) {
      if (!moment.vouched().covers(goal)) {
        long nextNanos = Math.min(2 * pauseNanos, LONGEST_POLL_NANOS);
        quorums.loop.schedule(pauseNanos, () -> ask(node, next -> judge(node, next, nextNanos)));
        return;
      }
      level.put(node, moment.logEnd());
      if (level.size() == members.size()) {
        settled();
      } else if (level.size() == MAJORITY) {
        quorums.loop.schedule(goal.entries().size() == MAJORITY ? 0 : GRACE_NANOS, this::mark);
      }
    }

    private void mark() {
      if (isOpen()) {
        NodeId third =
            members.stream().filter(node -> !level.containsKey(node)).findFirst().orElseThrow();
        var first = level.firstEntry();
        var second = level.lastEntry();
        var mark =
            new Mark(
                scope.shards(),
                third,
                first.getKey(),
                first.getValue(),
                second.getKey(),
                second.getValue());
        quorums.marker.commit(new MarkInView(scope.view(), mark), this::isOpen, this::settled);
      }
    }

    private void settled() {
      left = left.minus(scope.shards());
      if (left.isEmpty()) {
        end();
      }
    }

    private boolean isOpen() {
      return !replaced && !result.isDone() && left.intersects(scope.shards());
    }

    private void ask(NodeId node, Consumer<Reply.Moment> then) {
      var listener =
          new Exchanges.Listener() {
            @Override
            public void onReply(NodeId from, Reply reply) {
              then.accept(((Reply.Levelled) reply).moment());
            }

            @Override
            public void onViewEnded() {
              startAgain();
            }
          };
      if (!quorums.placement.isCurrent(scope.view(), scope.shards())) {
        startAgain();
      }
      var _ =
          quorums.exchanges.open(
              List.of(node), scope, () -> isOpen() ? new Request.Level(goal) : null, listener);
    }

    /** It keeps its goal, or a load that adds field after field would keep it from ending. */
    private void startAgain() {
      if (isOpen()) {
        replaced = true;
        parts.remove(this);
        begin(scope.shards(), goal);
      }
    }
  }
}
