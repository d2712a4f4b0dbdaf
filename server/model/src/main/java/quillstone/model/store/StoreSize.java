package quillstone.model.store;

/**
 * How much one store holds, or several together.
 *
 * @param deleted the documents that are replaced or deleted, and still take room
 * @param bytes of the segments on disk
 */
public record StoreSize(long documents, long deleted, long segments, long bytes) {
  public static final StoreSize NONE = new StoreSize(0, 0, 0, 0);

  public StoreSize plus(StoreSize other) {
    return new StoreSize(
        documents + other.documents,
        deleted + other.deleted,
        segments + other.segments,
        bytes + other.bytes);
  }

  public StoreSize times(double share) {
    return new StoreSize(
        Math.round(documents * share),
        Math.round(deleted * share),
        Math.round(segments * share),
        Math.round(bytes * share));
  }
}
