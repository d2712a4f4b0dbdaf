package quillstone.model.document;

import quillstone.model.wire.Added;

/**
 * A client's write, already validated.
 *
 * @param externalVersion the caller's own version, which must exceed the stored one, or 0 for none.
 *     A takedown with one replaces the receipt of a takedown with a lower one.
 * @param body as in {@link Change}
 * @param restored whether this is a backup's put or deletion record, which yields to what clients
 *     have written
 * @param fields see {@link Version#fields}
 */
public record Write(
    Action action,
    String id,
    long externalVersion,
    byte[] body,
    boolean restored,
    @Added(1) int fields) {
  public Write {
    if (restored && action == Action.TAKEDOWN) {
      throw new IllegalArgumentException("a takedown yields to nothing");
    }
  }

  public Write(Action action, String id, long externalVersion, byte[] body) {
    this(action, id, externalVersion, body, false, 0);
  }

  /** Whether it is a client's put or delete with no version of its own. */
  public boolean isPlain() {
    return action != Action.TAKEDOWN && externalVersion == 0 && !restored;
  }

  public Write asRestored() {
    return new Write(action, id, externalVersion, body, true, fields);
  }

  /** This write, as validated against a mapping of so many fields. */
  public Write withFields(int count) {
    return new Write(action, id, externalVersion, body, restored, count);
  }
}
