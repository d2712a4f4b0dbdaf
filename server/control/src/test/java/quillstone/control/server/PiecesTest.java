package quillstone.control.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.control.state.Command;
import quillstone.control.wire.Order;
import quillstone.control.wire.Order.Ticket;
import quillstone.model.cluster.NodeId;

/** An order in pieces is carried out whole or not at all. */
class PiecesTest {
  private static final NodeId NODE = new NodeId("n1");
  private static final Ticket WHOLE = new Ticket(NODE, 0);
  private static final byte[] ORDER =
      LedgerMachine.ORDER.encode(
          new Order(WHOLE, new Command.Configure(Map.of("a", "x".repeat(250)), List.of())));

  private final List<Piece> pieces = Piece.split(new Ticket(NODE, 1), ORDER, 100);
  private final List<Ticket> answered = new ArrayList<>();
  private LedgerMachine machine = newMachine();

  @Test
  void aSnapshotMayComeBetweenThem() {
    for (Piece piece : pieces) {
      assertThat(answered).doesNotContain(WHOLE);
      apply(piece);
      byte[] snapshot = machine.snapshot();
      machine = newMachine();
      machine.restore(snapshot);
    }
    assertThat(answered).containsOnlyOnce(WHOLE);
  }

  @Test
  void oneThatIsCutShortDoesNothingAndMayBeSentAgain() {
    List<Piece> again = Piece.split(new Ticket(NODE, 2), ORDER, 100);
    List.of(pieces.get(0), pieces.get(2), pieces.get(0), again.get(1), pieces.get(2), pieces.get(0))
        .forEach(this::apply);
    assertThat(answered).doesNotContain(WHOLE);

    again.forEach(this::apply);
    assertThat(answered).containsOnlyOnce(WHOLE);
  }

  @Test
  void aReadCannotPassOverTheLast() {
    assertThat(LedgerMachine.ordersIn(entryOf(pieces.getFirst()))).isEmpty();
    assertThat(LedgerMachine.ordersIn(entryOf(pieces.getLast()))).isNull();
  }

  private LedgerMachine newMachine() {
    return new LedgerMachine(step -> step.results().forEach(each -> answered.add(each.ticket())));
  }

  private void apply(Piece piece) {
    machine.apply(Position.START, entryOf(piece));
  }

  private static byte[] entryOf(Piece piece) {
    return LedgerMachine.ENTRY.encode(new LedgerMachine.Batch(List.of(), piece));
  }
}
