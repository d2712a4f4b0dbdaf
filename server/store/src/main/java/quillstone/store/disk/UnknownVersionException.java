package quillstone.store.disk;

import java.io.IOException;

/** A file is sound, but of a format that this release does not read. */
public final class UnknownVersionException extends IOException {
  UnknownVersionException(String file, int found, int known) {
    super(
        "%s has format version %d, and this release writes version %d"
            .formatted(file, found, known));
  }
}
