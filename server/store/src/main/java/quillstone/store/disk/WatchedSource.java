package quillstone.store.disk;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import quillstone.index.io.ByteSource;

/**
 * Notes whether any read of a file has failed. The readers of a damaged file skip what they cannot
 * use, for whatever reason, so only this can tell whether what they skipped was really wrong.
 */
final class WatchedSource implements ByteSource {
  private final ByteSource file;
  private volatile boolean failed;

  WatchedSource(ByteSource file) {
    this.file = file;
  }

  boolean hasFailed() {
    return failed;
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public void read(long offset, int bytes, Route route, Consumer<MemorySegment> action)
      throws IOException {
    try {
      file.read(offset, bytes, route, action);
    } catch (IOException e) {
      failed = true;
      throw e;
    }
  }
}
