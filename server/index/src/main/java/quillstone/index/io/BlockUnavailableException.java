package quillstone.index.io;

/** A block is not in memory, and cannot be read at present. That says nothing against its file. */
public final class BlockUnavailableException extends RuntimeException {
  public BlockUnavailableException(String message) {
    super(message, null, false, false);
  }
}
