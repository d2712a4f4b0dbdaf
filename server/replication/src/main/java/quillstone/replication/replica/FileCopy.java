package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardExport;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/**
 * Copies shards as files, from a pull's peer and from the other serving members at once. The files
 * replace what is here, so this is only for shards that are empty and take no writes: replacing
 * them is then the same as adding to them.
 *
 * <p>What comes from another member counts as a pull from that member would. It brings that one's
 * cursors, and so the pull goes on from there in its own peer's log.
 *
 * <p>One thread of a sender makes each stream. So a sender whose first stream takes only part of
 * its share is asked for a second at once.
 */
final class FileCopy {
  private final PullSteps talk;
  private final ReplicaContext local;
  private final PullRoom room;
  private final Consumer<Reply.@Nullable Exported> onEnd;
  private final List<OtherStream> others = new ArrayList<>();

  /** Set once the pull's own peer is done. */
  private @Nullable Runnable afterOthers;

  private FileCopy(PullSteps talk, PullRoom room, Consumer<Reply.@Nullable Exported> onEnd) {
    this.talk = talk;
    this.local = talk.local;
    this.room = room;
    this.onEnd = onEnd;
    talk.onClose(() -> others.forEach(OtherStream::stop));
    talk.onDeletion(() -> others.forEach(OtherStream::leaveIfDeleted));
  }

  /**
   * Copies the first of the shards and some more, if that is safe, and they fit and prove sound.
   *
   * @param onEnd takes what came from the pull's own peer, or null if the first shard did not
   */
  static void attempt(
      PullSteps talk, PullRoom room, ShardSet shards, Consumer<Reply.@Nullable Exported> onEnd) {
    if (!replaceable(talk, shards).contains(shards.next(0))) {
      onEnd.accept(null);
      return;
    }
    Consumer<Reply.@Nullable Exported> end =
        copied -> {
          talk.endTurn();
          onEnd.accept(copied);
        };
    talk.awaitTurn(TransferTurns.Cargo.FILES, () -> new FileCopy(talk, room, end).begin(shards));
  }

  private static ShardSet replaceable(PullSteps talk, ShardSet shards) {
    // A kept file of the log may give a shard changes at any time.
    if (!talk.local.keptLogs.gone().isDone()) {
      return ShardSet.EMPTY;
    }
    return talk.purpose() == PullSteps.Purpose.MOVE
        ? shards
        : shards.intersect(talk.local.seating().blank());
  }

  private void begin(ShardSet shards) {
    ShardSet unrelied = replaceable(talk, shards);
    if (unrelied.contains(shards.next(0))) {
      talk.awaitTicket(local.intake.ticketOfAllTaken(), () -> findEmpty(unrelied));
    } else {
      onEnd.accept(null);
    }
  }

  private void findEmpty(ShardSet shards) {
    var empty = new TreeMap<Integer, CompletableFuture<Boolean>>();
    for (int shard : shards) {
      empty.put(
          shard,
          local
              .store
              .scan(shard, "", 1)
              .handle((own, failure) -> failure == null && own.isEmpty()));
    }
    talk.await(
        CompletableFuture.allOf(empty.values().toArray(CompletableFuture<?>[]::new)),
        _ -> {
          if (empty.firstEntry().getValue().join()) {
            start(shards.filter(shard -> requireNonNull(empty.get(shard)).join()));
          } else {
            onEnd.accept(null);
          }
        });
  }

  private void start(ShardSet shards) {
    List<NodeId> serving = servingPeers(shards);
    List<NodeId> senders = serving.stream().filter(node -> !node.equals(talk.peer)).toList();
    List<ShardSet> shares = shards.cut(Math.min(shards.size(), 1 + senders.size()));
    for (int i = 1; i < shares.size(); i++) {
      others.add(new OtherStream(senders.get(i - 1), shares.get(i), /* isSecond= */ false));
    }
    talk.ask(
        shares.getFirst(),
        request(),
        reply -> {
          var export = (Reply.Exported) reply;
          if (serving.contains(talk.peer)) {
            askForSecond(talk.peer, shares.getFirst(), export);
          }
          ExportReader.read(talk, room, export, this::ownEnded);
        });
  }

  private void askForSecond(NodeId sender, ShardSet share, Reply.Exported first) {
    ShardSet rest = share.minus(first.contents().shards()).minus(talk.deleted());
    if (!rest.isEmpty()) {
      others.add(new OtherStream(sender, rest, /* isSecond= */ true));
    }
  }

  private List<NodeId> servingPeers(ShardSet shards) {
    return local.seating().groups().stream()
        .filter(group -> group.shards().containsAll(shards))
        .flatMap(group -> MovingIn.servingAndStaying(group).stream())
        .filter(node -> !node.equals(local.self))
        .toList();
  }

  private Request request() {
    return new Request.Export(
        new ShardExport.Limits(local.settings.batchBytes(), local.store.rewriteHeapBytes()));
  }

  private void ownEnded(Reply.@Nullable Exported copied) {
    afterOthers = () -> onEnd.accept(copied);
    if (others.isEmpty()) {
      afterOthers.run();
    }
    List.copyOf(others).forEach(OtherStream::hurry);
  }

  /** A stream beside the pull's own. The pull does not depend on it, so it is soon given up. */
  private final class OtherStream {
    /** It may take so many times as long as the pull's own peer took, and its patience. */
    private static final int SLOWEST = 3;

    /** Leaving it loses all that it has sent, so a long copy is worth a longer wait. */
    private static final int SPENT_PER_SILENCE = 8;

    private final PullSteps steps;
    private final long startNanos = local.loop.nanos();
    private long allowedNanos = Long.MAX_VALUE;
    private Loop.Timer timer;
    private boolean answered;

    OtherStream(NodeId node, ShardSet shards, boolean isSecond) {
      steps = new PullSteps(local, node, talk.scope(shards).view(), talk.purpose(), this::leave);
      timer = local.loop.schedule(SourcePatience.FIRST_NANOS, this::watch);
      steps.ask(
          shards,
          request(),
          reply -> {
            var export = (Reply.Exported) reply;
            if (!isSecond) {
              askForSecond(node, shards, export);
            }
            read(export);
          });
    }

    void hurry() {
      allowedNanos = SLOWEST * (local.loop.nanos() - startNanos) + SourcePatience.FIRST_NANOS;
      if (!answered) {
        leave();
      }
    }

    void stop() {
      timer.cancel();
      steps.close();
    }

    void leaveIfDeleted() {
      if (!steps.doWithout(talk.deleted())) {
        stop();
        timer = local.loop.schedule(0, this::leave);
      }
    }

    private void read(Reply.Exported export) {
      answered = true;
      steps.onClose(() -> room.forgetFiles(export.export()));
      ExportReader.read(steps, room, export, this::ended);
    }

    private void watch() {
      long spentNanos = local.loop.nanos() - startNanos;
      boolean late =
          steps.unansweredNanos()
                  >= Math.max(SourcePatience.FIRST_NANOS, spentNanos / SPENT_PER_SILENCE)
              || spentNanos > allowedNanos;
      // The pull must not go on while files are being put in place.
      if (late && local.imports.replacing().isEmpty()) {
        leave();
      } else {
        timer = local.loop.schedule(SourcePatience.FIRST_NANOS / 4, this::watch);
      }
    }

    private void ended(Reply.@Nullable Exported copied) {
      if (copied != null) {
        ShardSet shards = copied.contents().shards();
        local.holdings.advancePlace(steps.peer, shards, copied.moment().logEnd());
        local.holdings.learn(copied.moment().vouched().about(shards));
      }
      leave();
    }

    private void leave() {
      stop();
      if (others.remove(this) && others.isEmpty() && afterOthers != null) {
        afterOthers.run();
      }
    }
  }
}
