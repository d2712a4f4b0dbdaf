package quillstone.search.table;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import quillstone.model.schema.Mapping;

/** The memory of one table, and what lies in it. It has a fixed capacity. */
public final class YoungTable implements AutoCloseable {
  private static final int BYTES_PER_WORD = 20;
  private static final int BYTES_PER_FIELD = 16;
  private static final long READERS_POLL_NANOS = 200_000;

  public final Mapping mapping;
  public final IntMemory memory;
  public final TextKeys texts;
  public final PairKeys pairs;
  public final KeyLists lists;

  /** The most documents that it can take. */
  public final int capacity;

  /** The handle of a key that every document has. */
  public final int every;

  private final TableField[] fields;
  private final int idStarts;
  private final int shards;

  /** Its readers, and one for its owner until it is closed. */
  private final AtomicInteger users = new AtomicInteger(1);

  private volatile int size;

  YoungTable(
      Mapping mapping,
      IntMemory memory,
      TextKeys texts,
      PairKeys pairs,
      KeyLists lists,
      TableField[] fields) {
    this.mapping = mapping;
    this.memory = memory;
    this.texts = texts;
    this.pairs = pairs;
    this.lists = lists;
    this.fields = fields;
    capacity = lists.capacity;
    every = memory.allocateLines(IntMemory.LINE_INTS);
    idStarts = memory.allocateLines(2L * capacity);
    shards = memory.allocate(capacity);
  }

  /** About what a table of so many words and documents takes, with its room to grow. */
  static long bytesFor(Mapping mapping, long words, int docs) {
    return BYTES_PER_WORD * words + (long) BYTES_PER_FIELD * (mapping.fields().size() + 1) * docs;
  }

  /** An id's first eight bytes, which compare as the ids do unless they are equal. */
  public static long startOf(byte[] id) {
    long start = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      start = (start << Byte.SIZE) | (i < id.length ? Byte.toUnsignedInt(id[i]) : 0);
    }
    return start ^ Long.MIN_VALUE;
  }

  /** It counts a document before any list has it, so it is above those of any head read earlier. */
  public int size() {
    return size;
  }

  public int fieldCount() {
    return fields.length;
  }

  public TableField field(int number) {
    return fields[number];
  }

  public long idStart(int doc) {
    return memory.getLong(idStarts + 2 * doc);
  }

  public int shard(int doc) {
    return memory.get(shards + doc);
  }

  int addDocument(int shard, byte[] id) {
    int doc = size;
    if (doc == capacity) {
      throw new TableFullException();
    }
    memory.setLong(idStarts + 2 * doc, startOf(id));
    memory.set(shards + doc, shard);
    size = doc + 1;
    return doc;
  }

  /** From 0 to 1, at which it takes no more. */
  double fill() {
    return Math.max((double) size / capacity, Math.max(pairs.fill(), texts.fill()));
  }

  /** False if it has been closed. */
  boolean tryEnter() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void leave() {
    users.decrementAndGet();
  }

  /** Waits for its readers, each of which stays for one step of a search. */
  @Override
  public void close() {
    leave();
    while (users.get() > 0) {
      LockSupport.parkNanos(READERS_POLL_NANOS);
    }
    memory.close();
  }
}
