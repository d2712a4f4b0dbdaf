package quillstone.store.state;

/**
 * What some write buffers hold.
 *
 * @param openBytes the part of the bytes that is not frozen
 * @param tombstoneBytes the part that tombstones take
 */
record Buffered(long bytes, long openBytes, long tombstoneBytes, int documents) {
  static final Buffered NONE = new Buffered(0, 0, 0, 0);

  /** This sum, with one of its parts changed. */
  Buffered replacing(Buffered before, Buffered now) {
    return new Buffered(
        bytes - before.bytes + now.bytes,
        openBytes - before.openBytes + now.openBytes,
        tombstoneBytes - before.tombstoneBytes + now.tombstoneBytes,
        documents - before.documents + now.documents);
  }
}
