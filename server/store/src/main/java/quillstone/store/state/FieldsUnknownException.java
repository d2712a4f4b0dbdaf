package quillstone.store.state;

/** A peer has given this node a put whose fields the controllers have yet to tell it of. */
public final class FieldsUnknownException extends RuntimeException {
  public FieldsUnknownException() {
    super("a document has fields that this node has yet to hear of from the controllers");
  }
}
