package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/**
 * A version in a row: a byte of flags, the external number, the stamp, and then whichever of the
 * epoch, the origin, the count of fields, the routing and the birth the flags name. Format 4 knew
 * only the first flag, so its rows read alike.
 */
public final class VersionCodec {
  private static final int TAKEN_DOWN = 1;
  private static final int HAS_EPOCH = 2;
  private static final int HAS_ORIGIN = 4;
  private static final int HAS_FIELDS = 8;
  private static final int HAS_ROUTING = 16;
  private static final int HAS_BIRTH = 32;

  /** It never goes with a routing, so no flags are {@link VersionTable#DOC_MARK}. */
  private static final int UNROUTED = 64;

  private static final int ALL_FLAGS =
      TAKEN_DOWN | HAS_EPOCH | HAS_ORIGIN | HAS_FIELDS | HAS_ROUTING | HAS_BIRTH | UNROUTED;

  /** Twelve numbers, of at most ten bytes each, and the length of a routing. */
  private static final int MAX_BYTES = 125;

  private VersionCodec() {}

  public static byte[] encode(Version version) {
    String routing = version.routing();
    byte[] bytes = new byte[MAX_BYTES + (routing == null ? 0 : routing.getBytes(UTF_8).length)];
    var out = new ByteArrayDataOutput(bytes);
    try {
      write(version, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(bytes, out.getPosition());
  }

  static void write(Version version, DataOutput out) throws IOException {
    Stamp origin = version.origin();
    Stamp born = version.born();
    out.writeVInt(
        (version.takenDown() ? TAKEN_DOWN : 0)
            | (version.epoch() != 0 ? HAS_EPOCH : 0)
            | (origin != null ? HAS_ORIGIN : 0)
            | (version.fields() != 0 ? HAS_FIELDS : 0)
            | (version.routing() != null ? HAS_ROUTING : 0)
            | (born != null ? HAS_BIRTH : 0)
            | (version.unrouted() ? UNROUTED : 0));
    out.writeZLong(version.external());
    writeStamp(version.stamp(), out);
    if (version.epoch() != 0) {
      // An epoch is an earlier view, so the distance is short even where views are large.
      out.writeZLong(version.stamp().view() - version.epoch());
    }
    if (origin != null) {
      writeStamp(origin, out);
    }
    if (version.fields() != 0) {
      out.writeVInt(version.fields());
    }
    if (version.routing() != null) {
      out.writeString(version.routing());
    }
    if (born != null) {
      out.writeZLong(born.view());
      out.writeZLong(born.clock());
    }
  }

  public static Version read(ByteArrayDataInput in) {
    try {
      int flags = in.readVInt();
      long external = in.readZLong();
      Stamp stamp = readStamp(in);
      long epoch = (flags & HAS_EPOCH) == 0 ? 0 : stamp.view() - in.readZLong();
      Stamp origin = (flags & HAS_ORIGIN) == 0 ? null : readStamp(in);
      int fields = (flags & HAS_FIELDS) == 0 ? 0 : in.readVInt();
      String routing = (flags & HAS_ROUTING) == 0 ? null : readRouting(in);
      Stamp born = (flags & HAS_BIRTH) == 0 ? null : new Stamp(in.readZLong(), in.readZLong(), 0);
      return new Version(
          (flags & TAKEN_DOWN) != 0,
          epoch,
          external,
          stamp,
          origin,
          fields,
          routing,
          born,
          (flags & UNROUTED) != 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The bytes may be damaged, so the length is checked before it takes any memory. */
  private static String readRouting(ByteArrayDataInput in) throws IOException {
    int length = in.readVInt();
    Objects.checkFromIndexSize(in.getPosition(), length, in.length());
    byte[] bytes = new byte[length];
    in.readBytes(bytes, 0, length);
    return new String(bytes, UTF_8);
  }

  static boolean mayBeginWith(int firstByte) {
    return (firstByte & ~ALL_FLAGS) == 0
        && ((firstByte & UNROUTED) == 0 || (firstByte & (TAKEN_DOWN | HAS_ROUTING)) == 0);
  }

  private static void writeStamp(Stamp stamp, DataOutput out) throws IOException {
    out.writeZLong(stamp.view());
    out.writeZLong(stamp.clock());
    out.writeLong(stamp.unique());
  }

  private static Stamp readStamp(ByteArrayDataInput in) throws IOException {
    return new Stamp(in.readZLong(), in.readZLong(), in.readLong());
  }
}
