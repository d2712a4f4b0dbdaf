package quillstone.scatter.message;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * A task that is encoded once, however many nodes it goes to. A relay passes on the bytes that it
 * got. A ranking is sent as its {@link RankFrame}, which others in the message share, and the rest.
 * Thread-safe.
 */
public final class EncodedTask {
  public static final Codec<EncodedTask> CODEC = Codec.of(EncodedTask::write, EncodedTask::read);

  private static final Codec<Task> TASK = Codec.of(Task.class);
  private static final Codec<ScoreFloor> FLOOR = Codec.of(ScoreFloor.class);

  /** Only a ranking has a frame. */
  private record Encoding(@Nullable RankFrame frame, byte[] rest) {}

  /** A task with no longer part needs no room, since the number of jobs has a limit too. */
  private static final int LIGHT_BYTES = 1 << 10;

  private final int longBytes;
  private volatile @Nullable Task task;
  private volatile @Nullable Encoding encoding;

  public EncodedTask(Task task) {
    this.task = task;
    this.longBytes = 0;
  }

  private EncodedTask(Encoding encoding) {
    int frameBytes = encoding.frame == null ? 0 : encoding.frame.encodedBytes();
    boolean light = Math.max(frameBytes, encoding.rest.length) <= LIGHT_BYTES;
    this.encoding = encoding;
    Task read = light ? tryDecode(encoding) : null;
    this.task = read;
    this.longBytes = read != null ? 0 : Math.max(1, frameBytes + encoding.rest.length);
  }

  /** A task of another release is then declined, and does not spoil the rest of its message. */
  private static @Nullable Task tryDecode(Encoding encoding) {
    try {
      return decode(encoding);
    } catch (MalformedException _) {
      return null;
    }
  }

  /** A long task that came from another node is decoded only now, and may prove malformed. */
  public Task task() {
    Task known = task;
    if (known == null) {
      known = decode(requireNonNull(encoding));
      task = known;
    }
    return known;
  }

  /** The encoded size of a long or unreadable task from another node, and 0 for any other. */
  public int longBytes() {
    return longBytes;
  }

  @Override
  public String toString() {
    return task().toString();
  }

  /** What each item of a message takes for it, at most. */
  public int encodedBytes() {
    Encoding own = encoding();
    return (own.frame == null ? 0 : own.frame.encodedBytes()) + own.rest.length;
  }

  private Encoding encoding() {
    Encoding known = encoding;
    if (known == null) {
      known = encode(task());
      encoding = known;
    }
    return known;
  }

  private static void write(WireWriter out, EncodedTask encoded) {
    Encoding encoding = encoded.encoding();
    out.shared(RankFrame.CODEC, encoding.frame);
    out.bytes(encoding.rest);
  }

  private static EncodedTask read(WireReader in) {
    return new EncodedTask(new Encoding(in.shared(RankFrame.CODEC, RankFrame.class), in.bytes()));
  }

  private static Encoding encode(Task task) {
    var out = new WireWriter();
    out.shareStrings();
    if (!(task instanceof Task.Rank rank)) {
      TASK.write(out, task);
      return new Encoding(null, out.toByteArray());
    }
    var frame = RankFrame.of(rank);
    new ScoredQueryFormat.Writer(out, frame.fields(), rank.statistics())
        .write(rank.search().query());
    FLOOR.write(out, rank.floor());
    return new Encoding(frame, out.toByteArray());
  }

  private static Task decode(Encoding encoding) {
    var in = new WireReader(ByteBuffer.wrap(encoding.rest));
    in.shareStrings();
    Task task;
    if (encoding.frame == null) {
      task = TASK.read(in);
    } else {
      var reader = new ScoredQueryFormat.Reader(in, encoding.frame.fields());
      task = encoding.frame.around(reader.read(0), reader.holders(), FLOOR.read(in));
    }
    in.expectEnd();
    return task;
  }
}
