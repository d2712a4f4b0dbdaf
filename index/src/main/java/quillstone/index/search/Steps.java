package quillstone.index.search;

import java.io.IOException;

/** Work that comes in pieces of about a millisecond or less. */
interface Steps {
  Steps NONE = () -> false;

  /** Does the next piece, and says whether more may be left. */
  boolean next() throws IOException;
}
