package quillstone.store.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.store.disk.CheckedBytes;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCodec;
import quillstone.store.disk.VersionKey;

/**
 * One file of an export: some versions, whether they are the last, and a checksum that covers the
 * shard and the piece's number too. Its size is known without reading any body.
 */
record ShardPiece(List<Change> changes, boolean last) {
  static final int FRAME_BYTES = 1 + Integer.BYTES;

  /** Of an id, a version and a body. */
  private static final int LENGTHS_BYTES = 3 * Integer.BYTES;

  static int bytesOf(StoredVersion version) {
    return LENGTHS_BYTES
        + version.key().id().length
        + VersionCodec.encode(version.version()).length
        + version.content().bodyBytes();
  }

  static byte[] encode(int shard, int number, List<StoredVersion> versions, boolean last) {
    var out =
        ByteBuffer.allocate(versions.stream().mapToInt(ShardPiece::bytesOf).sum() + FRAME_BYTES);
    for (StoredVersion stored : versions) {
      byte[] version = VersionCodec.encode(stored.version());
      out.putInt(stored.key().id().length).put(stored.key().id());
      out.putInt(version.length).put(version);
      out.putInt(stored.content().bodyBytes()).put(stored.body());
    }
    out.put((byte) (last ? 1 : 0));
    return out.putInt(sum(out.array(), shard, number)).array();
  }

  static ShardPiece decode(int shard, int number, byte[] bytes) throws IOException {
    var in = ByteBuffer.wrap(bytes);
    if (bytes.length < FRAME_BYTES
        || in.getInt(bytes.length - Integer.BYTES) != sum(bytes, shard, number)) {
      throw new IOException("piece " + number + " of shard " + shard + " is damaged");
    }
    var changes = new ArrayList<Change>();
    while (in.remaining() > FRAME_BYTES) {
      Key key = new VersionKey(shard, readBytes(in)).toKey();
      Version version = VersionCodec.read(new ByteArrayDataInput(readBytes(in)));
      changes.add(new Change(key, version, readBytes(in)));
    }
    return new ShardPiece(changes, in.get() == 1);
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }

  private static int sum(byte[] piece, int shard, int number) {
    return CheckedBytes.sum(
        piece, piece.length - Integer.BYTES, (long) number * ShardSet.MAX_SHARDS + shard);
  }
}
