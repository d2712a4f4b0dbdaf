package quillstone.records.listing;

import quillstone.model.wire.Tag;

/** Which ids a listing wants. */
public enum Selection {
  /** Documents, deletion records and takedowns. */
  @Tag(0)
  EVERYTHING,
  @Tag(1)
  TAKEDOWNS
}
