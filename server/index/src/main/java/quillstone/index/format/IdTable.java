package quillstone.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.IdOrder;
import quillstone.model.cluster.ShardSet;

/** Each document's id and shard, and the order of the ids. */
final class IdTable implements IdOrder {
  private final Section section;
  private final long idsOffset;
  private final PackedArray idStarts;
  private final PackedArray shards;
  private final PackedArray ranks;
  private final PackedArray docsByRank;

  /** By shard and then by id. Null if that is the documents' own order. */
  private final @Nullable PackedArray docsByKey;

  /** The first document of each shard up to the last that has any, and then the end. */
  private final int[] shardStarts;

  IdTable(Section section, int version, SectionInput directory) {
    this.section = section;
    idsOffset = directory.readVLong();
    idStarts = PackedArray.read(section, directory);
    shards = PackedArray.read(section, directory);
    ranks = PackedArray.read(section, directory);
    docsByRank = PackedArray.read(section, directory);
    shardStarts = new int[directory.readVInt()];
    Arrays.setAll(shardStarts, _ -> directory.readVInt());
    boolean sorted = version > WrittenSegment.OLDEST_VERSION && directory.readVInt() == 1;
    docsByKey = sorted ? PackedArray.read(section, directory) : null;
  }

  long heapBytes() {
    return (long) Integer.BYTES * shardStarts.length;
  }

  static void write(DocOrder order, SectionOutput out, DataOutput directory) throws IOException {
    int size = order.size();
    long[] idStarts = new long[size + 1];
    int[] shards = new int[size];

    directory.writeVLong(out.position());
    for (int doc = 0; doc < size; doc++) {
      byte[] id = order.id(doc);

      out.writeBytes(id, id.length);
      idStarts[doc + 1] = idStarts[doc] + id.length;
      shards[doc] = order.segmentOf(doc).shard(order.oldDoc(doc));
    }
    PackedArray.write(size + 1, doc -> idStarts[doc], out, directory);
    PackedArray.write(size, doc -> shards[doc], out, directory);
    writeOrder(order, out, directory);
    int shardLimit = size == 0 ? 0 : shards[size - 1] + 1;
    directory.writeVInt(shardLimit + 1);
    for (int shard = 0, doc = 0; shard <= shardLimit; shard++) {
      while (doc < size && shards[doc] < shard) {
        doc++;
      }
      directory.writeVInt(doc);
    }
    directory.writeVInt(order.isSorted() ? 1 : 0);
    if (order.isSorted()) {
      PackedArray.write(size, order::docOfKey, out, directory);
    }
  }

  private static void writeOrder(DocOrder order, SectionOutput out, DataOutput directory)
      throws IOException {
    int[] docs = new int[order.size()];
    Arrays.setAll(docs, order::docOfId);
    int[] ranks = new int[docs.length];
    for (int rank = 0; rank < docs.length; rank++) {
      ranks[docs[rank]] = rank;
    }
    PackedArray.write(ranks.length, doc -> ranks[doc], out, directory);
    PackedArray.write(docs.length, rank -> docs[rank], out, directory);
  }

  @Override
  public int rank(int doc) {
    return ranks.getInt(doc);
  }

  @Override
  public int doc(int rank) {
    return docsByRank.getInt(rank);
  }

  @Override
  public int touchId(int doc, int step) {
    long start = idStarts.get(doc);
    return step == 0 ? (int) start : section.getByte(idsOffset + start);
  }

  /** About the heap that sorting and writing its ids takes. */
  long writerBytes(int documents) {
    return 64L * documents + idStarts.get(documents);
  }

  int shard(int doc) {
    return shards.getInt(doc);
  }

  /** The first document of this shard or a later one. */
  int start(int shard) {
    return shardStarts[Math.min(shard, shardStarts.length - 1)];
  }

  byte[] id(int doc) {
    long start = idStarts.get(doc);
    byte[] id = new byte[(int) (idStarts.get(doc + 1) - start)];
    section.getBytes(idsOffset + start, id, 0, id.length);
    return id;
  }

  int compare(int doc, byte[] other) {
    long start = idStarts.get(doc);
    int length = (int) (idStarts.get(doc + 1) - start);
    return section.compare(idsOffset + start, length, other, 0, other.length);
  }

  int find(int shard, byte[] id) {
    int low = start(shard);
    int high = start(shard + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      int doc = docsByKey == null ? middle : docsByKey.getInt(middle);
      int order = compare(doc, id);
      if (order == 0) {
        return doc;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  int[] ranges(ShardSet wanted) {
    int[] ranges = new int[2];
    int count = 0;
    for (int first = wanted.next(0), end; first >= 0; first = wanted.next(end)) {
      end = wanted.nextAbsent(first);
      if (count > 0 && ranges[count - 1] == start(first)) {
        ranges[count - 1] = start(end);
      } else if (start(first) < start(end)) {
        ranges = count == ranges.length ? Arrays.copyOf(ranges, 4 * count) : ranges;
        ranges[count++] = start(first);
        ranges[count++] = start(end);
      }
    }
    return count == ranges.length ? ranges : Arrays.copyOf(ranges, count);
  }
}
