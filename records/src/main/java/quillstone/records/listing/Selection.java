package quillstone.records.listing;

/** Which ids a listing wants. */
public enum Selection {
  /** Documents, deletion records and takedowns. */
  EVERYTHING,
  TAKEDOWNS,
  /** The takedowns whose receipts do not say yet that the text is erased. */
  UNERASED
}
