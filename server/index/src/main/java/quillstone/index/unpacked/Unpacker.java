package quillstone.index.unpacked;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.Lease;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.SpareMemory;
import quillstone.index.segment.FieldIndex;
import quillstone.model.schema.Mapping;

/** Has a written segment searched through unpacked fields, for as long as memory is to spare. */
public final class Unpacker {
  /** While it is unpacked, a segment takes up to about so many times its size besides. */
  private static final int PEAK_RATIO = 8;

  /** A poll stands for one word, most of which are rare. */
  private static final int POLLS_PER_REST = 64;

  private final WrittenSegment segment;
  private final OwnedSections owner;
  private final Lease lease;
  private final Runnable rest;
  private int polls;

  private Unpacker(WrittenSegment segment, OwnedSections owner, Lease lease, Runnable rest) {
    this.segment = segment;
    this.owner = owner;
    this.lease = lease;
    this.rest = rest;
  }

  /** About the most memory that it takes to unpack it. */
  public static long peakBytes(WrittenSegment segment) {
    return PEAK_RATIO * segment.section().size();
  }

  /**
   * Says whether there was room. It may throw what any read of the segment does.
   *
   * @param owner that of the segment's section, with which the unpacked fields end too
   * @param rest is called often, and may wait or throw
   */
  public static boolean unpack(
      Mapping mapping, WrittenSegment segment, OwnedSections owner, Runnable rest) {
    SpareMemory memory = owner.spare();
    try (Lease lease = segment.section().lease()) {
      segment.searchThrough(new Unpacker(segment, owner, lease, rest).unpack(mapping, memory));
      memory.publish(() -> segment.searchThrough(segment.writtenFields()));
      return true;
    } catch (CancellationException _) {
      memory.close();
      return false;
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    }
  }

  private List<FieldIndex> unpack(Mapping mapping, SpareMemory memory) {
    var allocator = new IntAllocator(memory);
    var fields = new ArrayList<FieldIndex>();
    for (FieldIndex field : segment.writtenFields()) {
      Mapping.Type type = mapping.fields().get(fields.size()).type();
      var paired = new IntArrayList();
      fields.add(
          type.isTextual()
              ? new FieldUnpacker(field, segment.size(), allocator, this::poll).unpack(paired)
              : field);
      if (type == Mapping.Type.TEXT && !paired.isEmpty()) {
        unpackPairs(field, paired, allocator);
      }
    }
    return fields;
  }

  private void unpackPairs(FieldIndex field, IntArrayList paired, IntAllocator allocator) {
    try (SpareMemory scratch = owner.spare()) {
      var rows =
          WordRows.of(field, segment.size(), paired.size(), new IntAllocator(scratch), this::poll);
      if (rows.fill()) {
        new PairUnpacker(field, segment.size(), paired, allocator).unpack(rows, this::poll);
      }
    }
  }

  private void poll() {
    if (lease.isRecalled()) {
      throw new CancellationException("the pool is short of memory");
    }
    if (++polls % POLLS_PER_REST == 0) {
      rest.run();
    }
  }
}
