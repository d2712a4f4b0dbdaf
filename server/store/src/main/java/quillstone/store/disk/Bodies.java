package quillstone.store.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Compresses sources without a dictionary. */
public final class Bodies {
  private static final PerThread<ZstdCompressCtx> PACKER =
      new PerThread<>(() -> new ZstdCompressCtx().setLevel(1));
  private static final PerThread<ZstdDecompressCtx> UNPACKER =
      new PerThread<>(ZstdDecompressCtx::new);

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
