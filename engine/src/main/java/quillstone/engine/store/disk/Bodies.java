package quillstone.engine.store.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Arrays;

/** Compresses blocks of sources. */
public final class Bodies {
  private static final ThreadLocal<ZstdCompressCtx> PACKER =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
  private static final ThreadLocal<ZstdDecompressCtx> UNPACKER =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Bodies() {}

  /** Loads the native library now, so that a failure stops the start and not a write. */
  public static void load() {
    com.github.luben.zstd.util.Native.load();
  }

  static byte[] pack(byte[] bytes, int from, int length) {
    byte[] packed = new byte[Math.toIntExact(Zstd.compressBound(length))];
    int size = PACKER.get().compressByteArray(packed, 0, packed.length, bytes, from, length);
    return Arrays.copyOf(packed, size);
  }

  static int unpackedBytes(byte[] packed) {
    return Math.toIntExact(Zstd.getFrameContentSize(packed));
  }

  public static byte[] unpack(byte[] packed) {
    return packed.length == 0 ? packed : UNPACKER.get().decompress(packed, unpackedBytes(packed));
  }
}
