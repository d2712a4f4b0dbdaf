package quillstone.index.unpacked;

import static quillstone.index.segment.ListPostings.entryOf;
import static quillstone.index.segment.ListPostings.impactOf;

import com.carrotsearch.hppc.IntArrayList;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;

/** Writes the postings of a text field's pairs, and each word's {@link FollowerTable}. */
final class PairUnpacker {
  // A phrase with a rarer word has so few candidates that their positions are soon read.
  private static final int MIN_POSTINGS = Integer.getInteger("minp", 6);
  private static final int MAX_SPACING = Integer.getInteger("spacing", 4096);

  private final IntAllocator allocator;
  private final IntMemory memory;
  private final ListAids aids;
  private final ImpactScale scale;
  private final byte[] norms;
  private final int[] entries;

  /** By word: its slot among all words, and the offset of its list. */
  private final IntArrayList slots;

  private final int[] lists;

  // By follower of the word at hand: its postings so far, the last one's document plus one and its
  // frequency, and where the next one goes.
  private final int[] sizes;
  private final int[] lastDocs;
  private final int[] frequencies;
  private final int[] ends;

  /** The different followers of the word at hand. */
  private final int[] followers;

  private int followerCount;

  /** Takes the slots of the words that are paired, in order. */
  PairUnpacker(FieldIndex field, int documents, IntArrayList slots, IntAllocator allocator) {
    this.allocator = allocator;
    this.slots = slots;
    memory = allocator.memory;
    aids = new ListAids(allocator, documents);
    scale = field.impactScale();
    norms = new byte[documents];
    for (int doc = 0; doc < documents; doc++) {
      norms[doc] = (byte) field.norm(doc);
    }
    entries = new int[documents];
    lists = new int[slots.size() + 1];
    for (int word = 1; word < lists.length; word++) {
      lists[word] = memory.get(slots.get(word - 1) + WordTable.LIST);
    }
    sizes = new int[lists.length];
    lastDocs = new int[lists.length];
    frequencies = new int[lists.length];
    ends = new int[lists.length];
    followers = new int[lists.length + 1];
  }

  static boolean isPaired(HashedTerm word, Postings postings, int documents) {
    return word.isShort() && postings.size() >= Math.max(MIN_POSTINGS, documents / MAX_SPACING);
  }

  void unpack(WordRows rows, Runnable poll) {
    for (int word = 1; word < lists.length; word++) {
      poll.run();
      rows.findFollowers(word);
      count(rows, word);
      int table = FollowerTable.allocate(allocator, followerCount);
      place(table);
      fill(rows, word);
      finish();
      memory.set(slots.get(word - 1) + WordTable.FOLLOWERS, table);
    }
  }

  private void count(WordRows rows, int word) {
    // Follower 0, which is no word, is never new.
    sizes[0] = 1;
    int count = 0;
    for (int at = rows.firstOccurrence(word); at < rows.firstOccurrence(word + 1); at += 2) {
      int follower = rows.follower(at);
      int doc = rows.doc(at) + 1;
      followers[count] = follower;
      count += (sizes[follower] - 1) >>> 31;
      sizes[follower] += (lastDocs[follower] - doc) >>> 31;
      lastDocs[follower] = doc;
    }
    followerCount = count;
  }

  private void place(int table) {
    for (int i = 0; i < followerCount; i++) {
      int follower = followers[i];
      int size = sizes[follower];
      int slot = FollowerTable.slotOf(memory, table, lists[follower]);
      memory.set(slot, lists[follower]);
      lastDocs[follower] = 0;
      if (size == 1) {
        ends[follower] = slot + FollowerTable.POSTINGS;
      } else {
        int header = allocator.allocate((long) FollowerTable.headerInts(size) + size);
        memory.set(slot + FollowerTable.POSTINGS, -header);
        ends[follower] = header + FollowerTable.headerInts(size);
      }
    }
  }

  /** A pair that comes again in one document writes its entry again. */
  private void fill(WordRows rows, int word) {
    for (int at = rows.firstOccurrence(word); at < rows.firstOccurrence(word + 1); at += 2) {
      int follower = rows.follower(at);
      if (follower != 0) {
        int doc = rows.doc(at);
        int isNew = (lastDocs[follower] - doc - 1) >>> 31;
        int frequency = (frequencies[follower] & (isNew - 1)) + 1;
        lastDocs[follower] = doc + 1;
        frequencies[follower] = frequency;
        ends[follower] += isNew;
        memory.set(
            ends[follower] - 1,
            entryOf(doc, scale.impact(frequency, Byte.toUnsignedInt(norms[doc]))));
      }
    }
  }

  private void finish() {
    for (int i = 0; i < followerCount; i++) {
      int follower = followers[i];
      int size = sizes[follower];
      if (size > 1) {
        writeHeader(ends[follower] - size, size);
      }
      sizes[follower] = 0;
      lastDocs[follower] = 0;
    }
  }

  private void writeHeader(int list, int size) {
    int maxImpact = 0;
    for (int at = list; at < list + size; at++) {
      maxImpact = Math.max(maxImpact, impactOf(memory.get(at)));
    }
    memory.set(list - FollowerTable.headerInts(size), entryOf(size, maxImpact));
    if (size > ListAids.MAX_UNAIDED) {
      memory.copyTo(list, entries, size);
      memory.set(list - 1, aids.write(entries, size));
    }
  }
}
