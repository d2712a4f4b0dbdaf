package quillstone.index.io;

/** A section is not as it was written. Nothing was answered from the damaged part. */
public final class CorruptSectionException extends RuntimeException {
  public CorruptSectionException(String message) {
    super(message);
  }
}
