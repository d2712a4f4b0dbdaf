package quillstone.store.copy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.store.disk.CheckedBytes;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCodec;
import quillstone.store.disk.VersionKey;

/** One piece of an export. Its checksum covers the shards and the piece's number too. */
record ShardPiece(Kind kind, byte[] bytes, int length) {
  private static final int FRAME_BYTES = 1 + Integer.BYTES;

  /** What the bytes are. A kind is sent as its place in this list. */
  enum Kind {
    LOOSE_VERSIONS,
    PART_OF_SEGMENT,
    END_OF_SEGMENT,
    END_OF_EXPORT;

    static final List<Kind> ALL = List.of(values());
  }

  static void append(StoredVersion stored, DataOutputStream out) throws IOException {
    for (byte[] part :
        List.of(stored.key().id(), VersionCodec.encode(stored.version()), stored.body())) {
      out.writeInt(part.length);
      out.write(part);
    }
    out.writeInt(stored.key().shard());
  }

  static ShardPiece decode(ShardSet shards, int number, byte[] piece) throws IOException {
    int length = piece.length - FRAME_BYTES;
    if (length < 0
        || ByteBuffer.wrap(piece).getInt(length + 1) != sum(piece, shards, number)
        || Byte.toUnsignedInt(piece[length]) >= Kind.ALL.size()) {
      throw new IOException("piece " + number + " of shards " + shards + " is damaged");
    }
    return new ShardPiece(Kind.ALL.get(piece[length]), piece, length);
  }

  byte[] encode(ShardSet shards, int number) {
    var out = ByteBuffer.allocate(length + FRAME_BYTES);
    out.put(bytes, 0, length).put((byte) Kind.ALL.indexOf(kind));
    return out.putInt(sum(out.array(), shards, number)).array();
  }

  /** The versions that were {@linkplain #append appended}. */
  List<Change> changes() {
    var changes = new ArrayList<Change>();
    for (var in = ByteBuffer.wrap(bytes, 0, length); in.hasRemaining(); ) {
      byte[] id = readBytes(in);
      Version version = VersionCodec.read(new ByteArrayDataInput(readBytes(in)));
      byte[] body = readBytes(in);
      changes.add(new Change(new VersionKey(in.getInt(), id).toKey(), version, body));
    }
    return changes;
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }

  private static int sum(byte[] piece, ShardSet shards, int number) {
    int ofShards = Arrays.hashCode(shards.stream().toArray());
    return CheckedBytes.sum(
        piece, piece.length - Integer.BYTES, (long) ofShards << Integer.SIZE | number);
  }
}
