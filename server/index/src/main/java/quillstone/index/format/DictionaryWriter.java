package quillstone.index.format;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import quillstone.index.io.BitPacker;
import quillstone.index.io.PackedArray;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.HashedTerm;

/** Gathers a {@link TermDictionary} on the heap, and then writes it. */
final class DictionaryWriter {
  /** With one more entry, every offset still fits an int. */
  private static final int MAX_BYTES = Integer.MAX_VALUE - (1 << 20);

  /**
   * It differs in each process, so that no client can prepare terms that collide. A node's segments
   * mostly share it, so a search hashes each term once.
   */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  /** The collector rounds large arrays up to whole regions, which can double their size. */
  private static final int MAX_PAGE_BITS = 14;

  private final ByteBuffersDataOutput entries = paged();

  /** For each term, its hash above its entry's offset. */
  private final ByteBuffersDataOutput keys = paged();

  private int size;

  int size() {
    return size;
  }

  /** Takes the terms in order, and returns where to write the {@link TermEntry} of this one. */
  DataOutput add(BytesRef term) throws IOException {
    if (entries.size() > MAX_BYTES) {
      throw new IllegalArgumentException("a field has too many different terms for one segment");
    }
    keys.writeLong((long) HashedTerm.hash(term, SEED) << Integer.SIZE | entries.size());
    size++;
    entries.writeVInt(term.length);
    entries.writeBytes(term.bytes, term.offset, term.length);
    return entries;
  }

  void write(SectionOutput out, DataOutput directory) throws IOException {
    int offsetBits = BitPacker.widthOf(entries.size());
    int[] slots = new int[size() + size() / 2 + 1];
    ByteBuffersDataInput in = keys.toDataInput();
    int[] groupOffsets = new int[Math.ceilDiv(size, TermDictionary.GROUP_TERMS)];
    for (int term = 0; term < size; term++) {
      long key = in.readLong();
      int hash = (int) (key >>> Integer.SIZE);
      int offset = (int) key;
      if (term % TermDictionary.GROUP_TERMS == 0) {
        groupOffsets[term / TermDictionary.GROUP_TERMS] = offset;
      }
      int slot = TermDictionary.home(hash, slots.length);
      while (slots[slot] != 0) {
        slot = (slot + 1) % slots.length;
      }
      slots[slot] = hash << offsetBits | (offset + 1);
    }
    directory.writeVInt(size());
    directory.writeVInt(SEED);
    directory.writeVInt(offsetBits);
    directory.writeVInt(slots.length);
    directory.writeVLong(out.position());
    for (int slot : slots) {
      out.writeInt(slot);
    }
    directory.writeVLong(out.position());
    entries.copyTo(out);
    PackedArray.write(groupOffsets.length, group -> groupOffsets[group], out, directory);
  }

  private static ByteBuffersDataOutput paged() {
    return new ByteBuffersDataOutput(
        ByteBuffersDataOutput.DEFAULT_MIN_BITS_PER_BLOCK,
        MAX_PAGE_BITS,
        ByteBuffersDataOutput.ALLOCATE_BB_ON_HEAP,
        ByteBuffersDataOutput.NO_REUSE);
  }
}
