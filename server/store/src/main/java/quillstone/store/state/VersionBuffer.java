package quillstone.store.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.Listing;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.disk.VersionSource;

/**
 * Versions of any shards that are in no file yet. A document is {@link #index}ed first, which is
 * slow, and then {@link #keep}t. One thread at a time may do each of those, and its {@link
 * #snapshot}s are thread-safe.
 */
final class VersionBuffer {
  /** The objects around one version: its key, stamp, array headers and nodes of the map. */
  private static final int OVERHEAD_BYTES = 300;

  /**
   * @param replaced the id's earlier entry, which older snapshots still see
   */
  private record Entry(StoredVersion stored, int sequence, @Nullable Entry replaced) {}

  /**
   * The documents so far, and the numbers of the latest.
   *
   * @param docs for each change, its document's number or {@link StoredVersion#TOMBSTONE}
   */
  record Indexed(Segment index, long heapBytes, int[] docs) {}

  private final long createdNanos = System.nanoTime();
  private final WriteBuffer writer;
  private final boolean forLoad;
  private final int fieldCount;
  private final Map<VersionKey, Entry> entries = new ConcurrentHashMap<>();

  /** Those that have had a tombstone. Documents are seldom listed, so they are sorted only then. */
  private final NavigableSet<VersionKey> removedKeys = new ConcurrentSkipListSet<>();

  private final BitSet shards = new BitSet();
  private StoredVersion[] documents = new StoredVersion[0];
  private Segment index;
  private int sequence;
  private long indexBytes;
  private long documentBytes;
  private long tombstoneBytes;

  /** See {@link WriteBuffer#forLoad}. */
  VersionBuffer(Mapping mapping, @Nullable Segment similar, boolean forLoad) {
    this.forLoad = forLoad;
    fieldCount = mapping.fields().size();
    writer = forLoad ? WriteBuffer.forLoad(mapping, similar) : new WriteBuffer(mapping, similar);
    index = writer.snapshot();
  }

  /**
   * Leaves out each change that is not above what came before it for its id. A search by id finds
   * only the document that was indexed last, so a stale one must not follow the live one.
   */
  List<PreparedChange> withoutStale(List<PreparedChange> changes) {
    var greatest = new HashMap<Key, Version>();
    var fresh = new ArrayList<PreparedChange>(changes.size());
    for (PreparedChange change : changes) {
      Entry kept = entries.get(VersionKey.of(change.key()));
      Version held = kept == null ? Version.NONE : kept.stored.version();
      if (change.version().isAbove(held)
          && change.version().isAbove(greatest.getOrDefault(change.key(), held))) {
        greatest.put(change.key(), change.version());
        fresh.add(change);
      }
    }
    return fresh;
  }

  /** See {@link WriteBuffer#prepare}. */
  void prepare(List<PreparedChange> changes) {
    for (PreparedChange change : changes) {
      AnalyzedDocument document = change.document();
      try {
        writer.prepare(document == null ? AnalyzedDocument.EMPTY : document);
      } catch (RuntimeException _) {
        // Indexing it fails too, and reports that.
      }
    }
  }

  /** After an {@link IndexingFailure} it must be given no more. What it showed before stays. */
  Indexed index(List<PreparedChange> changes) {
    int[] docs = new int[changes.size()];
    for (int i = 0; i < docs.length; i++) {
      PreparedChange change = changes.get(i);
      AnalyzedDocument document = change.document();
      try {
        docs[i] = document == null ? StoredVersion.TOMBSTONE : writer.add(change.key(), document);
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        throw new IndexingFailure(change, e);
      }
    }
    return new Indexed(writer.snapshot(), writer.heapBytes(), docs);
  }

  /** Has later snapshots show these documents. Each must be kept, or else masked. */
  void show(Indexed indexed) {
    index = indexed.index;
    indexBytes = indexed.heapBytes;
    documents = ArrayUtil.grow(documents, index.size());
  }

  void keep(StoredVersion version) {
    sequence++;
    entries.compute(version.key(), (_, old) -> new Entry(version, sequence, old));
    shards.set(version.key().shard());
    long bytes =
        (long) OVERHEAD_BYTES
            + version.key().id().length
            + version.version().routingBytes()
            + version.summary().length
            + version.content().bodyBytes();
    if (version.isDocument()) {
      documents[version.doc()] = version;
      documentBytes += bytes;
    } else {
      removedKeys.add(version.key());
      tombstoneBytes += bytes;
    }
  }

  /** The shards of the versions that were kept. */
  ShardSet shards() {
    return ShardSet.copyOf(shards);
  }

  boolean lacksFieldsOf(Mapping later) {
    return fieldCount < later.fields().size();
  }

  boolean isForLoad() {
    return forLoad;
  }

  long ageNanos() {
    return System.nanoTime() - createdNanos;
  }

  int documentCount() {
    return index.size();
  }

  long heapBytes() {
    return indexBytes + documentBytes + tombstoneBytes;
  }

  long tombstoneBytes() {
    return tombstoneBytes;
  }

  boolean isEmpty() {
    return heapBytes() == 0;
  }

  VersionSource snapshot() {
    return new Moment();
  }

  private final class Moment implements VersionSource {
    private final Segment shown = index;
    private final StoredVersion[] shownDocuments = documents;
    private final int shownSequence = sequence;

    @Override
    public Segment index() {
      return shown;
    }

    @Override
    public StoredVersion document(int doc) {
      return shownDocuments[doc];
    }

    @Override
    public @Nullable StoredVersion find(VersionKey key) {
      return shownOf(entries.get(key));
    }

    @Override
    public VersionCursor cursor(Listing listing, VersionKey from) {
      VersionCursor removed = cursorOver(removedKeys.tailSet(from, true).iterator());
      return listing == Listing.ALL
          ? VersionCursor.greatest(List.of(removed, cursorOver(documentKeys(from))))
          : removed.filter(version -> listing.includes(version.version()));
    }

    private Iterator<VersionKey> documentKeys(VersionKey from) {
      return IntStream.range(0, shown.size())
          .filter(doc -> shown.shard(doc) == from.shard() && shown.compareId(doc, from.id()) >= 0)
          .mapToObj(doc -> new VersionKey(from.shard(), shown.id(doc)))
          .sorted()
          .iterator();
    }

    private VersionCursor cursorOver(Iterator<VersionKey> keys) {
      return () -> {
        StoredVersion version = null;
        while (version == null && keys.hasNext()) {
          version = find(keys.next());
        }
        return version;
      };
    }

    private @Nullable StoredVersion shownOf(@Nullable Entry newest) {
      Entry entry = newest;
      while (entry != null && entry.sequence > shownSequence) {
        entry = entry.replaced;
      }
      return entry == null ? null : entry.stored;
    }
  }
}
