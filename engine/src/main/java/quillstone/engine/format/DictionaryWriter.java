package quillstone.engine.format;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import quillstone.engine.io.BitPacker;
import quillstone.engine.io.PackedArray;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.HashedTerm;

/** Gathers a {@link TermDictionary} on the heap, and then writes it. */
final class DictionaryWriter {
  /** With one more entry, every offset still fits an int. */
  private static final int MAX_BYTES = Integer.MAX_VALUE - (1 << 20);

  /**
   * It differs in each process, so that no client can prepare terms that collide. A node's segments
   * mostly share it, so a search hashes each term once.
   */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  private final ByteBuffersDataOutput entries = new ByteBuffersDataOutput();
  private final IntArrayList offsets = new IntArrayList();
  private final IntArrayList hashes = new IntArrayList();

  int size() {
    return offsets.size();
  }

  /** Takes the terms in order, and returns where to write the {@link TermEntry} of this one. */
  DataOutput add(BytesRef term) throws IOException {
    if (entries.size() > MAX_BYTES) {
      throw new IllegalArgumentException("a field has too many different terms for one segment");
    }
    offsets.add((int) entries.size());
    hashes.add(HashedTerm.hash(term, SEED));
    entries.writeVInt(term.length);
    entries.writeBytes(term.bytes, term.offset, term.length);
    return entries;
  }

  void write(SectionOutput out, DataOutput directory) throws IOException {
    int offsetBits = BitPacker.widthOf(entries.size());
    int[] slots = new int[size() + size() / 2 + 1];
    for (int term = 0; term < size(); term++) {
      int slot = TermDictionary.home(hashes.get(term), slots.length);
      while (slots[slot] != 0) {
        slot = (slot + 1) % slots.length;
      }
      slots[slot] = hashes.get(term) << offsetBits | (offsets.get(term) + 1);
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
    PackedArray.write(
        Math.ceilDiv(size(), TermDictionary.GROUP_TERMS),
        group -> offsets.get(group * TermDictionary.GROUP_TERMS),
        out,
        directory);
  }
}
