package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.records.erasure.Messages.Ask;
import quillstone.records.erasure.Messages.Report;

/**
 * Asks a group's replicas which takedowns they have erased, one group at a time. Owned by the loop,
 * on which its futures complete.
 */
final class ReplicaPoll {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final int TRIES = 6;

  /**
   * What the replicas said about the first of the shards.
   *
   * @param erased by all three
   * @param open the most open takedowns that any of them counted
   * @param silent those that were asked in vain
   */
  record Result(ShardSet shards, List<Key> erased, long open, List<NodeId> silent) {}

  private final Loop loop;
  private final Network.Port<Ask> port;
  private final Set<NodeId> awaited = new TreeSet<>();
  private final List<Report> reports = new ArrayList<>();
  private Ask ask = new Ask(0, 0, ShardSet.EMPTY);
  private CompletableFuture<Result> result = new CompletableFuture<>();
  private Loop.Timer timer = () -> {};

  ReplicaPoll(Loop loop, Network network) {
    this.loop = loop;
    this.port = network.port(Messages.ASK);
    network.listen(Messages.REPORT, loop, this::receive);
  }

  /** Asks those of the replicas that are up, and gives up on any that stays silent. */
  CompletableFuture<Result> ask(List<NodeId> up, long view, ShardSet shards) {
    var asked = new CompletableFuture<Result>();
    result = asked;
    ask = new Ask(loop.random().nextLong(), view, shards);
    reports.clear();
    awaited.addAll(up);
    send(TRIES);
    return asked;
  }

  private void send(int triesLeft) {
    if (triesLeft == 0 || awaited.isEmpty()) {
      finish();
      return;
    }
    awaited.forEach(node -> port.send(node, ask));
    timer = loop.schedule(PAUSE_NANOS, () -> send(triesLeft - 1));
  }

  private void receive(NodeId from, Report report) {
    if (report.id() == ask.id() && awaited.remove(from)) {
      reports.add(report);
      if (awaited.isEmpty()) {
        timer.cancel();
        finish();
      }
    }
  }

  private void finish() {
    List<NodeId> silent = List.copyOf(awaited);
    awaited.clear();
    ShardSet shards =
        reports.stream().map(Report::shards).reduce(ask.shards(), ShardSet::intersect);
    var erased = new LinkedHashSet<Key>();
    if (reports.size() == Group.REPLICAS) {
      erased.addAll(reports.getFirst().erased());
      reports.forEach(report -> erased.retainAll(Set.copyOf(report.erased())));
    }
    long open = reports.stream().mapToLong(Report::open).max().orElse(0);
    result.complete(new Result(shards, List.copyOf(erased), open, silent));
  }
}
