package quillstone.index.format;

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

  private static final int UNUSED = -1;

  private final Mapping mapping;
  private final Section section;
  private final int version;
  private final int size;
  private final boolean hasZones;

  /** Where each field is in the directory, unless it is unused. */
  private final int[] places;

  /** Those that are among the {@link OpenFields}. */
  private final @Nullable WrittenField[] fields;

  private final float[] averageLengths;
  private final long scratchBytes;
  private final IdTable ids;
  private final long writerBytes;
  private final long pinnedBytes;

  /** The mapping may have more fields at its end than when the segment was written. */
  public WrittenSegment(Mapping mapping, Section section) {
    this.mapping = mapping;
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
    places = new int[fields.length];
    averageLengths = new float[fields.length];
    boolean anyZones = false;
    long mostOfFields = 0;
    long mostScratch = 0;
    for (int i = 0; i < fields.length; i++) {
      String name = directory.readString();
      if (i >= mapping.fields().size() || !mapping.fields().get(i).name().equals(name)) {
        throw new IllegalArgumentException("the mapping lacks the segment's field [" + name + "]");
      }
      int place = Math.toIntExact(directory.position() - section.root());
      var field = new WrittenField(section, version, size, mapping, i, directory);
      places[i] = field.isUnused() ? UNUSED : place;
      averageLengths[i] = field.isUnused() ? 0 : field.impactScale().averageLength();
      anyZones |= field.column().zones() != null;
      mostOfFields = Math.max(mostOfFields, field.writerBytes());
      mostScratch = Math.max(mostScratch, field.scratchBytes());
    }
    ids = new IdTable(section, version, directory);
    hasZones = anyZones;
    scratchBytes = mostScratch;
    writerBytes = 24L * size + Math.max(mostOfFields, ids.writerBytes(size));
    pinnedBytes = section.pinnedBytes();
  }

  /** The memory that opening it has taken for good. */
  public long pinnedBytes() {
    return pinnedBytes;
  }

  /** The heap of its tables of fields and of shards. */
  public long heapBytes() {
    return 12L * fields.length + ids.heapBytes();
  }

  /** About the heap that it takes to write it again. The fields are written one by one. */
  public long writerBytes() {
    return writerBytes;
  }

  /** About the memory of the pool that it takes besides. */
  public long scratchBytes() {
    return scratchBytes;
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
    if (number >= fields.length) {
      return null;
    }
    WrittenField field = fields[number];
    return field != null || places[number] == UNUSED ? field : open(number);
  }

  private WrittenField open(int number) {
    var directory = new SectionInput(section, section.root() + places[number]);
    var field = new WrittenField(section, version, size, mapping, number, directory);
    OpenFields.keep(fields, number, field);
    return field;
  }

  @Override
  public float[] averageLengths() {
    return averageLengths;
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
