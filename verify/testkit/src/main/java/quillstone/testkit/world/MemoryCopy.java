package quillstone.testkit.world;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/** A shard of a {@link MemoryStore} on its way to another, as one checksummed file. */
final class MemoryCopy {
  private static final String FILE = "changes";
  private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);
  private static final Codec<Sealed> SEALED = Codec.of(Sealed.class);

  record Contents(int shard, List<Change> changes, List<Key> texts) {}

  record Sealed(byte[] contents, long checksum) {}

  private MemoryCopy() {}

  static ShardExport export(MemoryStore store, int shard, List<Change> changes, List<Key> texts) {
    byte[] contents = CONTENTS.encode(new Contents(shard, changes, texts));
    byte[] file = SEALED.encode(new Sealed(contents, checksum(contents)));
    return new ShardExport() {
      @Override
      public List<FileInfo> files() {
        return List.of(new FileInfo(FILE, file.length));
      }

      @Override
      public CompletableFuture<byte[]> read(String name, long offset, int length) {
        int from = Math.clamp(offset, 0, file.length);
        int end = from + Math.min(length, file.length - from);
        return store.later(() -> Arrays.copyOfRange(file, from, end));
      }

      @Override
      public void close() {}
    };
  }

  static ShardImport receive(
      MemoryStore store, int shard, Function<Drive.Operation, CompletableFuture<Void>> durably) {
    var file = new ByteArrayOutputStream();
    return new ShardImport() {
      @Override
      public CompletableFuture<Void> write(String name, byte[] bytes) {
        file.writeBytes(bytes);
        return durably.apply(() -> {});
      }

      @Override
      public CompletableFuture<Void> finish() {
        byte[] whole = file.toByteArray();
        return durably.apply(
            () -> {
              Contents contents = decode(shard, whole);
              store.replace(shard, contents.changes, contents.texts);
            });
      }

      @Override
      public void abort() {
        file.reset();
      }
    };
  }

  private static Contents decode(int shard, byte[] file) throws IOException {
    try {
      Sealed sealed = SEALED.decode(file);
      Contents contents = CONTENTS.decode(sealed.contents);
      if (sealed.checksum != checksum(sealed.contents) || contents.shard != shard) {
        throw new MalformedException("another shard, or a wrong checksum");
      }
      return contents;
    } catch (MalformedException e) {
      throw new IOException("the copy of shard " + shard + " is damaged", e);
    }
  }

  private static long checksum(byte[] bytes) {
    var crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }
}
