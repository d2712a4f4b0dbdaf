package quillstone.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import quillstone.engine.io.SectionInput;

/**
 * Shortens the {@link Summary summaries} of one segment, with a table of the members and keys that
 * many of them have. A packed piece is the length of its rest and its kind, the number of its start
 * in the table, and the rest. Each segment's table is made anew from the documents that it keeps,
 * so no erased text stays in one. Thread-safe.
 */
public final class SummaryPacker {
  private static final int MAX_STARTS = 1024;

  /** In a sample, fewer uses than this may be chance. */
  private static final int MIN_USES = 3;

  /** The first is empty. */
  private final List<BytesRef> starts;

  private SummaryPacker(List<BytesRef> starts) {
    this.starts = starts;
  }

  public static SummaryPacker of(List<byte[]> sample) {
    var uses = new HashMap<BytesRef, Integer>();
    for (byte[] summary : sample) {
      for (var in = new ByteArrayDataInput(summary); !in.eof(); ) {
        BytesRef member = skipMember(summary, in, in.readVInt());
        uses.merge(member, 1, Integer::sum);
        uses.merge(keyOf(member), 1, Integer::sum);
      }
    }
    var starts = new ArrayList<>(List.of(new BytesRef()));
    uses.entrySet().stream()
        .filter(use -> use.getKey().length > 0 && use.getValue() >= MIN_USES)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_STARTS - 1)
        .forEach(use -> starts.add(use.getKey()));
    return new SummaryPacker(starts);
  }

  public static SummaryPacker read(SectionInput directory) {
    var starts = new ArrayList<BytesRef>();
    for (int left = directory.readVInt(); left > 0; left--) {
      starts.add(new BytesRef(directory.readBytes()));
    }
    return new SummaryPacker(starts);
  }

  public void write(DataOutput directory) throws IOException {
    directory.writeVInt(starts.size());
    for (BytesRef start : starts) {
      directory.writeVInt(start.length);
      directory.writeBytes(start.bytes, start.offset, start.length);
    }
  }

  public Packing packing() {
    return new Packing();
  }

  /** Unpacks the rest of the array. */
  public byte[] unpack(byte[] packed, int from) throws IOException {
    byte[] summary = new byte[Summary.MAX_BYTES];
    var out = new ByteArrayDataOutput(summary);
    for (var in = new ByteArrayDataInput(packed, from, packed.length - from); !in.eof(); ) {
      int header = in.readVInt();
      BytesRef start = starts.get(in.readVInt());
      BytesRef rest = skipMember(packed, in, header);
      out.writeVInt(header + (start.length << Summary.KIND_BITS));
      out.writeBytes(start.bytes, start.offset, start.length);
      out.writeBytes(rest.bytes, rest.offset, rest.length);
    }
    return Arrays.copyOf(summary, out.getPosition());
  }

  /** What it takes to pack summaries, which a reader need not keep. */
  public final class Packing {
    private final Map<BytesRef, Integer> numbers = new HashMap<>();

    private Packing() {
      starts.forEach(start -> numbers.put(start, numbers.size()));
    }

    public void pack(byte[] summary, DataOutput out) throws IOException {
      for (var in = new ByteArrayDataInput(summary); !in.eof(); ) {
        int header = in.readVInt();
        BytesRef member = skipMember(summary, in, header);
        Integer whole = numbers.get(member);
        int number = whole == null ? numbers.getOrDefault(keyOf(member), 0) : whole;
        int shared = starts.get(number).length;
        out.writeVInt(header - (shared << Summary.KIND_BITS));
        out.writeVInt(number);
        out.writeBytes(summary, member.offset + shared, member.length - shared);
      }
    }
  }

  private static BytesRef skipMember(byte[] bytes, ByteArrayDataInput in, int header) {
    var member = new BytesRef(bytes, in.getPosition(), header >>> Summary.KIND_BITS);
    in.skipBytes(member.length);
    return member;
  }

  /** The member up to its first colon and the byte after that, which is most often a quote. */
  private static BytesRef keyOf(BytesRef member) {
    int colon = 0;
    while (colon < member.length && member.bytes[member.offset + colon] != ':') {
      colon++;
    }
    return new BytesRef(member.bytes, member.offset, colon + 2 < member.length ? colon + 2 : 0);
  }
}
