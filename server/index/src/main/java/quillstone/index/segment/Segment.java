package quillstone.index.segment;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;

/** The searchable form of some documents of any shards. Immutable and thread-safe. */
public interface Segment {
  /** A posting has 23 bits for its document. */
  int MAX_DOCUMENTS = 1 << 23;

  /** How many documents it has, dead ones included. */
  int size();

  /**
   * The field at this place in the mapping, or null if no document here has a value in it. A later
   * call may return another object.
   */
  @Nullable FieldIndex field(int number);

  /**
   * For the first so many fields, about the average length, or 0 if that is unknown. The caller
   * must not change it.
   */
  float[] averageLengths();

  int shard(int doc);

  /** The document's id in UTF-8. The caller must not change it. */
  byte[] id(int doc);

  /** Compares the document's id with another, by their UTF-8 bytes. */
  int compareId(int doc, byte[] other);

  /** The document with this id that was added last, or -1. */
  int find(int shard, byte[] id);

  /**
   * Ascending ranges of documents, each a start and an end, that hold all of these shards'. They
   * hold no others if it {@link #hasExactRanges}.
   */
  int[] ranges(ShardSet shards);

  default boolean hasExactRanges() {
    return false;
  }

  /** Whether any of its columns has {@link Zones}. */
  default boolean hasZones() {
    return false;
  }

  /** Removes the documents of other shards from a window that lies in these shards' ranges. */
  void retainShards(DocWindow window, ShardSet shards);

  /** Null for the write buffer, whose ids have to be compared. */
  @Nullable IdOrder idOrder();
}
