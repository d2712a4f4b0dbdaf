package quillstone.index.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.legacy.BucketPostings;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;

/**
 * A segment that is read in place from what {@link SegmentWriter} wrote. Opening it, and any search
 * of it, may throw what {@link Section#check} does. Its postings and positions are good only under
 * the {@link quillstone.index.io.Lease} in which they were opened.
 */
public final class WrittenSegment implements Segment {
  static final int VERSION = 6;

  /** It has {@link BucketPostings}, fewer pairs, and no order but that of keys. There is no 5. */
  static final int OLDEST_VERSION = 4;

  private final Section section;
  private final int version;
  private final int size;
  private final boolean hasZones;
  private final WrittenField[] fields;
  private final IdTable ids;
  private final long writerBytes;
  private final long pinnedBytes;

  /** The mapping may have more fields at its end than when the segment was written. */
  public WrittenSegment(Mapping mapping, Section section) {
    this.section = section;
    section.pin(section.root(), section.size());
    var directory = new SectionInput(section, section.root());
    section.pin(directory.readVLong(), section.size());
    version = directory.readVInt();
    if (version != VERSION && version != OLDEST_VERSION) {
      throw new IllegalArgumentException(
          "the segment is of version " + version + ", not " + VERSION);
    }
    size = directory.readVInt();
    fields = new WrittenField[directory.readVInt()];
    for (int i = 0; i < fields.length; i++) {
      String name = directory.readString();
      if (i >= mapping.fields().size() || !mapping.fields().get(i).name().equals(name)) {
        throw new IllegalArgumentException("the mapping lacks the segment's field [" + name + "]");
      }
      fields[i] = new WrittenField(section, version, size, mapping, i, directory);
    }
    ids = new IdTable(section, version, directory);
    hasZones = Arrays.stream(fields).anyMatch(field -> field.column().zones() != null);
    long mostOfFields = Arrays.stream(fields).mapToLong(WrittenField::writerBytes).max().orElse(0);
    writerBytes = 24L * size + Math.max(mostOfFields, ids.writerBytes(size));
    pinnedBytes = section.pinnedBytes();
  }

  /** The memory that opening it has taken for good. */
  public long pinnedBytes() {
    return pinnedBytes;
  }

  /** About the heap that it takes to write it again. The fields are written one by one. */
  public long writerBytes() {
    return writerBytes;
  }

  /** About the memory of the pool that it takes besides. */
  public long scratchBytes() {
    return Arrays.stream(fields).mapToLong(WrittenField::scratchBytes).max().orElse(0);
  }

  /** Whether an earlier release wrote it, so that it would be searched faster if rewritten. */
  public boolean isOutdated() {
    return version < VERSION;
  }

  public Section section() {
    return section;
  }

  /** The first document of this shard or a later one, or the size if there is none. */
  public int start(int shard) {
    return ids.start(shard);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public @Nullable FieldIndex field(int number) {
    return number < fields.length ? fields[number] : null;
  }

  @Override
  public int shard(int doc) {
    return ids.shard(doc);
  }

  @Override
  public byte[] id(int doc) {
    return ids.id(doc);
  }

  @Override
  public int compareId(int doc, byte[] other) {
    return ids.compare(doc, other);
  }

  @Override
  public int find(int shard, byte[] id) {
    return ids.find(shard, id);
  }

  @Override
  public int[] ranges(ShardSet shards) {
    return ids.ranges(shards);
  }

  @Override
  public boolean hasExactRanges() {
    return true;
  }

  @Override
  public boolean hasZones() {
    return hasZones;
  }

  @Override
  public void retainShards(DocWindow window, ShardSet shards) {
    // The ranges are exact.
  }

  @Override
  public IdOrder idOrder() {
    return ids;
  }
}
