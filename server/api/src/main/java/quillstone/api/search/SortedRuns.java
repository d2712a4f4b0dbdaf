package quillstone.api.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import quillstone.model.search.HitOrder;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * Hits that come in any order, packed without their text until they are merged into a list of ids.
 * Their sort values never leave the heap. Thread-safe.
 */
final class SortedRuns {
  private static final Codec<Value> VALUE = Codec.of(Value.class);

  private final List<SortKey> sort;
  private final HitOrder order;
  private final List<byte[]> runs = new ArrayList<>();
  private int size;

  /** The sort must end with the id. */
  SortedRuns(List<SortKey> sort) {
    this.sort = sort;
    order = new HitOrder(sort);
  }

  /** Takes the sort values of some hits, and returns the bytes that it holds for them. */
  int add(List<List<Value>> hits) {
    var out = new WireWriter();
    hits.stream()
        .sorted(order::compareValues)
        .forEach(values -> values.forEach(value -> VALUE.write(out, value)));
    byte[] run = out.toByteArray();
    synchronized (this) {
      runs.add(run);
      size += hits.size();
    }
    return run.length;
  }

  synchronized int size() {
    return size;
  }

  /** It holds nothing afterwards. */
  synchronized List<ScrollLists.Piece> merge(Runnable onPiece) {
    var heads = new PriorityQueue<Head>((a, b) -> order.compareValues(a.values, b.values));
    runs.stream().map(Head::new).filter(Head::advance).forEach(heads::add);
    runs.clear();
    var pieces = new ArrayList<ScrollLists.Piece>();
    var ids = new ArrayList<String>();
    while (!heads.isEmpty()) {
      Head first = heads.remove();
      ids.add(((Value.Text) first.values.getLast()).value());
      if (first.advance()) {
        heads.add(first);
      }
      if (ids.size() == ScrollLists.PIECE_IDS || heads.isEmpty()) {
        pieces.add(ScrollLists.Piece.of(ids));
        ids.clear();
        onPiece.run();
      }
    }
    return pieces;
  }

  private final class Head {
    private final ByteBuffer run;
    private final WireReader in;
    private final List<Value> values = new ArrayList<>();

    Head(byte[] bytes) {
      run = ByteBuffer.wrap(bytes);
      in = new WireReader(run);
    }

    boolean advance() {
      values.clear();
      while (run.hasRemaining() && values.size() < sort.size()) {
        values.add(VALUE.read(in));
      }
      return !values.isEmpty();
    }
  }
}
