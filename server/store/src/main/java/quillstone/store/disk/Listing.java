package quillstone.store.disk;

import quillstone.model.document.Version;

/** The kinds of version that can be listed without reading any others. */
public enum Listing {
  ALL,
  TAKEDOWNS,
  /** Takedowns whose receipts do not say erased yet. */
  OPEN_TAKEDOWNS;

  public boolean includes(Version version) {
    return switch (this) {
      case ALL -> true;
      case TAKEDOWNS -> version.takenDown();
      case OPEN_TAKEDOWNS -> version.hasOpenReceipt();
    };
  }
}
