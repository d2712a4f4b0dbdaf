package quillstone.control.server;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.StoredFormat;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Order;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;

/** Applies the log's entries to the ledger. Owned by whichever thread the log applies on. */
public final class LedgerMachine implements Consensus.Machine {
  /**
   * The ledger after an entry or a snapshot.
   *
   * @param ledger null until the cluster is created
   * @param continuous whether it follows from the previous step by one entry
   */
  public record Step(
      Position position, @Nullable Ledger ledger, boolean continuous, List<Result> results) {}

  /** What became of one order. */
  public record Result(Order.Ticket ticket, ShardOutcome outcome) {}

  /** One entry. Its orders are encoded one by one, so that the leader can bound its size. */
  record Batch(List<byte[]> orders, @Added(1) @Nullable Piece piece) {}

  private record Snapshot(
      Position position,
      @Nullable Ledger ledger,
      @Added(1) @Nullable Decisions decisions,
      @Added(2) List<Piece> pieces) {}

  private static final Logger LOG = LoggerFactory.getLogger(LedgerMachine.class);
  static final Codec<Order> ORDER = Codec.of(Order.class);
  static final StoredFormat<Batch> ENTRY =
      new StoredFormat<>("an entry of the controllers' log", 2, Codec.of(Batch.class));
  private static final StoredFormat<Snapshot> SNAPSHOT =
      new StoredFormat<>("the controllers' snapshot", 2, Codec.of(Snapshot.class));

  private final Consumer<Step> onStep;
  private Position position = Position.START;
  private @Nullable Ledger ledger;
  private Decisions decisions = Decisions.NONE;
  private final List<Piece> pieces = new ArrayList<>();

  public LedgerMachine(Consumer<Step> onStep) {
    this.onStep = onStep;
  }

  @Override
  public void apply(Position next, byte[] entry) {
    if (ledger != null && next.era() != position.era()) {
      ledger = ledger.inEra(next.era(), position);
    }
    position = next;
    var results = new ArrayList<Result>();
    Batch batch = batchIn(entry);
    batch.orders.forEach(order -> results.add(resultOf(order)));
    assemble(batch.piece, results);
    onStep.accept(new Step(position, ledger, true, results));
  }

  @Override
  public void seat(List<NodeId> voters) {
    ledger = ledger == null ? null : ledger.withVoters(voters);
  }

  @Override
  public @Nullable List<NodeId> voters() {
    return ledger == null || ledger.controllers() == null ? null : ledger.controllers().voters();
  }

  @Override
  public byte[] snapshot() {
    return SNAPSHOT.encode(
        new Snapshot(
            position, ledger, decisions.equals(Decisions.NONE) ? null : decisions, pieces));
  }

  @Override
  public void restore(byte[] bytes) {
    Snapshot snapshot = SNAPSHOT.decode(bytes);
    position = snapshot.position();
    ledger = snapshot.ledger();
    decisions = requireNonNullElse(snapshot.decisions(), Decisions.NONE);
    pieces.clear();
    pieces.addAll(snapshot.pieces());
    onStep.accept(new Step(position, ledger, false, List.of()));
  }

  /** Null if it ends an order that began in earlier entries. */
  static @Nullable List<Order> ordersIn(byte[] entry) {
    Batch batch = batchIn(entry);
    return batch.piece != null && batch.piece.isLast()
        ? null
        : batch.orders.stream().map(ORDER::decode).toList();
  }

  private static Batch batchIn(byte[] entry) {
    return entry.length == 0 ? new Batch(List.of(), null) : ENTRY.decode(entry);
  }

  private void assemble(@Nullable Piece piece, List<Result> results) {
    if (piece == null || !piece.follows(pieces)) {
      pieces.clear();
    }
    if (piece == null) {
      return;
    }
    results.add(new Result(piece.ticket(), Ledger.DONE));
    if (piece.follows(pieces)) {
      pieces.add(piece);
      if (piece.isLast()) {
        results.add(resultOf(Piece.join(pieces)));
        pieces.clear();
      }
    }
  }

  private Result resultOf(byte[] encoded) {
    Order order = ORDER.decode(encoded);
    return new Result(order.ticket(), decide(order));
  }

  private ShardOutcome decide(Order order) {
    if (order.basis() == null) {
      return apply(order.command());
    }
    ShardOutcome outcome = decisions.answerTo(order.ticket(), order.basis());
    if (outcome == null) {
      outcome = apply(order.command());
      decisions = decisions.after(position, new Result(order.ticket(), outcome));
    }
    return outcome;
  }

  private ShardOutcome apply(Command command) {
    if (ledger != null) {
      try {
        Ledger.Applied applied = ledger.apply(command, position.era());
        ledger = applied.ledger();
        return applied.outcome();
      } catch (RuntimeException e) {
        // The ledger is untouched. To stop here would stop every controller, at every start.
        LOG.error("Refused a command that breaks the ledger's rules: {}", command, e);
        return new ShardOutcome.Rejected(e.toString());
      }
    }
    if (command instanceof Command.Found found) {
      ledger = Ledger.of(found);
      return Ledger.DONE;
    }
    return new ShardOutcome.Rejected("the cluster does not exist yet");
  }
}
