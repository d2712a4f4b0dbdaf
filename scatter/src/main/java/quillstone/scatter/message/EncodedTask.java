package quillstone.scatter.message;

import org.jspecify.annotations.Nullable;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;

/**
 * A task that is encoded once, however many nodes it goes to. A relay passes on the bytes that it
 * got. Thread-safe.
 */
public final class EncodedTask {
  private static final Codec<Task> PLAIN = Codec.of(Task.class);

  /** A task names each field for every word, and each word for every field and statistic. */
  private static final Codec<Task> TASK =
      Codec.of(
          (out, task) -> {
            out.shareStrings();
            PLAIN.write(out, task);
          },
          in -> {
            in.shareStrings();
            return PLAIN.read(in);
          });

  public static final Codec<EncodedTask> CODEC =
      Codec.of((out, task) -> out.bytes(task.bytes()), in -> new EncodedTask(in.bytes()));

  private final Task task;
  private volatile byte @Nullable [] encoded;

  public EncodedTask(Task task) {
    this.task = task;
  }

  private EncodedTask(byte[] encoded) {
    this.task = TASK.decode(encoded);
    this.encoded = encoded;
  }

  public Task task() {
    return task;
  }

  @Override
  public String toString() {
    return task.toString();
  }

  private byte[] bytes() {
    byte[] bytes = encoded;
    if (bytes == null) {
      bytes = TASK.encode(task);
      encoded = bytes;
    }
    return bytes;
  }
}
