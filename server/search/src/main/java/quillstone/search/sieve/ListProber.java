package quillstone.search.sieve;

import static java.nio.ByteOrder.nativeOrder;
import static quillstone.index.segment.Vectors.INTS;
import static quillstone.search.table.KeyLists.IMPACT_BITS;
import static quillstone.search.table.KeyLists.MAX_IMPACT;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.IntMemory;
import quillstone.search.table.NumberField;

/** Looks documents up in a list, in whichever way is cheapest for so many. */
final class ListProber {
  /** Searching a list for one document costs about as much as reading so many postings. */
  private static final int SEARCH_COST = 16;

  private final BoundProgram lists;

  /** For each document, an impact beneath an epoch. Any other epoch's stands for none. */
  private char[] marks = new char[0];

  private int epoch;

  ListProber(BoundProgram lists) {
    this.lists = lists;
  }

  void makeRoom(int capacity) {
    if (marks.length < capacity) {
      marks = new char[capacity];
    }
  }

  /** Sets each document's impact, or 0. A range gives 1 to those that may be in it. */
  void probe(IntMemory memory, int node, int[] docs, int count, int[] impacts) {
    int length = lists.count[node];
    if (lists.dense[node] != 0) {
      readBytes(memory, lists.dense[node], docs, count, impacts);
      if (lists.program.kind[node] == QueryProgram.RANGE) {
        testBuckets(lists.address[node], lists.maxImpact[node], count, impacts);
      }
    } else if ((long) count * SEARCH_COST < length && length >= INTS.length()) {
      search(memory, lists.address[node], length, docs, count, impacts);
    } else {
      mark(memory, lists.address[node], length);
      readMarks(docs, count, impacts);
    }
  }

  static void readBytes(IntMemory memory, int address, int[] docs, int count, int[] bytes) {
    for (int i = 0; i < count; i++) {
      bytes[i] = memory.getByte(address, docs[i]);
    }
  }

  private static void testBuckets(int first, int last, int count, int[] buckets) {
    for (int i = 0; i < count; i++) {
      int bucket = buckets[i];
      buckets[i] =
          (~((bucket - first) | (last - bucket)) | (NumberField.SEVERAL - 1 - bucket)) >>> 31;
    }
  }

  /** It guesses each document's place twice, in loops whose cache misses overlap. */
  private void search(IntMemory memory, int from, int length, int[] docs, int count, int[] out) {
    long density = ((long) length << 24) / lists.docs;
    int last = from + length - 1;
    for (int i = 0; i < count; i++) {
      out[i] = Math.min(last, from + (int) ((docs[i] * density) >> 24));
    }
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < count; i++) {
        int off = (int) (((docs[i] - (memory.get(out[i]) >>> IMPACT_BITS)) * density) >> 24);
        out[i] = Math.max(from, Math.min(last, out[i] + off));
      }
    }
    for (int i = 0; i < count; i++) {
      out[i] = impactNear(memory, from, from + length, out[i], docs[i]);
    }
  }

  /** Tries a vector of postings around the guess, then further and further off, then by halves. */
  private static int impactNear(IntMemory memory, int from, int to, int guess, int doc) {
    int low = from;
    int high = to - INTS.length();
    int at = Math.max(low, Math.min(high, guess - INTS.length() / 2));
    for (int step = INTS.length(); ; step *= 2) {
      int before =
          IntVector.fromMemorySegment(INTS, memory.segment(), IntMemory.offsetOf(at), nativeOrder())
              .lt(doc << IMPACT_BITS)
              .trueCount();
      int posting = memory.get(at + Math.min(before, INTS.length() - 1));
      int beyond = (posting >>> IMPACT_BITS) - doc;
      if (beyond < 0 && at < high) {
        low = Math.min(high, at + INTS.length());
        at = Math.min(at + step, (low + high) >>> 1);
      } else if (before == 0 && beyond > 0 && at > low) {
        high = Math.max(low, at - INTS.length());
        at = Math.max(at - step, (low + high) >>> 1);
      } else {
        return posting & MAX_IMPACT & ~((beyond | -beyond) >> 31);
      }
      step = Math.min(step, to - from);
    }
  }

  private void mark(IntMemory memory, int from, int length) {
    epoch += 1 << IMPACT_BITS;
    if (epoch > Character.MAX_VALUE) {
      Arrays.fill(marks, (char) 0);
      epoch = 1 << IMPACT_BITS;
    }
    memory.touch(from, length);
    for (int at = from; at < from + length; at++) {
      int posting = memory.get(at);
      marks[posting >>> IMPACT_BITS] = (char) (epoch | (posting & MAX_IMPACT));
    }
  }

  private void readMarks(int[] docs, int count, int[] impacts) {
    for (int i = 0; i < count; i++) {
      int impact = marks[docs[i]] ^ epoch;
      impacts[i] = impact & ((impact - MAX_IMPACT - 1) >> 31);
    }
  }
}
