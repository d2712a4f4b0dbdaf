package quillstone.replication.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * The head of some steps of one boot, as {@link HistoryFiles} stores them. It and then the steps
 * are each a length, a checksum and the bytes.
 *
 * @param from the position before the first step, which may be of an earlier boot
 * @param named the shards whose ids it may have
 * @param stepBytes of the steps, with their length and checksum
 */
record HistoryChapter(
    LogPosition from,
    LogPosition first,
    LogPosition last,
    ShardSet named,
    ShardSet rebuilt,
    int stepBytes) {
  static final int FRAME_BYTES = 2 * Integer.BYTES;

  private static final Codec<HistoryChapter> HEAD = Codec.of(HistoryChapter.class);
  private static final Codec<Steps> STEPS = Codec.of(Steps.class);

  private record Steps(List<HistoryStep> list) {}

  /** A chapter, and all that a file has of it. */
  record Encoded(HistoryChapter chapter, byte[] bytes) {}

  static Encoded encode(LogPosition from, List<HistoryStep> steps) {
    byte[] body = framed(STEPS.encode(new Steps(steps)));
    var chapter =
        new HistoryChapter(
            from,
            steps.getFirst().position(),
            steps.getLast().position(),
            ShardSet.unionOf(
                steps, step -> ShardSet.unionOf(step.parts(), HistoryStep.Part::shards)),
            ShardSet.unionOf(steps, HistoryStep::rebuilt),
            body.length);
    byte[] head = framed(HEAD.encode(chapter));
    return new Encoded(
        chapter, ByteBuffer.allocate(head.length + body.length).put(head).put(body).array());
  }

  /** The size of the head that begins with these bytes, if they are sound. */
  static long headBytes(byte[] start) {
    return start.length < FRAME_BYTES
        ? 0
        : FRAME_BYTES + Integer.toUnsignedLong(ByteBuffer.wrap(start).getInt());
  }

  /** Throws {@link MalformedException} unless the bytes are exactly one sound head. */
  static HistoryChapter decode(byte[] head) {
    return HEAD.decode(unframed(head));
  }

  /** Likewise. */
  static List<HistoryStep> decodeSteps(byte[] body) {
    return STEPS.decode(unframed(body)).list;
  }

  /** A boot's log is one line, so no other position can lie between two of its own. */
  boolean has(LogPosition position) {
    return !position.isBefore(first) && !last.isBefore(position);
  }

  HistoryChapter upTo(LogPosition end) {
    return new HistoryChapter(from, first, end, named, rebuilt, stepBytes);
  }

  private static byte[] framed(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes);
    return ByteBuffer.allocate(FRAME_BYTES + bytes.length)
        .putInt(bytes.length)
        .putInt(~(int) sum.getValue()) // So that zeros are not sound.
        .put(bytes)
        .array();
  }

  private static byte[] unframed(byte[] framed) {
    byte[] bytes = Arrays.copyOfRange(framed, Math.min(FRAME_BYTES, framed.length), framed.length);
    if (!Arrays.equals(framed(bytes), framed)) {
      throw new MalformedException("a chapter of the history fails its checksum");
    }
    return bytes;
  }
}
