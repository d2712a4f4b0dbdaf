package quillstone.consensus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of Ratis's log, as it was read. Ratis's own reader reports a failed read and wrong bytes
 * with the same exception, so we read a file whole and only then judge it.
 *
 * @param end the last sound entry, which is below {@code start} if there is none
 * @param term of that entry, or 0
 * @param damaged whether bytes after that entry are wrong or missing
 * @param toSeal the sound part of a file that is open or damaged, and null for any other
 */
record SegmentFile(
    Path path, long start, long end, long term, boolean damaged, byte @Nullable [] toSeal) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

  /** Null if the file is no segment. */
  static @Nullable SegmentFile read(Path path) throws IOException {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return null;
    }
    boolean open = name.group(1) != null;
    long start = Long.parseLong(name.group(open ? 1 : 2));
    long namedEnd = open ? Long.MAX_VALUE : Long.parseLong(name.group(3));
    byte[] bytes = Files.readAllBytes(path);
    int mismatch = Arrays.mismatch(bytes, HEADER);
    int sound = mismatch < 0 ? HEADER.length : mismatch;
    long end = start - 1;
    long term = 0;
    while (sound >= HEADER.length && end < namedEnd) {
      var in = CodedInputStream.newInstance(bytes, sound, bytes.length - sound);
      LogEntryProto entry = readEntry(in, bytes, sound);
      if (entry == null || entry.getIndex() != end + 1) {
        break;
      }
      sound += in.getTotalBytesRead();
      term = entry.getTerm();
      end++;
    }
    // An open file is filled with zeros beforehand.
    boolean damaged =
        open ? IntStream.range(sound, bytes.length).anyMatch(i -> bytes[i] != 0) : end < namedEnd;
    return new SegmentFile(
        path, start, end, term, damaged, open || damaged ? Arrays.copyOf(bytes, sound) : null);
  }

  boolean leadsTo(SegmentFile next) {
    return toSeal == null && end + 1 == next.start;
  }

  /** The name of a closed file with the sound entries. */
  Path sealedPath() {
    return path.resolveSibling("log_" + start + "-" + end);
  }

  /** An entry is its length, itself, and a checksum of both. Null unless it is sound. */
  private static @Nullable LogEntryProto readEntry(CodedInputStream in, byte[] bytes, int offset) {
    try {
      byte[] entry = in.readByteArray();
      var crc = new CRC32C();
      crc.update(bytes, offset, in.getTotalBytesRead());
      int stored = ByteBuffer.wrap(in.readRawBytes(Integer.BYTES)).getInt();
      return entry.length > 0 && stored == (int) crc.getValue()
          ? LogEntryProto.parseFrom(entry)
          : null;
    } catch (IOException malformed) {
      return null;
    }
  }
}
