package quillstone.model.document;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of one id.
 *
 * @param body the JSON source of a put, the JSON receipt of a takedown, and empty for a delete
 */
public record Change(Key key, Version version, byte[] body) {
  /** The state of an id that was never written. */
  public static Change absent(Key key) {
    return new Change(key, Version.NONE, new byte[0]);
  }

  public Action action() {
    if (version.takenDown()) {
      return Action.TAKEDOWN;
    }
    return body.length == 0 ? Action.DELETE : Action.PUT;
  }

  /** This change, with the other's external number if it {@linkplain Version#outlasts must}. */
  public Change outlasting(Version other) {
    return version.outlasts(other)
        ? new Change(key, new Version(false, other.external(), version.stamp()), body)
        : this;
  }

  /** That of its document. A deletion record's is no longer the id's. */
  public @Nullable String routing() {
    return action() == Action.PUT ? version.routing() : null;
  }

  /** Whether the two have the same source and routing. */
  public boolean hasDocumentOf(Change other) {
    return Arrays.equals(body, other.body) && Objects.equals(routing(), other.routing());
  }

  /** About what its id, routing and body take in memory. */
  public long textBytes() {
    return (long) body.length + key.id().length() + version.routingBytes();
  }

  public Change shifted(int by) {
    return new Change(key.shifted(by), version, body);
  }

  public Head head() {
    return new Head(key, version, action() == Action.PUT);
  }
}
