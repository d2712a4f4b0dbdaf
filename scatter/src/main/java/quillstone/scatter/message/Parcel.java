package quillstone.scatter.message;

import org.jspecify.annotations.Nullable;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;

/** A task that is encoded once, however many nodes it goes to. Thread-safe. */
public final class Parcel {
  private static final Codec<Task> TASK = Codec.of(Task.class);

  public static final Codec<Parcel> CODEC =
      Codec.of((out, parcel) -> out.bytes(parcel.bytes()), in -> new Parcel(in.bytes()));

  private final Task task;
  private volatile byte @Nullable [] encoded;

  public Parcel(Task task) {
    this.task = task;
  }

  private Parcel(byte[] encoded) {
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
