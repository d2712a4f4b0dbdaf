package quillstone.control.server;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quillstone.control.wire.Order;

/**
 * A stretch of an encoded order that no entry holds. The order takes effect with its last piece, if
 * the entries just before have had all the others. So one that is cut short does nothing.
 *
 * @param ticket the leader's own, for all the pieces of one attempt
 */
record Piece(Order.Ticket ticket, int offset, int total, byte[] bytes) {
  static List<Piece> split(Order.Ticket ticket, byte[] order, int pieceBytes) {
    var pieces = new ArrayList<Piece>();
    for (int at = 0; at < order.length; at += pieceBytes) {
      byte[] bytes = Arrays.copyOfRange(order, at, Math.min(order.length, at + pieceBytes));
      pieces.add(new Piece(ticket, at, order.length, bytes));
    }
    return pieces;
  }

  static byte[] join(List<Piece> all) {
    ByteBuffer order = ByteBuffer.allocate(all.getFirst().total);
    all.forEach(piece -> order.put(piece.bytes));
    return order.array();
  }

  boolean follows(List<Piece> earlier) {
    return earlier.isEmpty()
        ? offset == 0
        : ticket.equals(earlier.getLast().ticket) && offset == earlier.getLast().end();
  }

  boolean isLast() {
    return end() == total;
  }

  private int end() {
    return offset + bytes.length;
  }
}
