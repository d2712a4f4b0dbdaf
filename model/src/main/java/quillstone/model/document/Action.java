package quillstone.model.document;

/** What a write does. */
public enum Action {
  PUT,
  DELETE,
  TAKEDOWN
}
