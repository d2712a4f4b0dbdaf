package quillstone.records.reindex;

import java.util.Arrays;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Scope;

/**
 * One id's state in the source of a copy and in its target, and which of the two is to stand. Views
 * order two collections' writes only across a view that both were moved to, as an edge's all are.
 */
record Comparison(Copy edge, Change original, Change held) {
  /** What the target needs. */
  enum Need {
    NOTHING,
    /** It has the same document, but only a write stops a slower copier with an older one. */
    REWRITE,
    COPY,
    /** Both have been written, and the target's may be the later. */
    DECISION
  }

  /** Replaces just what the target was seen to have. An external version is never lowered. */
  static Write replacing(int source, Change original, Change held) {
    return replacing(source, original, original.version().external(), held);
  }

  static Write replacing(int source, Change original, long external, Change held) {
    return new Write(
            original.action(),
            original.key().id(),
            external > held.version().external() ? external : 0,
            original.body())
        .onCondition(new Condition.Copies(held.version().writeId(), source));
  }

  /** For a reindex that would replace what the target has. */
  Need toReindex() {
    if (!(isOwn() || isThirds()) || original.version().external() > held.version().external()) {
      return Need.COPY;
    }
    if (viewOf(held) >= edge.begun()) {
      // A client's stands as if it had been written just after the copy.
      return isOwn() ? Need.NOTHING : Need.COPY;
    }
    return viewOf(held) < edge.ownSince() ? Need.COPY : Need.DECISION;
  }

  /**
   * For a name that is to pass.
   *
   * @param inService whether clients rely on the target already
   * @param late whether the original was written since the copy began, whatever its stamp says
   */
  Need toCatchUp(boolean inService, boolean late) {
    if (held.version().takenDown() || original.version().equals(Version.NONE)) {
      return Need.NOTHING;
    }
    if (original.version().takenDown()) {
      return Need.COPY;
    }
    boolean mayBeStale =
        held.version().equals(Version.NONE) || (isThirds() && edge.scope() != Scope.RECENT);
    if (!mayBeStale && (original.version().isCopiedFrom(edge.target()) || isReplacedSinceSwap())) {
      return Need.NOTHING;
    }
    return late || viewOf(original) >= edge.since() ? forRecent(inService) : forEarly();
  }

  /**
   * Whether the target has a document from elsewhere, or from before, that the source never had.
   */
  boolean isLeftover() {
    return held.action() == Action.PUT
        && original.version().equals(Version.NONE)
        && (isThirds() || (isOwn() && !isNew()));
  }

  /** Whether the target's has been written since a swap that the original came before. */
  boolean isReplacedSinceSwap() {
    return !isSources() && viewOf(original) < edge.swapped() && viewOf(held) >= edge.swapped();
  }

  private Need forRecent(boolean inService) {
    long external = original.version().external();
    boolean outranks = isOwn() && external != 0 && held.version().external() > external;
    // A noop stores an early write again under a new ballot, just as an update stores a new one.
    boolean mayBeNoop =
        isOwn()
            && original.version().plainStamp().view() < edge.since()
            && original.version().hasBallot();
    if ((inService || outranks || mayBeNoop) && !isSources() && isNew()) {
      return unlessSame(Need.DECISION);
    }
    if (isSame()) {
      return Need.REWRITE;
    }
    boolean trimmedLater =
        !edge.whole()
            && isSources()
            && viewOf(original) < edge.begun()
            && viewOf(held) >= edge.begun();
    return trimmedLater ? Need.NOTHING : Need.COPY;
  }

  private Need forEarly() {
    boolean stands = edge.scope() == Scope.RECENT ? isOwn() || isThirds() : isOwn() && isNew();
    if (stands) {
      return Need.NOTHING;
    }
    if (isOwn() && viewOf(held) >= edge.ownSince()) {
      return unlessSame(Need.DECISION);
    }
    boolean leftOut = !edge.whole() && (held.action() != Action.PUT || isSources());
    return leftOut ? Need.NOTHING : unlessSame(Need.COPY);
  }

  /** Whether the target's has been written since the copy began, and not reached the source. */
  private boolean isNew() {
    return viewOf(held) >= edge.since() && held.version().begunBy() >= edge.ownSince();
  }

  private Need unlessSame(Need need) {
    return isSame() ? Need.NOTHING : need;
  }

  boolean isSame() {
    return Arrays.equals(original.body(), held.body())
        && held.version().external() >= original.version().external();
  }

  /** Whether a client wrote what the target has. */
  private boolean isOwn() {
    return !held.version().equals(Version.NONE)
        && !held.version().takenDown()
        && !held.version().isCopied();
  }

  private boolean isSources() {
    return held.version().isCopiedFrom(edge.source());
  }

  private boolean isThirds() {
    return held.version().isCopied() && !isSources();
  }

  static long viewOf(Change change) {
    return change.version().latestStamp().view();
  }
}
