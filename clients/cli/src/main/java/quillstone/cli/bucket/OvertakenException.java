package quillstone.cli.bucket;

import java.io.IOException;

/** Says that another command took the turn of one that stalled, whose write may have come last. */
public final class OvertakenException extends IOException {
  private static final long serialVersionUID = 1;

  OvertakenException(Location.InBucket object) {
    super(object + " was written by another command meanwhile");
  }
}
