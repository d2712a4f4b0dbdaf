package quillstone.model.store;

import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.ShardSet;

/**
 * Some shards at one moment, as a stream of pieces for a {@link ShardImport}. Until it has ended or
 * is closed, the files that it has yet to read stay on the disk, and erasure waits. Any thread may
 * call it, and no call blocks.
 */
public interface ShardExport extends AutoCloseable {
  /**
   * What the receiver can take.
   *
   * @param pieceBytes about the size of a piece, unless one document is larger
   * @param rewriteHeapBytes see {@link ShardStore#rewriteHeapBytes}
   */
  record Limits(int pieceBytes, long rewriteHeapBytes) {}

  /**
   * What the stream holds.
   *
   * @param bytes about the disk that it will take
   * @param erasureBytes what the receiver's {@link ShardStore#erasureBytes} will then be at least
   */
  record Contents(ShardSet shards, long bytes, long erasureBytes) {}

  /** Some bytes of the stream. */
  record Piece(byte[] bytes, boolean last) {}

  Contents contents();

  /** The next piece, which may take minutes. Ask for one at a time. */
  CompletableFuture<Piece> next();

  @Override
  void close();
}
