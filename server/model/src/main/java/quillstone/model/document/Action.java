package quillstone.model.document;

import quillstone.model.wire.Tag;

/** What a write does. */
public enum Action {
  @Tag(0)
  PUT,
  @Tag(1)
  DELETE,
  @Tag(2)
  TAKEDOWN
}
