package quillstone.store.state;

/** A call named a shard that the node does not hold. */
public final class NotHeldException extends IllegalStateException {
  public NotHeldException(int shard) {
    super("shard " + shard + " is not held");
  }
}
