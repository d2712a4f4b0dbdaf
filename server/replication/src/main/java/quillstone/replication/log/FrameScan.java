package quillstone.replication.log;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import quillstone.replication.log.LogFormat.Damaged;
import quillstone.replication.log.LogFormat.NoHeader;
import quillstone.replication.log.LogFormat.Partial;
import quillstone.replication.log.LogFormat.Whole;

/** Finds every sound frame in one file of the log, a few megabytes at a time. */
public abstract class FrameScan {
  private static final int CHUNK_BYTES = 4 << 20;

  private boolean seeking;

  /** Reads so many bytes, and fewer only at the end of the file. */
  protected abstract void read(long offset, int length, Consumer<byte[]> then);

  /** A frame that has no seal was written by an earlier release. */
  protected abstract void found(Frame frame, boolean sealed);

  protected abstract void damagedAt(long offset);

  /** The file ends within a frame that begins here. */
  protected void tornAt(long offset) {}

  /** It has passed bytes that are neither zeros nor in a sound frame, and so may be any text. */
  protected void scrap() {}

  /** Comes after each few frames, and before the end. */
  protected abstract void pause(Runnable resume);

  public final void start(Runnable onEnd) {
    scan(0, CHUNK_BYTES, onEnd);
  }

  private void scan(long offset, int length, Runnable onEnd) {
    read(offset, length, chunk -> pause(parse(offset, chunk, chunk.length < length, onEnd)));
  }

  /** Returns what to do next. */
  private Runnable parse(long offset, byte[] chunk, boolean lastChunk, Runnable onEnd) {
    var bytes = ByteBuffer.wrap(chunk);
    while (true) {
      long at = offset + bytes.position();
      switch (seeking ? LogFormat.seek(bytes) : LogFormat.parse(bytes)) {
        case Whole(Frame frame, boolean sealed) -> found(frame, sealed);
        case Partial(int neededBytes) -> {
          if (lastChunk && seeking) {
            skip(bytes, bytes.remaining());
          } else if (lastChunk && bytes.hasRemaining()) {
            tornAt(at);
          }
          return lastChunk ? onEnd : () -> scan(at, Math.max(neededBytes, CHUNK_BYTES), onEnd);
        }
        case Damaged(int skipped) -> {
          damagedAt(at);
          skip(bytes, skipped);
        }
        case NoHeader _ -> {
          damagedAt(at);
          seeking = true;
          skip(bytes, 1);
        }
      }
    }
  }

  private void skip(ByteBuffer bytes, int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= bytes.get();
    }
    if (bits != 0) {
      scrap();
    }
  }
}
