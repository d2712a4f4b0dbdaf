package quillstone.search.table;

import java.lang.invoke.VarHandle;
import java.util.SplittableRandom;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Finds the handles of words and prefixes, mostly with one cache miss. A slot spells out its key.
 * One of text has up to 11 bytes, and a <em>context</em>: the field, or else the handle of the 11
 * bytes before.
 *
 * <p>A slot's first long is stored last, and never changes, so readers need no lock.
 */
public final class TextKeys {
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
  private static final int SLOT_INTS = 8;

  // After its first long and its list's head, a slot of text has its first eight bytes, a link and
  // a mark.
  private static final int START = 4;
  private static final int LINK = 6;
  private static final int MARK = 7;

  /** Marks a word whose pairs with other such words are keys. No handle has this bit. */
  static final int PAIRED = 1;

  static final double MAX_LOAD = 0.85;

  /** They differ in each process, so that no client can prepare keys that collide. */
  private static final long FIRST_SEED = new SplittableRandom().nextLong();

  private static final long SECOND_SEED = new SplittableRandom().nextLong();

  private final IntMemory memory;
  private final int firstSlot;
  private final int slots;
  private int count;
  private byte[] padded = new byte[0];

  TextKeys(IntMemory memory, int slots) {
    this.memory = memory;
    this.slots = slots;
    firstSlot = memory.allocateLines((long) SLOT_INTS * slots);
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
    return memory.get(home(load(text, from, length), rest));
  }

  public boolean isPaired(int word) {
    return memory.get(word + MARK) == PAIRED;
  }

  /** It must come before any document. */
  void markPaired(int word) {
    memory.set(word + MARK, PAIRED);
  }

  /** The word's handle with its mark. */
  int entryOf(int word) {
    return word | memory.get(word + MARK);
  }

  /** A word's longest prefix, or a prefix's next shorter one, or {@link #ABSENT}. */
  int prefixOf(int handle) {
    return memory.get(handle + LINK);
  }

  /** From 0 to 1, at which it takes no more. */
  double fill() {
    return count / (MAX_LOAD * slots);
  }

  /** Finds or adds a word, and with it its prefixes if they are wanted. */
  int addWord(int field, BytesRef term, boolean withPrefixes) {
    int length = term.length;
    byte[] text = ArrayUtil.growNoCopy(padded, length + 2 * Long.BYTES);
    padded = text;
    System.arraycopy(term.bytes, term.offset, text, 0, length);
    int before = count;
    int word = walk(field, WORD, text, 0, length, true);
    int longer = word;
    int end = withPrefixes ? Math.min(length, MAX_PREFIX) : 0;
    for (; end >= MIN_PREFIX && count > before; end--) {
      before = count;
      int prefix = walk(field, PREFIX, text, 0, end, true);
      memory.set(longer + LINK, prefix);
      longer = prefix;
    }
    return word;
  }

  private int walk(int field, int kind, byte[] text, int from, int to, boolean adding) {
    int handle = ~field;
    int at = from;
    do {
      int length = Math.min(PIECE_BYTES, to - at);
      long rest = restOf(handle, at + length < to ? PIECE : kind, text, at, length);
      handle = probe(load(text, at, length), rest, adding);
      at += length;
    } while (at < to && handle != ABSENT);
    return handle;
  }

  private int probe(long start, long rest, boolean adding) {
    int slot = home(start, rest);
    for (long found; (found = memory.getLong(slot)) != 0; ) {
      VarHandle.acquireFence();
      if (found == rest && memory.getLong(slot + START) == start) {
        return slot;
      }
      slot += SLOT_INTS;
      slot = slot == firstSlot + SLOT_INTS * slots ? firstSlot : slot;
    }
    if (!adding) {
      return ABSENT;
    }
    if (++count > MAX_LOAD * slots) {
      throw new TableFullException();
    }
    memory.setLong(slot + START, start);
    VarHandle.releaseFence();
    memory.setLong(slot, rest);
    return slot;
  }

  private int home(long start, long rest) {
    return firstSlot + SLOT_INTS * (int) Math.unsignedMultiplyHigh(hash(start, rest), slots);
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
