package quillstone.index.buffer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;

/**
 * Documents in order of arrival, searchable as soon as they are added. Owned by one thread at a
 * time. A snapshot must be handed to other threads safely, as through a volatile field.
 *
 * <p>It has no bitmaps, pairs or ranges of shards, so a search costs several times as much for each
 * document as in a written segment. It suits a few thousand documents while searches are running.
 */
public final class WriteBuffer {
  private static final float GUESSED_TEXT_LENGTH = 100;

  /** An id's array, and its entry in the map. */
  private static final int BYTES_PER_ID = 120;

  /** A field's place in the buffer and in a snapshot. */
  private static final int BYTES_PER_FIELD = 8;

  private final Object identity = new Object();
  private final Mapping mapping;
  private final boolean forLoad;

  /** By field, the average length to expect. It is empty if nothing is known. */
  private final float[] similarLengths;

  /** Each is made for the first document that has a value in it. */
  private final AtomicReferenceArray<@Nullable FieldBuffer> fields;

  private final Map<BytesRef, Integer> lastDocs = new ConcurrentHashMap<>();
  private byte[][] ids = new byte[0][];
  private int[] shards = new int[0];
  private int size;
  private long idBytes;

  /**
   * Makes an empty buffer.
   *
   * @param similar a segment whose documents are about as long as those to come. It changes no
   *     answer, and makes the bounds on scores tighter.
   */
  public WriteBuffer(Mapping mapping, @Nullable Segment similar) {
    this(mapping, similar, false);
  }

  private WriteBuffer(Mapping mapping, @Nullable Segment similar, boolean forLoad) {
    this.mapping = mapping;
    this.forLoad = forLoad;
    similarLengths = similar == null ? new float[0] : similar.averageLengths();
    fields = new AtomicReferenceArray<>(mapping.fields().size());
  }

  /**
   * Makes an empty buffer that takes documents several times as fast. The price is that the first
   * search of each snapshot takes some 10 ns for each word in it.
   */
  public static WriteBuffer forLoad(Mapping mapping, @Nullable Segment similar) {
    return new WriteBuffer(mapping, similar, true);
  }

  /** Makes a later {@link #add} of the document quicker. Any thread that has it may call this. */
  public void prepare(AnalyzedDocument document) {
    for (int i = 0; i < fields.length(); i++) {
      FieldBuffer field = fields.get(i);
      if (field != null) {
        field.prepare(document.field(i));
      }
    }
  }

  /** Returns the document's number. The caller marks an older version of its id as dead. */
  public int add(Key key, AnalyzedDocument document) {
    if (size == Segment.MAX_DOCUMENTS) {
      throw new IllegalStateException("the write buffer is full");
    }
    for (int i = 0; i < fields.length(); i++) {
      FieldBuffer field = fields.get(i);
      if (field != null) {
        field.add(size, document.field(i));
      } else if (document.field(i) != null) {
        begin(i).add(size, document.field(i));
      }
    }
    ids = ArrayUtil.grow(ids, size + 1);
    shards = ArrayUtil.grow(shards, size + ShardFilter.SLACK);
    ids[size] = key.id().getBytes(UTF_8);
    shards[size] = key.shard();
    lastDocs.put(new BytesRef(ids[size]), size);
    idBytes += BYTES_PER_ID + ids[size].length;
    return size++;
  }

  public int size() {
    return size;
  }

  /** An unused field counts for each document too, since the next one may bring it into use. */
  public long heapBytes() {
    long bytes = idBytes + (long) BYTES_PER_FIELD * fields.length();
    for (int i = 0; i < fields.length(); i++) {
      FieldBuffer field = fields.get(i);
      bytes += field == null ? (long) FieldBuffer.BYTES_PER_DOCUMENT * size : field.heapBytes();
    }
    return bytes;
  }

  /** The documents so far. */
  public Segment snapshot() {
    @Nullable FieldIndex[] snapshots = new FieldIndex[size == 0 ? 0 : fields.length()];
    for (int i = 0; i < snapshots.length; i++) {
      FieldBuffer field = fields.get(i);
      snapshots[i] = field == null ? null : field.snapshot(size);
    }
    return new Snapshot(size, snapshots, similarLengths, ids, shards, lastDocs, identity);
  }

  public static boolean isSnapshot(Segment segment) {
    return segment instanceof Snapshot;
  }

  /** It is the same for all snapshots of one buffer. Any other segment's is the segment itself. */
  public static Object identityOf(Segment segment) {
    return segment instanceof Snapshot snapshot ? snapshot.identity : segment;
  }

  private FieldBuffer begin(int number) {
    Mapping.Type type = mapping.fields().get(number).type();
    float known = number < similarLengths.length ? similarLengths[number] : 0;
    float length = known > 0 ? known : type == Mapping.Type.TEXT ? GUESSED_TEXT_LENGTH : 1;
    var field = new FieldBuffer(type, new ImpactScale(mapping.b(number), length), forLoad);
    for (int doc = 0; doc < size; doc++) {
      field.add(doc, null);
    }
    fields.set(number, field);
    return field;
  }

  private record Snapshot(
      int size,
      @Nullable FieldIndex[] fields,
      float[] averageLengths,
      byte[][] ids,
      int[] shards,
      Map<BytesRef, Integer> lastDocs,
      Object identity)
      implements Segment {
    @Override
    public @Nullable FieldIndex field(int number) {
      return number < fields.length ? fields[number] : null;
    }

    @Override
    public int shard(int doc) {
      return shards[doc];
    }

    @Override
    public byte[] id(int doc) {
      return ids[doc];
    }

    @Override
    public int compareId(int doc, byte[] other) {
      return Arrays.compareUnsigned(ids[doc], other);
    }

    @Override
    public int find(int shard, byte[] id) {
      int doc = lastDocs.getOrDefault(new BytesRef(id), -1);
      if (doc >= size) {
        // The id was written again after this snapshot, which is rare enough to search for it.
        doc = size - 1;
        while (doc >= 0 && !Arrays.equals(ids[doc], id)) {
          doc--;
        }
      }
      return doc >= 0 && shards[doc] == shard ? doc : -1;
    }

    @Override
    public int[] ranges(ShardSet wanted) {
      return size == 0 ? new int[0] : new int[] {0, size};
    }

    @Override
    public void retainShards(DocWindow window, ShardSet wanted) {
      ShardFilter.retain(window, shards, wanted);
    }

    @Override
    public @Nullable IdOrder idOrder() {
      return null;
    }
  }
}
