package quillstone.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import quillstone.index.io.SectionInput;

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

  /** The starts, one after another, so that unpacking follows no pointers. The first is empty. */
  private final byte[] table;

  private final int[] offsets;

  private SummaryPacker(List<BytesRef> starts) {
    var bytes = new BytesRefBuilder();
    offsets = new int[starts.size() + 1];
    for (int i = 0; i < starts.size(); i++) {
      bytes.append(starts.get(i));
      offsets[i + 1] = bytes.length();
    }
    table = bytes.toBytesRef().bytes;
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
    directory.writeVInt(offsets.length - 1);
    for (int number = 0; number < offsets.length - 1; number++) {
      directory.writeVInt(lengthOf(number));
      directory.writeBytes(table, offsets[number], lengthOf(number));
    }
  }

  public Packing packing() {
    return new Packing();
  }

  /** Unpacks the rest of the array. */
  public byte[] unpack(byte[] packed, int from) {
    int size = 0;
    for (int at = from; at < packed.length; ) {
      int header = Summary.numberAt(packed, at);
      int number = Summary.numberAt(packed, at += Summary.bytesOfNumber(header));
      at += Summary.bytesOfNumber(number) + (header >>> Summary.KIND_BITS);
      header += lengthOf(number) << Summary.KIND_BITS;
      size += Summary.bytesOfNumber(header) + (header >>> Summary.KIND_BITS);
    }
    byte[] summary = new byte[size];
    for (int at = from, out = 0; at < packed.length; ) {
      int header = Summary.numberAt(packed, at);
      int number = Summary.numberAt(packed, at += Summary.bytesOfNumber(header));
      at += Summary.bytesOfNumber(number);
      int shared = lengthOf(number);
      int rest = header >>> Summary.KIND_BITS;
      out = Summary.putNumber(header + (shared << Summary.KIND_BITS), summary, out);
      System.arraycopy(table, offsets[number], summary, out, shared);
      System.arraycopy(packed, at, summary, out + shared, rest);
      at += rest;
      out += shared + rest;
    }
    return summary;
  }

  private int lengthOf(int number) {
    return offsets[number + 1] - offsets[number];
  }

  /** What it takes to pack summaries, which a reader need not keep. */
  public final class Packing {
    private final Map<BytesRef, Integer> numbers = new HashMap<>();

    private Packing() {
      for (int number = 0; number < offsets.length - 1; number++) {
        numbers.put(new BytesRef(table, offsets[number], lengthOf(number)), number);
      }
    }

    public void pack(byte[] summary, DataOutput out) throws IOException {
      for (var in = new ByteArrayDataInput(summary); !in.eof(); ) {
        int header = in.readVInt();
        BytesRef member = skipMember(summary, in, header);
        Integer whole = numbers.get(member);
        int number = whole == null ? numbers.getOrDefault(keyOf(member), 0) : whole;
        int shared = lengthOf(number);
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
