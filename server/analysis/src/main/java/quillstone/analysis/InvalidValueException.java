package quillstone.analysis;

import static java.util.Objects.requireNonNull;

/** A source or a value does not fit the mapping. The message tells its sender what to fix. */
public final class InvalidValueException extends RuntimeException {
  public InvalidValueException(String message) {
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
