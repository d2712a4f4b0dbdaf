package quillstone.records.listing;

import quillstone.model.wire.Tag;

/** Which ids a listing wants. */
public enum Selection {
  /** Documents, deletion records and takedowns. */
  @Tag(0)
  EVERYTHING,
  @Tag(1)
  TAKEDOWNS,
  /** The takedowns whose receipts do not say yet that the text is erased. */
  @Tag(2)
  UNERASED
}
