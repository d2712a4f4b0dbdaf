package quillstone.control.server;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.log.Consensus;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Order;
import quillstone.control.wire.Order.Ticket;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/**
 * Gathers orders into entries, with one entry in flight: none waits on an idle log, and on a busy
 * one all that came during an fsync share the next. An order may be dropped, since its sender
 * repeats it. One that no entry holds goes in {@link Piece}s, beside the others.
 */
public final class Proposals {
  /** Ten unanswered commands from each of 1,000 nodes. Past this, orders are dropped. */
  private static final int MAX_QUEUED = 10_000;

  private static final int ENTRY_BYTES = 256 << 10;

  private final Loop loop;
  private final NodeId self;
  private final Consensus consensus;
  private final long lostAfterNanos;
  private final DistributionSummary entrySizes;
  private final Counter dropped;
  private final Map<Ticket, Order> queued = new LinkedHashMap<>();
  private final Set<Ticket> inFlight = new HashSet<>();
  private final Queue<Piece> pieces = new ArrayDeque<>();
  private @Nullable Ticket inPieces;
  private @Nullable Ledger ledger;
  private long proposedNanos;
  private boolean flushQueued;

  public Proposals(
      Loop loop, NodeId self, Consensus consensus, ControlSettings settings, MeterRegistry meters) {
    this.loop = loop;
    this.self = self;
    this.consensus = consensus;
    this.lostAfterNanos = settings.silenceNanos() / 2;
    this.entrySizes = meters.summary("quillstone.control.entry.commands");
    this.dropped = meters.counter("quillstone.control.commands.dropped");
  }

  /** Adds a command of the controller's own, which awaits no answer. */
  public void add(Command command) {
    add(new Order(new Ticket(self, loop.random().nextLong()), command));
  }

  public void add(Order order) {
    if (queued.size() >= MAX_QUEUED) {
      dropped.increment();
    } else if (!inFlight.contains(order.ticket()) && !order.ticket().equals(inPieces)) {
      queued.put(order.ticket(), order);
      flushSoon();
    }
  }

  public void applied(LedgerMachine.Step step) {
    ledger = step.ledger();
    for (LedgerMachine.Result result : step.results()) {
      inFlight.remove(result.ticket());
      queued.remove(result.ticket());
    }
    flushSoon();
  }

  /** Drops what is left from an earlier time as leader. */
  public void startTerm() {
    inFlight.clear();
    queued.clear();
    pieces.clear();
    inPieces = null;
  }

  public void tick() {
    if (loop.nanos() - proposedNanos > lostAfterNanos) {
      inFlight.clear();
      flushSoon();
    }
  }

  private void flushSoon() {
    if (!flushQueued && inFlight.isEmpty() && !(queued.isEmpty() && pieces.isEmpty())) {
      flushQueued = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    var orders = new ArrayList<byte[]>();
    for (int bytes = 0; bytes < ENTRY_BYTES && !queued.isEmpty(); ) {
      var first = queued.values().iterator();
      Order order = first.next();
      byte[] encoded = LedgerMachine.ORDER.encode(order);
      if (bytes > 0 && bytes + encoded.length > ENTRY_BYTES) {
        break;
      }
      first.remove();
      if (encoded.length > Order.MAX_BYTES) {
        split(order.ticket(), encoded);
      } else {
        inFlight.add(order.ticket());
        orders.add(encoded);
        bytes += encoded.length;
      }
    }
    Piece piece = nextPiece();
    if (!orders.isEmpty() || piece != null) {
      proposedNanos = loop.nanos();
      entrySizes.record(orders.size());
      consensus.propose(LedgerMachine.ENTRY.encode(new LedgerMachine.Batch(orders, piece)));
    }
  }

  private void split(Ticket ticket, byte[] order) {
    boolean understood = ledger != null && ledger.featureVersion() >= FeatureVersion.PROVENANCE;
    if (!understood || inPieces != null) {
      dropped.increment();
      return;
    }
    inPieces = ticket;
    pieces.addAll(Piece.split(new Ticket(self, loop.random().nextLong()), order, ENTRY_BYTES));
  }

  private @Nullable Piece nextPiece() {
    Piece piece = pieces.poll();
    if (piece != null) {
      inFlight.add(piece.ticket());
      if (piece.isLast()) {
        inFlight.add(Objects.requireNonNull(inPieces));
        inPieces = null;
      }
    }
    return piece;
  }
}
