package quillstone.engine.format;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import quillstone.engine.io.PackedArray;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.TermCursor;

/**
 * A field's terms in order, each with its {@link TermEntry}. A hash table finds one term in two
 * cache misses: a slot has some bits of the hash above the entry's offset plus one. The offset of
 * every 16th entry serves prefixes and ordinals.
 */
final class TermDictionary {
  static final int GROUP_TERMS = 16;

  private final Section section;
  private final int documents;
  private final int size;
  private final int seed;
  private final int offsetBits;
  private final int slotCount;
  private final long slots;
  private final long entries;
  private final PackedArray groups;

  TermDictionary(Section section, int documents, SectionInput directory) {
    this.section = section;
    this.documents = documents;
    size = directory.readVInt();
    seed = directory.readVInt();
    offsetBits = directory.readVInt();
    slotCount = directory.readVInt();
    slots = directory.readVLong();
    entries = directory.readVLong();
    groups = PackedArray.read(section, directory);
  }

  static int hash(BytesRef term, int seed) {
    return StringHelper.murmurhash3_x86_32(term, seed);
  }

  static int home(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }

  int size() {
    return size;
  }

  @Nullable Postings find(BytesRef term) {
    int hash = hash(term, seed);
    for (int at = home(hash, slotCount); ; at = at + 1 == slotCount ? 0 : at + 1) {
      int slot = section.getInt(slots + (long) at * Integer.BYTES);
      if (slot == 0) {
        return null;
      }
      int offsetPlusOne = slot ^ hash << offsetBits;
      if (offsetPlusOne >>> offsetBits == 0) {
        var in = new SectionInput(section, entries + offsetPlusOne - 1);
        if (readAndCompare(in, term) == 0) {
          return TermEntry.read(in).open(section, documents);
        }
      }
    }
  }

  String text(int ordinal) {
    var cursor = new Cursor(ordinal / GROUP_TERMS, new BytesRef(), null);
    for (int i = 0; i <= ordinal % GROUP_TERMS; i++) {
      cursor.next();
    }
    return cursor.term().utf8ToString();
  }

  TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    int low = 0;
    int high = Math.ceilDiv(size, GROUP_TERMS);
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (readAndCompare(atGroup(middle), from) <= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return new Cursor(low, from, to);
  }

  private SectionInput atGroup(int group) {
    return new SectionInput(section, entries + groups.get(group));
  }

  private int readAndCompare(SectionInput in, BytesRef other) {
    int length = in.readVInt();
    in.skip(length);
    return section.compare(in.position() - length, length, other.bytes, other.offset, other.length);
  }

  private final class Cursor implements TermCursor {
    private final SectionInput in;
    private final BytesRef from;
    private final @Nullable BytesRef to;
    private final BytesRef term = new BytesRef();
    private TermEntry entry = new TermEntry(0, 0, 0, 0);
    private int left;

    Cursor(int group, BytesRef from, @Nullable BytesRef to) {
      this.from = from;
      this.to = to;
      in = atGroup(group);
      left = size - group * GROUP_TERMS;
    }

    @Override
    public boolean next() {
      while (left > 0) {
        left--;
        term.length = in.readVInt();
        term.bytes = ArrayUtil.growNoCopy(term.bytes, term.length);
        section.getBytes(in.position(), term.bytes, 0, term.length);
        in.skip(term.length);
        entry = TermEntry.read(in);
        if (term.compareTo(from) >= 0) {
          return to == null || term.compareTo(to) < 0;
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
      return entry.open(section, documents);
    }
  }
}
