package quillstone.model.document;

/**
 * A client's write, already validated.
 *
 * @param externalVersion the caller's own version, which must exceed the stored one, or 0 for none.
 *     A takedown with one replaces the receipt of a takedown with a lower one.
 * @param body as in {@link Change}
 */
public record Write(Action action, String id, long externalVersion, byte[] body) {}
