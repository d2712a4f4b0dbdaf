package quillstone.index.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Mask;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.recent.RecentIndex;
import quillstone.postings.recent.RecentReader;

/**
 * The changes of all shards since the last freeze. Documents are {@link #index}ed first, outside
 * the ledger's lock, and stay unseen unless the ledger then {@link #keep}s them. The ledger's lock
 * guards all the rest.
 */
public final class Recent {
  /** The objects around one entry: its key, row, version, stamp, array headers and map node. */
  private static final int ENTRY_OVERHEAD_BYTES = 360;

  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(ShardSet.MAX_SHARDS);

  /** The documents of a {@link Recent} at one moment. */
  public final class View {
    private final RecentReader reader = indexed;
    private final int keptBefore = kept;
    private final Mask hidden = mask;

    private View() {}

    public RecentReader reader() {
      return reader;
    }

    /** Whether the document is a current version in one of these shards. */
    public boolean shows(int document, ShardSet shards) {
      int tag = tags[document];
      int turn = tag >>> SHARD_BITS;
      return turn > 0
          && turn <= keptBefore
          && shards.contains(tag % ShardSet.MAX_SHARDS)
          && !hidden.hides(document);
    }

    /** The entry of a document that it shows. */
    public Entry entry(int document) {
      return entries[document];
    }

    public boolean has(Entry entry) {
      return entry.document() != Entry.NO_DOCUMENT && entries[entry.document()] == entry;
    }
  }

  private final RecentIndex index;
  private final long maxBytes;
  private final Entry[] entries = new Entry[RecentIndex.MAX_DOCUMENTS];

  /** For each document, how many had been kept once it was, above its shard. It is 0 until then. */
  private final int[] tags = new int[RecentIndex.MAX_DOCUMENTS];

  private volatile RecentReader indexed;
  private volatile long indexBytes;
  private volatile boolean outOfNumbers;
  private Mask mask = Mask.NONE;
  private int kept;
  private long entryBytes;
  private long deletionBytes;

  Recent(Mapping mapping, long maxBytes) {
    this.index = new RecentIndex(mapping);
    this.maxBytes = maxBytes;
    indexed = index.snapshot();
  }

  /** Returns each change's document number, or null if they do not all fit. */
  synchronized int @Nullable [] index(List<Prepared> changes) {
    if (index.isFull() || indexed.maxDoc() + changes.size() > RecentIndex.MAX_DOCUMENTS) {
      outOfNumbers = true;
      return null;
    }
    int[] documents = new int[changes.size()];
    for (int i = 0; i < documents.length; i++) {
      AnalyzedDocument document = changes.get(i).document();
      documents[i] = document == null ? Entry.NO_DOCUMENT : index.add(document);
    }
    indexed = index.snapshot();
    indexBytes = index.bytesUsed();
    return documents;
  }

  void keep(Entry entry) {
    long bytes =
        ENTRY_OVERHEAD_BYTES
            + 2L * entry.key().id().length()
            + entry.packedBody().length
            + entry.row().summary().length;
    entryBytes += bytes;
    if (entry.document() == Entry.NO_DOCUMENT) {
      deletionBytes += bytes;
    } else {
      entries[entry.document()] = entry;
      tags[entry.document()] = ++kept << SHARD_BITS | entry.key().shard();
    }
  }

  void hide(Entry entry) {
    if (entry.document() != Entry.NO_DOCUMENT) {
      mask = mask.with(entry.document());
    }
  }

  boolean isFullOfDeletions() {
    return deletionBytes >= maxBytes / 2;
  }

  boolean isEmpty() {
    return entryBytes == 0 && indexed.maxDoc() == 0;
  }

  long bytes() {
    return entryBytes + indexBytes;
  }

  /** From 0 when empty to 1 or more when nothing more may be added. */
  double fill() {
    if (isEmpty()) {
      return 0;
    }
    double numbersUsed = outOfNumbers ? 1 : (double) indexed.maxDoc() / RecentIndex.MAX_DOCUMENTS;
    return Math.max((double) bytes() / maxBytes, numbersUsed);
  }

  View view() {
    return new View();
  }
}
