package quillstone.engine.store.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/**
 * Compresses each body on its own, once, so that flushes and merges only copy bytes and a fetch
 * unpacks one document.
 */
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

  public static byte[] pack(byte[] body) {
    return body.length == 0 ? body : PACKER.get().compress(body);
  }

  public static byte[] unpack(byte[] packed) {
    return packed.length == 0
        ? packed
        : UNPACKER.get().decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
  }
}
