package quillstone.index.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/**
 * Compresses each body on its own, once, so that folds and merges only copy bytes and a fetch
 * unpacks one document. A packed body carries its own checksum.
 */
public final class Bodies {
  private static final ThreadLocal<ZstdCompressCtx> PACKER =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1).setChecksum(true));
  private static final ThreadLocal<ZstdDecompressCtx> UNPACKER =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Bodies() {}

  public static byte[] pack(byte[] body) {
    return body.length == 0 ? body : PACKER.get().compress(body);
  }

  static byte[] unpack(byte[] packed) {
    return packed.length == 0
        ? packed
        : UNPACKER.get().decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
  }
}
