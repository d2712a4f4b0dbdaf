package quillstone.testkit.world;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/** Shards of a {@link MemoryStore} on their way to another, as one checksummed file. */
final class MemoryCopy {
  /** As a real store does, it takes only some of many shards. */
  private static final int SHARDS_AT_ONCE = 3;

  private static final Codec<Shards> SHARDS = Codec.of(Shards.class);
  private static final Codec<Sealed> SEALED = Codec.of(Sealed.class);

  record Shard(int number, List<Change> changes, List<Key> texts) {}

  record Shards(List<Shard> list) {}

  record Sealed(byte[] contents, long checksum) {}

  private MemoryCopy() {}

  static ShardExport export(
      MemoryStore store, ShardSet wanted, int pieceBytes, Function<ShardSet, List<Key>> texts) {
    ShardSet shards = ShardSet.of(wanted.stream().limit(SHARDS_AT_ONCE).toArray());
    List<Shard> list =
        shards.stream()
            .mapToObj(
                shard -> new Shard(shard, store.contents(shard), texts.apply(ShardSet.of(shard))))
            .toList();
    byte[] contents = SHARDS.encode(new Shards(list));
    byte[] file = SEALED.encode(new Sealed(contents, checksum(contents)));
    return new ShardExport() {
      private int sent;
      private boolean closed;

      @Override
      public Contents contents() {
        return new Contents(shards, file.length, 2L * file.length);
      }

      @Override
      public CompletableFuture<Piece> next() {
        if (closed) {
          return CompletableFuture.failedFuture(new IOException("the export is closed"));
        }
        int from = sent;
        sent += Math.min(pieceBytes, file.length - from);
        var piece = new Piece(Arrays.copyOfRange(file, from, sent), sent == file.length);
        return store.later(() -> piece);
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  static ShardImport receive(
      MemoryStore store,
      ShardSet shards,
      Function<Drive.Operation, CompletableFuture<Void>> durably) {
    var file = new ByteArrayOutputStream();
    return new ShardImport() {
      @Override
      public CompletableFuture<Void> write(byte[] piece) {
        file.writeBytes(piece);
        return durably.apply(() -> {});
      }

      @Override
      public CompletableFuture<Void> finish() {
        byte[] whole = file.toByteArray();
        return durably.apply(
            () ->
                decode(shards, whole)
                    .forEach(shard -> store.replace(shard.number, shard.changes, shard.texts)));
      }

      @Override
      public void abort() {
        file.reset();
      }
    };
  }

  private static List<Shard> decode(ShardSet shards, byte[] file) throws IOException {
    try {
      Sealed sealed = SEALED.decode(file);
      List<Shard> list = SHARDS.decode(sealed.contents).list;
      if (sealed.checksum != checksum(sealed.contents)
          || !ShardSet.of(list, Shard::number).equals(shards)) {
        throw new MalformedException("other shards, or a wrong checksum");
      }
      return list;
    } catch (MalformedException e) {
      throw new IOException("the copy of shards " + shards + " is damaged", e);
    }
  }

  private static long checksum(byte[] bytes) {
    var crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }
}
