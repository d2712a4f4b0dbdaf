package quillstone.api.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.model.search.HitOrder;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * A merge sort of hits without their text, in a heap that does not grow with their number.
 * Thread-safe, and its calls may block.
 */
final class SortedRuns implements AutoCloseable {
  /** Runs of 10,000 are merged once up to 2.5 million hits, and twice up to 650 million. */
  static final int FAN_IN = 256;

  /** A merge holds one block of each run: 4 MB for a full level. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final Codec<Value> VALUE = Codec.of(Value.class);

  private final int keys;
  private final HitOrder order;
  private final Supplier<Spool> spools;
  private final int fanIn;
  private final Runnable onProgress;

  /** A level that is full becomes one run of the next. */
  private final List<Level> levels = new ArrayList<>();

  private long size;

  /** The sort must end with the id. */
  SortedRuns(List<SortKey> sort, Supplier<Spool> spools, int fanIn, Runnable onProgress) {
    this.keys = sort.size();
    this.order = new HitOrder(sort);
    this.spools = spools;
    this.fanIn = fanIn;
    this.onProgress = onProgress;
  }

  /** Takes the sort values of some hits. */
  void add(List<List<Value>> hits) {
    List<List<Value>> sorted = hits.stream().sorted(order::compareValues).toList();
    synchronized (this) {
      size += sorted.size();
      addRun(0, sorted::forEach);
      onProgress.run();
    }
  }

  synchronized long size() {
    return size;
  }

  /** Adds a block for each {@link ScrollLists.Piece} of the list of ids. */
  synchronized void mergeInto(Spool pieces) {
    var ids = new ArrayList<String>();
    merge(
        levels,
        values -> {
          ids.add(((Value.Text) values.getLast()).value());
          if (ids.size() == ScrollLists.PIECE_IDS) {
            pieces.add(ScrollLists.Piece.of(ids).packed());
            ids.clear();
          }
        });
    if (!ids.isEmpty()) {
      pieces.add(ScrollLists.Piece.of(ids).packed());
    }
  }

  @Override
  public synchronized void close() {
    levels.forEach(level -> level.blocks.close());
    levels.clear();
  }

  private void addRun(int height, Consumer<Consumer<List<Value>>> source) {
    if (height == levels.size()) {
      levels.add(new Level());
    }
    Level level = levels.get(height);
    source.accept(level::append);
    level.endRun();
    if (level.runEnds.size() == fanIn) {
      addRun(height + 1, sink -> merge(List.of(level), sink));
      levels.set(height, new Level()).blocks.close();
    }
  }

  private void merge(List<Level> sources, Consumer<List<Value>> sink) {
    var heads = new PriorityQueue<Head>((a, b) -> order.compareValues(a.values, b.values));
    for (Level level : sources) {
      int start = 0;
      for (int end : level.runEnds) {
        var head = new Head(level.blocks, start, end);
        if (head.advance()) {
          heads.add(head);
        }
        start = end;
      }
    }
    while (!heads.isEmpty()) {
      Head first = heads.remove();
      sink.accept(first.values);
      if (first.advance()) {
        heads.add(first);
      }
    }
  }

  /** Runs, one after another, each of whole blocks. */
  private final class Level {
    final Spool blocks = spools.get();
    final List<Integer> runEnds = new ArrayList<>();
    private WireWriter open = new WireWriter();

    void append(List<Value> values) {
      values.forEach(value -> VALUE.write(open, value));
      if (open.size() >= BLOCK_BYTES) {
        endBlock();
      }
    }

    void endRun() {
      endBlock();
      runEnds.add(blocks.size());
    }

    private void endBlock() {
      if (open.size() > 0) {
        blocks.add(open.toByteArray());
        open = new WireWriter();
      }
    }
  }

  /** The least hit that is left of one run. */
  private final class Head {
    final List<Value> values = new ArrayList<>();
    private final Spool blocks;
    private final int end;
    private int next;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private WireReader in = new WireReader(block);

    Head(Spool blocks, int start, int end) {
      this.blocks = blocks;
      this.next = start;
      this.end = end;
    }

    boolean advance() {
      if (!block.hasRemaining() && next < end) {
        block = ByteBuffer.wrap(blocks.get(next++));
        in = new WireReader(block);
        onProgress.run();
      }
      values.clear();
      while (block.hasRemaining() && values.size() < keys) {
        values.add(VALUE.read(in));
      }
      return !values.isEmpty();
    }
  }
}
