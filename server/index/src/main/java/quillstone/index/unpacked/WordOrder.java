package quillstone.index.unpacked;

import static quillstone.index.segment.ListPostings.docOf;

import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.HashedTerm;

/**
 * For each of a field's words in order, its first eight bytes and where its list starts. One more
 * entry has where the last list ends.
 */
record WordOrder(IntMemory memory, int start, int words) {
  private static final int ENTRY_INTS = 3;
  private static final int LIST = 2;
  private static final int POSTINGS_PER_POLL = 1 << 14;

  static WordOrder allocate(IntAllocator allocator, int words) {
    return new WordOrder(allocator.memory, allocator.allocate((words + 1L) * ENTRY_INTS), words);
  }

  /** A longer prefix is not told by the first eight bytes, nor is one with a zero byte. */
  static boolean canFind(BytesRef prefix) {
    return prefix.length > 0
        && prefix.length <= Long.BYTES
        && prefix.bytes[prefix.offset + prefix.length - 1] != 0;
  }

  void set(int ordinal, HashedTerm word, int list, int size) {
    memory.setLong(start + ordinal * ENTRY_INTS, Long.reverseBytes(word.head()));
    memory.set(start + ordinal * ENTRY_INTS + LIST, list);
    memory.set(start + (ordinal + 1) * ENTRY_INTS + LIST, list + size);
  }

  /** Adds the documents in the set's stretch that hold a word with the prefix. */
  long addHolders(BytesRef prefix, DocWindow set, LongConsumer poll) {
    long least = Long.reverseBytes(new HashedTerm(prefix).head());
    long most = least | -1L >>> (4 * prefix.length) >>> (4 * prefix.length);
    int first =
        Bisection.firstInMemory(
            0,
            words,
            word -> (int) head(word),
            word -> Long.compareUnsigned(head(word), least) >= 0);
    int end = Bisection.gallop(first, words, word -> Long.compareUnsigned(head(word), most) > 0);
    for (int at = list(first), to = list(end); at < to; at += POSTINGS_PER_POLL) {
      int count = Math.min(to - at, POSTINGS_PER_POLL);
      poll.accept(count);
      add(at, at + count, set);
    }
    return (long) list(end) - list(first);
  }

  private void add(int from, int to, DocWindow set) {
    long[] bits = set.bits();
    int first = set.from();
    int length = set.to() - first;
    for (int at = from; at < to; at++) {
      int bit = docOf(memory.get(at)) - first;
      int inside = ~(bit | (length - 1 - bit)) >> 31;
      bits[(bit & inside) >> 6] |= (1L << bit) & inside;
    }
  }

  private long head(int word) {
    return memory.getLong(start + word * ENTRY_INTS);
  }

  private int list(int word) {
    return memory.get(start + word * ENTRY_INTS + LIST);
  }
}
