package quillstone.model.document;

/**
 * A change without its body.
 *
 * @param live whether a document exists at this version
 */
public record Head(Key key, Version version, boolean live) {
  /** The head of an id that was never written. */
  public static Head absent(Key key) {
    return new Head(key, Version.NONE, false);
  }

  /** See {@link Version#withoutRouting}. */
  public Head withoutRouting() {
    return version.routing() == null ? this : new Head(key, version.withoutRouting(), live);
  }
}
