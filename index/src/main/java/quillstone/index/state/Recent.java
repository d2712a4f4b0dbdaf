package quillstone.index.state;

import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Mask;
import quillstone.model.schema.Mapping;
import quillstone.postings.recent.RecentIndex;
import quillstone.postings.recent.RecentReader;

/** The changes of all shards since the last freeze. The ledger owns it, and others read views. */
public final class Recent {
  /** The objects around one entry: its key, row, version, stamp, array headers and map node. */
  private static final int ENTRY_OVERHEAD_BYTES = 360;

  /** The documents of a {@link Recent} at one moment. */
  public static final class View {
    private final RecentReader reader;
    private final Entry[] entries;
    private final short[] shards;
    private final Mask mask;

    private View(RecentReader reader, Entry[] entries, short[] shards, Mask mask) {
      this.reader = reader;
      this.entries = entries;
      this.shards = shards;
      this.mask = mask;
    }

    public RecentReader reader() {
      return reader;
    }

    public Entry entry(int document) {
      return entries[document];
    }

    public int shardOf(int document) {
      return shards[document];
    }

    public Mask mask() {
      return mask;
    }

    public boolean has(Entry entry) {
      return entry.document() != Entry.NO_DOCUMENT && entries[entry.document()] == entry;
    }
  }

  private final RecentIndex index;
  private final long maxBytes;
  private final Entry[] entries = new Entry[RecentIndex.MAX_DOCUMENTS];
  private final short[] shards = new short[RecentIndex.MAX_DOCUMENTS];
  private Mask mask = Mask.NONE;
  private int documents;
  private long entryBytes;

  Recent(Mapping mapping, long maxBytes) {
    this.index = new RecentIndex(mapping);
    this.maxBytes = maxBytes;
  }

  Entry add(Prepared change, long sequence, @Nullable Entry replaced) {
    entryBytes +=
        ENTRY_OVERHEAD_BYTES
            + 2L * change.key().id().length()
            + change.packedBody().length
            + change.row().summary().length;
    if (change.document() == null) {
      return new Entry(change, Entry.NO_DOCUMENT, sequence, replaced);
    }
    var entry = new Entry(change, index.add(change.document()), sequence, replaced);
    entries[documents] = entry;
    shards[documents++] = (short) change.key().shard();
    return entry;
  }

  void hide(Entry entry) {
    if (entry.document() != Entry.NO_DOCUMENT) {
      mask = mask.with(entry.document());
    }
  }

  boolean isEmpty() {
    return entryBytes == 0;
  }

  long bytes() {
    return entryBytes + index.bytesUsed();
  }

  /** From 0 when empty to 1 or more when nothing more may be added. */
  double fill() {
    if (isEmpty()) {
      return 0;
    }
    return index.isFull()
        ? 1
        : Math.max((double) bytes() / maxBytes, (double) documents / RecentIndex.MAX_DOCUMENTS);
  }

  View view() {
    return new View(index.snapshot(), entries, shards, mask);
  }
}
