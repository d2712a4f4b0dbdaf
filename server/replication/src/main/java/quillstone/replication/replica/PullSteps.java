package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;

/** The steps of one {@link Pull}, one at a time. Once it is closed, no further step runs. */
final class PullSteps {
  /** Why a node is copying from a peer, which decides how it goes about it. */
  enum Purpose {
    /** Nobody is waiting, and what is missing is most likely on its way. */
    BACKGROUND,
    /** A mark or a query is waiting. */
    CATCH_UP,
    RECOVER,
    /** Limited in rate. */
    MOVE
  }

  final ReplicaContext local;
  final NodeId peer;

  private final long view;
  private final Runnable onFailure;
  private Purpose purpose;
  private @Nullable Exchange exchange;
  private Consumer<Reply> onReply = _ -> {};
  private long askedNanos;
  private Loop.@Nullable Timer timer;
  private @Nullable Runnable afterPause;
  private final List<Runnable> onClose = new ArrayList<>();
  private TransferTurns.@Nullable Lane lane;
  private boolean closed;

  /** The shards of the latest question. The steps until the next work on no others. */
  private ShardSet subject = ShardSet.EMPTY;

  private ShardSet deleted = ShardSet.EMPTY;
  private Runnable onDeletion = () -> {};

  PullSteps(ReplicaContext local, NodeId peer, long view, Purpose purpose, Runnable onFailure) {
    this.local = local;
    this.peer = peer;
    this.view = view;
    this.purpose = purpose;
    this.onFailure = onFailure;
  }

  Purpose purpose() {
    return purpose;
  }

  Scope scope(ShardSet shards) {
    return new Scope(view, shards);
  }

  void ask(ShardSet shards, Request request, Consumer<Reply> then) {
    if (shards.intersects(deleted)) {
      fail();
      return;
    }
    subject = shards;
    askedNanos = local.loop.nanos();
    onReply = then;
    send(shards, request);
  }

  private void send(ShardSet shards, Request request) {
    Scope asked = local.carried.present(scope(shards));
    var listener =
        new Exchanges.Listener() {
          @Override
          public void onReply(NodeId from, Reply reply) {
            onReply.accept(reply);
          }

          @Override
          public void onDeclined(NodeId from, Reply.Obstacle obstacle) {
            // A Follow reads no shard, so no one shard can be the cause.
            if (obstacle == Reply.Obstacle.NOT_READY && !(request instanceof Request.Follow)) {
              ifOpen(PullSteps.this::withdrawAndFail);
            }
          }

          @Override
          public void onViewEnded() {
            if (local.carried.present(scope(shards)).view() > asked.view()) {
              ifOpen(() -> send(shards, request));
            }
          }
        };
    exchange = local.exchanges.open(List.of(peer), asked, () -> request, listener);
  }

  /**
   * Notes shards whose collections are gone, about which any further question fails. Says false if
   * the present step works on one. It must then be closed at once, so that none of their text comes
   * to the disk after they have been purged.
   */
  boolean doWithout(ShardSet gone) {
    if (!deleted.containsAll(gone)) {
      deleted = deleted.union(gone);
      onDeletion.run();
    }
    return !subject.intersects(deleted);
  }

  ShardSet deleted() {
    return deleted;
  }

  /** Names the one listener, which runs when more shards are {@link #deleted}. */
  void onDeletion(Runnable listener) {
    onDeletion = listener;
  }

  /** Ends any turn that it has, and goes on in its next. */
  void awaitTurn(TransferTurns.Cargo cargo, Runnable then) {
    endTurn();
    if (closed) {
      return;
    }
    // Background work may be hurried at any time.
    lane =
        new TransferTurns.Lane(
            peer, purpose == Purpose.BACKGROUND ? Purpose.CATCH_UP : purpose, cargo);
    local.turns.join(lane, this, then);
  }

  void endTurn() {
    if (lane != null) {
      local.turns.leave(lane, this);
      lane = null;
    }
  }

  private void withdrawAndFail() {
    requireNonNull(exchange).close();
    fail();
  }

  /** How long the peer has left the present question unanswered. */
  long unansweredNanos() {
    return exchange != null && exchange.isOpen() ? local.loop.nanos() - askedNanos : 0;
  }

  <T> void await(CompletableFuture<T> work, Consumer<T> then) {
    local.loop.when(work, value -> ifOpen(() -> then.accept(value)), _ -> fail());
  }

  void awaitTicket(long ticket, Runnable then) {
    local.intake.after(ticket, () -> ifOpen(then));
  }

  void pause(long nanos, Runnable then) {
    afterPause = then;
    timer = local.loop.schedule(nanos, this::resume);
  }

  /** Goes on after receiving so many bytes, at once unless the rate is limited. */
  void pace(long bytes, Runnable then) {
    if (purpose == Purpose.MOVE) {
      pause(local.moves.charge(bytes), then);
    } else {
      then.run();
    }
  }

  /** Turns background work into catching up. */
  void hurry() {
    purpose = Purpose.CATCH_UP;
    if (timer != null && afterPause != null) {
      timer.cancel();
      timer = local.loop.schedule(0, this::resume);
    }
  }

  /** Gives up, after a pause that keeps a lasting failure from spinning. */
  void fail() {
    endTurn();
    ifOpen(() -> pause(local.settings.followNanos(), onFailure));
  }

  /** Adds to what must be undone when the conversation ends. */
  void onClose(Runnable cleanUp) {
    onClose.add(cleanUp);
  }

  void close() {
    closed = true;
    endTurn();
    onClose.forEach(Runnable::run);
    onClose.clear();
    if (exchange != null) {
      exchange.close();
    }
    if (timer != null) {
      timer.cancel();
    }
  }

  /**
   * Closes it while a question is open, and listens on for the answer.
   *
   * @param onLateAnswer takes the time that the answer took
   * @return what to close once that is of no more interest
   */
  Exchange abandon(LongConsumer onLateAnswer) {
    Exchange question = requireNonNull(exchange);
    exchange = null;
    if (lane != null) {
      local.turns.failWaiting(lane);
    }
    close();
    question.mute();
    onReply = _ -> onLateAnswer.accept(local.loop.nanos() - askedNanos);
    return question;
  }

  private void resume() {
    Runnable then = afterPause;
    afterPause = null;
    if (then != null) {
      then.run();
    }
  }

  void ifOpen(Runnable step) {
    if (!closed) {
      step.run();
    }
  }
}
