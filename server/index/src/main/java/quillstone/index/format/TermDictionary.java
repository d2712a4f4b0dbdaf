package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/**
 * A field's terms in order, each with its {@link TermEntry}. A hash table finds one term in two
 * cache misses: a slot has some bits of the hash above the entry's offset plus one. The offset of
 * every 16th entry serves prefixes and ordinals.
 */
public final class TermDictionary {
  static final int GROUP_TERMS = 16;

  /** Most entries end within so many bytes. */
  private static final int ENTRY_BYTES = 48;

  private final Section section;
  private final FieldData field;
  private final int size;
  private final int seed;
  private final int offsetBits;
  private final int slotCount;
  private final long slots;
  private final long entries;
  private final PackedArray groups;

  TermDictionary(FieldData field, SectionInput directory) {
    this.field = field;
    section = field.section();
    size = directory.readVInt();
    seed = directory.readVInt();
    offsetBits = directory.readVInt();
    slotCount = directory.readVInt();
    slots = directory.readVLong();
    entries = directory.readVLong();
    groups = PackedArray.read(section, directory);
  }

  static int home(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }

  int size() {
    return size;
  }

  /** The heap that a {@link DictionaryWriter} takes for as many terms. */
  long writerBytes() {
    return groups.firstBit() / Byte.SIZE - entries + 16L * size;
  }

  int mostPostingsWithoutPairs() {
    int most = 0;
    var in = new SectionInput(section, entries);
    for (int term = 0; term < size; term++) {
      in.skip(in.readVInt());
      TermEntry entry = TermEntry.read(in);
      most = Math.max(most, entry.code() == 0 ? entry.size() : 0);
    }
    return most;
  }

  public @Nullable Postings find(HashedTerm term) {
    TermEntry entry = entryOf(term);
    return entry == null ? null : PostingsOpener.open(field, entry);
  }

  public @Nullable TermEntry entryOf(HashedTerm term) {
    int hash = term.hash(seed);
    for (int at = nextSlot(hash, home(hash, slotCount)); at >= 0; at = nextSlot(hash, at + 1)) {
      var in = new SectionInput(section, entryOf(at));
      if (readAndMatch(in, term)) {
        return TermEntry.read(in);
      }
    }
    return null;
  }

  private void prefetchPostings(HashedTerm[] terms, int count, Prefetcher prefetcher) {
    for (int i = 0; i < count; i++) {
      TermEntry entry = entryOf(terms[i]);
      if (entry != null) {
        entry.prefetch(field, prefetcher);
      }
    }
  }

  void prefetchSlots(HashedTerm[] terms, int count, Prefetcher prefetcher) {
    for (int i = 0; i < count; i++) {
      prefetcher.add(section, slots + (long) home(terms[i].hash(seed), slotCount) * Integer.BYTES);
    }
  }

  void prefetchEntries(HashedTerm[] terms, int count, Prefetcher prefetcher) {
    if (section.lacksBlocks()) {
      prefetchPostings(terms, count, prefetcher);
      return;
    }
    for (int i = 0; i < count; i++) {
      int hash = terms[i].hash(seed);
      int at = nextSlot(hash, home(hash, slotCount));
      if (at >= 0) {
        long entry = entryOf(at);
        prefetcher.add(section, entry);
        prefetcher.add(section, entry + ENTRY_BYTES - 1);
      }
    }
  }

  /** Reads terms by ordinal, most quickly in ascending order. Each is good until the next. */
  IntFunction<BytesRef> reader() {
    return new Cursor(0, new BytesRef(), null)::seek;
  }

  TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    int groupCount = Math.ceilDiv(size, GROUP_TERMS);
    int later =
        Bisection.firstInMemory(
            1,
            groupCount,
            group -> section.getByte(entries + groups.get(group)),
            group -> readAndCompare(atGroup(group), from) > 0);
    return new Cursor((later - 1) * GROUP_TERMS, from, to);
  }

  /** The first slot from this one on that has the hash's bits, or -1 if a free one comes first. */
  private int nextSlot(int hash, int from) {
    for (int at = from == slotCount ? 0 : from; ; at = at + 1 == slotCount ? 0 : at + 1) {
      int slot = slot(at);
      if (slot == 0 || (slot ^ hash << offsetBits) >>> offsetBits == 0) {
        return slot == 0 ? -1 : at;
      }
    }
  }

  private int slot(int index) {
    return section.getInt(slots + (long) index * Integer.BYTES);
  }

  private long entryOf(int slot) {
    return entries + (slot(slot) & ~(-1 << offsetBits)) - 1;
  }

  private SectionInput atGroup(int group) {
    return new SectionInput(section, entries + groups.get(group));
  }

  /** Most terms are told by one load, with no loop over their bytes. */
  private boolean readAndMatch(SectionInput in, HashedTerm term) {
    int length = term.text().length;
    if (length > Long.BYTES) {
      return readAndCompare(in, term.text()) == 0;
    }
    long head = section.getLong(in.position() + 1) & ~(-1L << (4 * length) << (4 * length));
    boolean same = in.readByte() == length && head == term.head();
    in.skip(length);
    return same;
  }

  private int readAndCompare(SectionInput in, BytesRef other) {
    int length = in.readVInt();
    in.skip(length);
    return section.compare(in.position() - length, length, other.bytes, other.offset, other.length);
  }

  /** Its terms lie in a copy of their group, and meet its bounds only in the outer groups. */
  private final class Cursor implements TermCursor {
    private final @Nullable BytesRef to;
    private final BytesRef term = new BytesRef();
    private final ByteArrayDataInput copy = new ByteArrayDataInput();
    private @Nullable BytesRef from;
    private long groupOffset;
    private boolean mayEnd;

    // The next term's ordinal, and where it starts in the copy.
    private int ordinal;
    private int position;

    /** The ordinal must be the first of a group. */
    Cursor(int ordinal, BytesRef from, @Nullable BytesRef to) {
      this.ordinal = ordinal;
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean next() {
      while (ordinal < size) {
        step();
        if (from == null || term.compareTo(from) >= 0) {
          from = null;
          return !mayEnd || term.compareTo(requireNonNull(to)) < 0;
        }
      }
      return false;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public Postings postings() {
      var in = new SectionInput(section, groupOffset + term.offset + term.length);
      return PostingsOpener.open(field, TermEntry.read(in));
    }

    BytesRef seek(int wanted) {
      if (wanted < ordinal - 1 || wanted / GROUP_TERMS > ordinal / GROUP_TERMS) {
        ordinal = wanted - wanted % GROUP_TERMS;
      }
      while (ordinal <= wanted) {
        step();
      }
      return term;
    }

    private void step() {
      if (ordinal++ % GROUP_TERMS == 0) {
        copyGroup(ordinal / GROUP_TERMS);
      }
      copy.setPosition(position);
      term.length = copy.readVInt();
      term.offset = copy.getPosition();
      position = TermEntry.skip(term.bytes, term.offset + term.length);
    }

    private void copyGroup(int group) {
      boolean last = (group + 1) * GROUP_TERMS >= size;
      groupOffset = entries + groups.get(group);
      long end = last ? groups.firstBit() / Byte.SIZE : entries + groups.get(group + 1);
      int length = (int) (end - groupOffset);
      term.bytes = ArrayUtil.growNoCopy(term.bytes, length + Long.BYTES);
      section.getBytes(groupOffset, term.bytes, 0, length);
      copy.reset(term.bytes);
      position = 0;
      mayEnd = to != null && (last || readAndCompare(atGroup(group + 1), to) > 0);
    }
  }
}
