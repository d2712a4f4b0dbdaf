package quillstone.engine.store.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Compresses sources without a dictionary. */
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

  static byte[] pack(byte[] source) {
    return PACKER.get().compress(source);
  }

  public static byte[] unpack(byte[] packed) {
    return packed.length == 0
        ? packed
        : UNPACKER.get().decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
  }
}
