package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.TermDictionary;
import quillstone.postings.row.TermList;

/**
 * A segment's dictionary and postings in one block off the heap. A <em>key</em> is a term's number,
 * or the number of terms plus a pair's bucket. The block holds a hash table from word to record,
 * the place of each key's record, and the records.
 *
 * <p>A record is a header, a term's text and the postings, so a look-up misses the cache twice and
 * has then loaded a rare term's whole list. Places are counted in units of four bytes.
 */
final class PackedTerms {
  private static final int COUNT_AND_IMPACT = 0;
  private static final int PAIR_HEADER_BYTES = 4;
  private static final int NUMBER = 4;
  private static final int FIELD = 8;
  private static final int TEXT_LENGTH = 10;
  private static final int TEXT = 12;

  /** The top bit of a header, above the count. */
  private static final int DENSE = Integer.MIN_VALUE;

  private static final int PLACED_AT_ONCE = 64;

  private final MemorySegment memory;
  private final int slots;
  private final int terms;
  private final int keys;
  private final int size;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  /** Lays out records for keys with these numbers of documents. They are filled afterwards. */
  PackedTerms(TermList dictionary, int[] counts, IntPredicate dense, int size, Arena arena) {
    this.size = size;
    terms = dictionary.size();
    keys = counts.length;
    slots = terms + terms / 2 + 1;
    var text = new BytesRef();
    long[] records = new long[counts.length + 1];
    records[0] = 8L * slots + 4L * counts.length;
    for (int key = 0; key < counts.length; key++) {
      boolean term = key < terms;
      records[key + 1] =
          records[key]
              + (term ? TEXT + align(dictionary.textOf(key, text).length) : PAIR_HEADER_BYTES)
              + (dense.test(key) ? align(size) : 4L * counts[key]);
    }
    memory = NativeMemory.allocate(records[counts.length], arena);
    for (int key = 0; key < counts.length; key++) {
      memory.set(JAVA_INT, 8L * slots + 4L * key, Math.toIntExact(records[key] / 4));
      memory.set(
          JAVA_INT,
          records[key] + COUNT_AND_IMPACT,
          counts[key] << 8 | (dense.test(key) ? DENSE : 0));
      if (key < terms) {
        describe(records[key], key, dictionary.fieldOf(key), dictionary.textOf(key, text));
      }
    }
    int[] hashes = new int[PLACED_AT_ONCE];
    for (int term = 0; term < terms; term++) {
      if (term % PLACED_AT_ONCE == 0) {
        for (int i = 0; i < Math.min(PLACED_AT_ONCE, terms - term); i++) {
          hashes[i] = dictionary.hashOf(term + i);
        }
        touched += touchSlots(hashes);
      }
      if (counts[term] > 0) {
        place(records[term], hashes[term % PLACED_AT_ONCE]);
      }
    }
  }

  /** Where the key's postings go, for {@link #post} or {@link #postDense}. */
  int postingsOf(int key) {
    long record = recordOf(key);
    return (int) ((key < terms ? afterText(record) : record + PAIR_HEADER_BYTES) / 4);
  }

  void post(int place, int document, int impact, int signature) {
    memory.setAtIndex(
        JAVA_INT, place, Entries.of(document, Entries.documentShift(size), impact, signature));
  }

  void postDense(int place, int document, int impact) {
    memory.set(JAVA_BYTE, 4L * place + document, (byte) impact);
  }

  void setDense(int key, byte[] impacts) {
    MemorySegment.copy(impacts, 0, memory, JAVA_BYTE, 4L * postingsOf(key), size);
  }

  void setList(int key, int[] entries, int from, int count) {
    MemorySegment.copy(entries, from, memory, JAVA_INT, 4L * postingsOf(key), count);
  }

  void setMaxImpact(int key, int impact) {
    long at = recordOf(key) + COUNT_AND_IMPACT;
    memory.set(JAVA_INT, at, memory.get(JAVA_INT, at) | impact);
  }

  int termCount() {
    return terms;
  }

  int keyCount() {
    return keys;
  }

  boolean isDense(int key) {
    return (memory.get(JAVA_INT, recordOf(key) + COUNT_AND_IMPACT) & DENSE) != 0;
  }

  /** They may be empty. */
  Postings.OfTerm postings(int key) {
    return postings(4L * postingsOf(key), recordOf(key), key);
  }

  byte[] dense(int key) {
    return memory.asSlice(4L * postingsOf(key), size).toArray(JAVA_BYTE);
  }

  /** Copies a list's entries to an index on, and returns the index after the last. */
  int copyList(int key, int[] entries, int from) {
    int count = postings(key).cost();
    MemorySegment.copy(memory, JAVA_INT, 4L * postingsOf(key), entries, from, count);
    return from + count;
  }

  Postings.@Nullable OfTerm find(Word word) {
    long slot;
    for (int at = home(word.hash()); (slot = slotAt(at)) != 0; at = after(at)) {
      long record = 4L * (int) slot;
      if ((int) (slot >>> 32) == word.hash() && spells(record, word)) {
        return postings(afterText(record), record, memory.get(JAVA_INT, record + NUMBER));
      }
    }
    return null;
  }

  @Nullable ListPostings pair(int bucket) {
    long record = recordOf(terms + bucket);
    int header = memory.get(JAVA_INT, record + COUNT_AND_IMPACT);
    return header == 0 ? null : list(record + PAIR_HEADER_BYTES, header, TermDictionary.ABSENT);
  }

  int touchSlots(int[] hashes) {
    int sum = 0;
    for (int hash : hashes) {
      sum += (int) slotAt(home(hash));
    }
    return sum;
  }

  /** Notes where each hash's record probably is, from slots that are in the cache by now. */
  void guessRecords(int[] hashes, int[] places) {
    for (int i = 0; i < hashes.length; i++) {
      int at = home(hashes[i]);
      long slot;
      while ((slot = slotAt(at)) != 0 && (int) (slot >>> 32) != hashes[i]) {
        at = after(at);
      }
      places[i] = (int) slot;
    }
  }

  /**
   * Takes two cache lines of each record, which is all of a rare term's. The fewer instructions
   * stand between loads, the more of their misses overlap, so this does nothing else.
   */
  int touchRecords(int[] places) {
    int sum = 0;
    for (int place : places) {
      sum += memory.get(JAVA_BYTE, 4L * place) + memory.get(JAVA_BYTE, 4L * place + 63);
    }
    return sum;
  }

  /** Copies a term's bytes, and returns its field. */
  int read(int term, BytesRef text) {
    long record = recordOf(term);
    text.length = memory.get(JAVA_CHAR, record + TEXT_LENGTH);
    text.bytes = ArrayUtil.grow(text.bytes, text.length);
    MemorySegment.copy(memory, JAVA_BYTE, record + TEXT, text.bytes, 0, text.length);
    return memory.get(JAVA_CHAR, record + FIELD);
  }

  long bytesUsed() {
    return memory.byteSize();
  }

  private Postings.OfTerm postings(long start, long record, int term) {
    int header = memory.get(JAVA_INT, record + COUNT_AND_IMPACT);
    return (header & DENSE) != 0
        ? new DensePostings(memory, start, (header & ~DENSE) >>> 8, header & 0xFF, term)
        : list(start, header, term);
  }

  private ListPostings list(long start, int header, int term) {
    return new ListPostings(memory, start, header >>> 8, header & 0xFF, size, term);
  }

  private void describe(long record, int term, int field, BytesRef text) {
    memory.set(JAVA_INT, record + NUMBER, term);
    memory.set(JAVA_CHAR, record + FIELD, (char) field);
    memory.set(JAVA_CHAR, record + TEXT_LENGTH, (char) text.length);
    MemorySegment.copy(text.bytes, text.offset, memory, JAVA_BYTE, record + TEXT, text.length);
  }

  private void place(long record, int hash) {
    int at = home(hash);
    while (slotAt(at) != 0) {
      at = after(at);
    }
    memory.setAtIndex(JAVA_LONG, at, (long) hash << 32 | record / 4);
  }

  private boolean spells(long record, Word word) {
    BytesRef text = word.text();
    boolean same =
        memory.get(JAVA_CHAR, record + FIELD) == word.field()
            && memory.get(JAVA_CHAR, record + TEXT_LENGTH) == text.length;
    for (int i = 0; same && i < text.length; i++) {
      same = memory.get(JAVA_BYTE, record + TEXT + i) == text.bytes[text.offset + i];
    }
    return same;
  }

  private int home(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots) >>> 32);
  }

  private int after(int index) {
    return index + 1 == slots ? 0 : index + 1;
  }

  private long slotAt(int index) {
    return memory.getAtIndex(JAVA_LONG, index);
  }

  private long recordOf(int key) {
    return 4L * memory.get(JAVA_INT, 8L * slots + 4L * key);
  }

  private long afterText(long record) {
    return record + TEXT + align(memory.get(JAVA_CHAR, record + TEXT_LENGTH));
  }

  private static long align(int bytes) {
    return (bytes + 3L) & ~3L;
  }
}
