package quillstone.search.table;

import java.lang.invoke.VarHandle;
import java.util.SplittableRandom;
import org.apache.lucene.util.BitUtil;

/**
 * Finds the handles of words, prefixes and pairs, mostly with one cache miss. A slot spells out its
 * key. One of text has up to 11 bytes, and a <em>context</em>: the field, or else the handle of the
 * 11 bytes before. A pair's has its words' handles.
 *
 * <p>A slot's first long is stored last, and never changes, so readers need no lock.
 */
public final class KeyTable {
  /** The handle of any key that no document has. Its list is empty. */
  public static final int ABSENT = 0;

  // The kinds of text.
  public static final int WORD = 0x10;
  public static final int PREFIX = 0x20;
  private static final int PIECE = 0x30;

  // The prefixes of a text field's words that are keys, in bytes.
  public static final int MIN_PREFIX = 4;
  public static final int MAX_PREFIX = 16;

  static final int PIECE_BYTES = 11;
  static final int TEXT_SLOT_INTS = 8;
  static final int PAIR_SLOT_INTS = 4;

  // After its first long and its list's head, a slot of text has its first eight bytes and a link.
  private static final int START = 4;
  private static final int LINK = 6;

  private static final double MAX_LOAD = 0.85;

  /** They differ in each process, so that no client can prepare keys that collide. */
  private static final long FIRST_SEED = new SplittableRandom().nextLong();

  private static final long SECOND_SEED = new SplittableRandom().nextLong();

  private final IntMemory memory;
  private final int texts;
  private final int textSlots;
  private final int pairs;
  private final int pairSlots;
  private int textCount;
  private int pairCount;

  /** It must be the first to allocate, so that no slot lies across two cache lines. */
  KeyTable(IntMemory memory, int textSlots, int pairSlots) {
    this.memory = memory;
    this.textSlots = textSlots;
    this.pairSlots = pairSlots;
    texts = memory.allocate((long) TEXT_SLOT_INTS * textSlots);
    pairs = memory.allocate((long) PAIR_SLOT_INTS * pairSlots);
  }

  static long hash(long first, long second) {
    long a = first ^ FIRST_SEED;
    long b = second ^ SECOND_SEED;
    return (Math.unsignedMultiplyHigh(a, b) ^ (a * b)) * 0x9E3779B97F4A7C15L;
  }

  /** The array must have 16 bytes of room after the text. */
  public int find(int field, int kind, byte[] text, int from, int to) {
    return walk(field, kind, text, from, to, false);
  }

  /** Loads the slot at which {@link #find} will start. A loop of these overlaps their misses. */
  public int touch(int field, int kind, byte[] text, int from, int to) {
    int length = Math.min(PIECE_BYTES, to - from);
    long rest = restOf(~field, length < to - from ? PIECE : kind, text, from, length);
    return memory.get(textHome(load(text, from, length), rest));
  }

  public int findPair(int first, int second) {
    return first == ABSENT || second == ABSENT ? ABSENT : probePair(first, second, false);
  }

  public int touchPair(int first, int second) {
    return memory.get(pairHome(first, second));
  }

  /** Finds or adds a word, and with it its prefixes if they are wanted. */
  int addWord(int field, byte[] text, int length, boolean withPrefixes) {
    int before = textCount;
    int word = walk(field, WORD, text, 0, length, true);
    int longer = word;
    int end = withPrefixes ? Math.min(length, MAX_PREFIX) : 0;
    for (; end >= MIN_PREFIX && textCount > before; end--) {
      before = textCount;
      int prefix = walk(field, PREFIX, text, 0, end, true);
      memory.set(longer + LINK, prefix);
      longer = prefix;
    }
    return word;
  }

  int addPair(int first, int second) {
    return probePair(first, second, true);
  }

  /** A word's longest prefix, or a prefix's next shorter one, or {@link #ABSENT}. */
  int prefixOf(int handle) {
    return memory.get(handle + LINK);
  }

  /** From 0 to 1, at which it takes no more keys. */
  double fill() {
    return Math.max((double) textCount / textSlots, (double) pairCount / pairSlots) / MAX_LOAD;
  }

  private int walk(int field, int kind, byte[] text, int from, int to, boolean adding) {
    int handle = ~field;
    int at = from;
    do {
      int length = Math.min(PIECE_BYTES, to - at);
      long rest = restOf(handle, at + length < to ? PIECE : kind, text, at, length);
      handle = probeText(load(text, at, length), rest, adding);
      at += length;
    } while (at < to && handle != ABSENT);
    return handle;
  }

  private int probeText(long start, long rest, boolean adding) {
    int slot = textHome(start, rest);
    for (long found; (found = memory.getLong(slot)) != 0; ) {
      VarHandle.acquireFence();
      if (found == rest && memory.getLong(slot + START) == start) {
        return slot;
      }
      slot = slot + TEXT_SLOT_INTS == pairs ? texts : slot + TEXT_SLOT_INTS;
    }
    if (!adding) {
      return ABSENT;
    }
    if (++textCount > MAX_LOAD * textSlots) {
      throw new TableFullException();
    }
    memory.setLong(slot + START, start);
    VarHandle.releaseFence();
    memory.setLong(slot, rest);
    return slot;
  }

  private int probePair(int first, int second, boolean adding) {
    long key = ((long) first << Integer.SIZE) | second;
    int slot = pairHome(first, second);
    for (long found; (found = memory.getLong(slot)) != 0; ) {
      if (found == key) {
        return slot;
      }
      slot += PAIR_SLOT_INTS;
      slot = slot == pairs + PAIR_SLOT_INTS * pairSlots ? pairs : slot;
    }
    if (!adding) {
      return ABSENT;
    }
    if (++pairCount > MAX_LOAD * pairSlots) {
      throw new TableFullException();
    }
    memory.setLong(slot, key);
    return slot;
  }

  private int textHome(long start, long rest) {
    return texts + TEXT_SLOT_INTS * (int) Math.unsignedMultiplyHigh(hash(start, rest), textSlots);
  }

  private int pairHome(int first, int second) {
    return pairs + PAIR_SLOT_INTS * (int) Math.unsignedMultiplyHigh(hash(first, second), pairSlots);
  }

  /** All of a piece's key but its first eight bytes. It is never 0. */
  private static long restOf(int context, int kind, byte[] text, int at, int length) {
    long tail = load(text, at + Long.BYTES, Math.max(0, length - Long.BYTES));
    return ((long) context << Integer.SIZE) | (tail << Byte.SIZE) | kind | length;
  }

  /** Up to eight bytes, with no branch. */
  private static long load(byte[] text, int at, int length) {
    int halfBits = 4 * Math.min(length, Long.BYTES);
    return (long) BitUtil.VH_LE_LONG.get(text, at) & ~(-1L << halfBits << halfBits);
  }
}
