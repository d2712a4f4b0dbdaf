package quillstone.records.reindex;

import org.jspecify.annotations.Nullable;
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
 *
 * <p>A noop keeps a version's write id and raises its view, and so may a read. So the id never
 * shows that no client has chosen the version since, nor the view that its text is new.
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

  /** Which of the two the other is a copy of, or has been retired for. */
  enum Leader {
    SOURCE,
    TARGET,
    UNKNOWN
  }

  /** Replaces just what the target was seen to have. An external version is never lowered. */
  static Write replacing(int source, Change original, Change held) {
    return replacing(source, original, original.version().external(), held);
  }

  static Write replacing(int source, Change original, long external, Change held) {
    boolean raises = external > held.version().external();
    boolean madeUp =
        original.version().external() == 0 && (raises || held.version().hasMadeUpNumber(source));
    return Write.copying(original, raises ? external : 0)
        .onCondition(new Condition.Copies(held.version().writeId(), source, madeUp));
  }

  /**
   * For a reindex that would replace what the target has.
   *
   * @param alongside whether that came from another of the same reindex's sources
   */
  Need toReindex(boolean alongside) {
    if (hasLostNumber() && original.version().external() != 0) {
      return Need.DECISION;
    }
    if (!(isOwn() || isThirds()) || outranks(original, held)) {
      return Need.COPY;
    }
    if (edge.beganSince(held.version(), edge.begun())) {
      return Need.NOTHING; // It stands as if it had been written just after the copy.
    }
    if (isThirds()
        && (edge.ownSince() >= edge.begun() || (alongside && viewOf(held) >= edge.begun()))) {
      return Need.COPY;
    }
    return isUnseen() ? Need.DECISION : Need.COPY;
  }

  /**
   * For a name that is to pass.
   *
   * @param inService whether clients rely on the target already
   * @param leader whose writes stand against a noop in the other
   * @param late whether the original was written since the copy began, whatever its stamp says
   */
  Need toCatchUp(boolean inService, Leader leader, boolean late) {
    if (held.version().takenDown() || original.version().equals(Version.NONE)) {
      return Need.NOTHING;
    }
    if (original.version().takenDown()) {
      return Need.COPY;
    }
    boolean mayBeStale = held.version().equals(Version.NONE) || mayBeFromElsewhere();
    boolean prevails = leader == Leader.TARGET;
    Need need;
    if (!mayBeStale && isReplacedSinceSwap()) {
      need = prevails ? Need.NOTHING : unlessStoredSince(edge.swapped());
    } else if (!mayBeStale && original.version().isCopiedFrom(edge.target())) {
      need = prevails ? Need.NOTHING : forReturned();
    } else if (!late && isLatestReindexes()) {
      need = Need.NOTHING;
    } else {
      need = late || isRecent() ? forRecent(inService, leader) : forEarly(inService);
    }
    if (need == Need.NOTHING && lacksNumberOfDelete()) {
      return Need.REWRITE;
    }
    return need == Need.COPY && wouldLendNumber() ? Need.DECISION : need;
  }

  /**
   * Whether the target's document is another routing's, which the source has never had.
   *
   * @param back the edge from the target to the source, if there is one
   */
  boolean wouldDisplace(@Nullable Copy back) {
    Write asClient = Write.copying(original, 0).withRouting(original.version().routing());
    return asClient.conflictWith(held.head()) != null && !hasBeenInSource(back);
  }

  /** Whether the source has supplied the target's version, or has got it from there. */
  boolean hasBeenInSource(@Nullable Copy back) {
    return isSources()
        || (back != null
            && back.whole()
            && back.beganBefore(
                held.version(),
                Math.max(back.swapped(), back.lacksOnlyRecent() ? back.since() : 0)));
  }

  /** Whether the source had the target's version before a client wrote the original over it. */
  boolean isWrittenOver(@Nullable Copy back) {
    return hasBeenInSource(back) && isRecent() && !original.version().isCopied();
  }

  /** No write can lower the target's number, so a copy would get one that it was never given. */
  boolean wouldLendNumber() {
    return (outranks(held, original) && held.version().isNumbered())
        || hasHigherNumberOfItsOwn()
        || (hasLostNumber()
            && (original.version().external() != 0
                || (viewOf(original) < edge.begun()
                    && !held.version().hasMadeUpNumber(edge.source()))));
  }

  /** One that a client's write has inherited from a reindex does not count against another's. */
  boolean hasHigherNumberOfItsOwn() {
    boolean mayBeMadeUp =
        !edge.plain()
            && edge.begun() > 0
            && !held.version().isNumbered()
            && original.version().external() == 0
            && !original.version().isCopied();
    return isOwn() && held.version().external() > original.version().external() && !mayBeMadeUp;
  }

  /** Whether neither has the document, and the target would take a put that the source refuses. */
  boolean lacksNumberOfDelete() {
    return original.action() == Action.DELETE
        && held.action() == Action.DELETE
        && original.version().external() > held.version().external();
  }

  /** Whether the source has supplied a higher number than it has now. */
  private boolean hasLostNumber() {
    return isSources() && held.version().external() > original.version().external();
  }

  /**
   * Whether the target has a document from elsewhere, or from before, that the source never had.
   *
   * @param bypassed whether the source may lack even the record of a delete that came after a
   *     client's write to the target. No reindex or check is sure to hand such a record on
   */
  boolean isLeftover(boolean bypassed) {
    return held.action() == Action.PUT
        && ((bypassed && isOwn() && original.action() == Action.DELETE)
            || (original.version().equals(Version.NONE) && (isThirds() || (isOwn() && !isEdit()))));
  }

  /** Whether the target's has been written since a swap that the original came before. */
  boolean isReplacedSinceSwap() {
    return !isSources()
        && edge.beganBefore(original.version(), edge.swapped())
        && viewOf(held) >= edge.swapped();
  }

  /**
   * Whether a copier has given the target the original since that held this write. Equal text does
   * not show it, since a client's rival write may have the same.
   */
  boolean isCopiedSince(long writeId) {
    return held.version().writeId() != writeId && isSources() && isSame();
  }

  /** Whether the original may build on part of the target's document, which has the rest. */
  boolean mayStrip() {
    Version version = original.version();
    boolean sentWhole = !version.isCopied() && (version.isPlain() || version.isNumbered());
    return original.action() == Action.PUT && held.action() == Action.PUT && !sentWhole;
  }

  /** A write with no number inherits one, which says nothing of when it was made. */
  private static boolean outranks(Change one, Change other) {
    return other.version().isNumbered() && one.version().external() > other.version().external();
  }

  /** What an index had from its own predecessor when it was retired is as good as its own. */
  private boolean mayBeFromElsewhere() {
    return switch (edge.scope()) {
      case RECENT -> false;
      case ALL -> isThirds() && (edge.begun() > 0 || viewOf(held) >= edge.since());
      case MIXED -> isThirds() || mayRepeat();
    };
  }

  /**
   * The target supplied the original, and may have lost it since. One of its replicas may also have
   * a failed write from before it was retired, which must not undo a noop.
   */
  private Need forReturned() {
    boolean mayBeNoop = isRecent();
    if (!isSources() && isUnseen()) {
      return mayBeNoop ? unlessStoredSince(edge.ownSince()) : Need.NOTHING;
    }
    if (original.hasDocumentOf(held)) {
      return mayBeNoop ? Need.REWRITE : Need.NOTHING;
    }
    return edge.whole() || (mayBeNoop && isOwn()) ? Need.COPY : Need.NOTHING;
  }

  /** The target's is from this view on, and stands unless the original may be a noop as late. */
  private Need unlessStoredSince(long view) {
    return viewOf(original) < view ? Need.NOTHING : unlessSame(Need.DECISION);
  }

  private Need forRecent(boolean inService, Leader leader) {
    long external = original.version().external();
    boolean higher = isOwn() && external != 0 && held.version().external() > external;
    // A noop stores an early write again under a new ballot, just as an update stores a new one.
    boolean mayBeNoop =
        isOwn()
            && original.version().plainStamp().view() < edge.since()
            && !original.version().isPlain();
    if ((mayBeNoop && isUnseen()) || ((inService || higher) && !isSources() && isNew())) {
      return unlessSame(Need.DECISION);
    }
    if (isSame()) {
      return Need.REWRITE;
    }
    // A deletion record has only its last delete's routing, so that of another excuses nothing.
    if (!inService && isChosenByClient() && isNew() && !surelyFollowsTargets()) {
      return Need.DECISION;
    }
    boolean mayBeLaterNoop =
        inService
            && leader != Leader.SOURCE
            && edge.swapped() > edge.begun()
            && viewOf(held) >= edge.swapped()
            && (isSources() ? !held.version().isMereCopy() : viewOf(held) < edge.revision());
    return mayBeLaterNoop ? Need.DECISION : Need.COPY;
  }

  /** Whether a client wrote what the target has, or may have confirmed that copy by a noop. */
  private boolean isChosenByClient() {
    return isOwn() || (isSources() && !held.version().isMereCopy());
  }

  /** Only a view that both were moved to can show it, and the latest of those is on record. */
  private boolean surelyFollowsTargets() {
    return viewOf(held) < edge.revision() && edge.beganSince(original.version(), edge.revision());
  }

  private Need forEarly(boolean inService) {
    boolean stands =
        edge.scope() == Scope.RECENT ? isOwn() || isThirds() : isEdit() && edge.begun() > 0;
    if (stands) {
      // The reindex may have missed the original, and then only a client's choice replaces it.
      boolean mayBeCopied = held.action() == Action.PUT && edge.since() <= edge.inherited();
      boolean mayBeOlder = edge.preloaded() && !edge.beganSince(held.version(), edge.since());
      return mayBeOlder || (edge.unsure() && (mayRepeat() || mayBeCopied))
          ? unlessSame(Need.DECISION)
          : Need.NOTHING;
    }
    if ((isOwn() || (inService && isThirds())) && viewOf(held) >= edge.ownSince()) {
      return unlessSame(Need.DECISION);
    }
    boolean leftOut = !edge.whole() && (held.action() != Action.PUT || isSources());
    return leftOut ? Need.NOTHING : unlessSame(Need.COPY);
  }

  /**
   * Whether the target has what a partial reindex made of this very original. No other reindex can
   * have stored it so late, and that one read the source after the original was stored.
   */
  private boolean isLatestReindexes() {
    return !edge.whole()
        && edge.serial()
        && original.action() == Action.PUT
        && held.action() == Action.PUT
        && isSources()
        && held.version().isMereCopy()
        && held.version().begunBy() >= edge.begun()
        && viewOf(original) < edge.begun();
  }

  /** Whether the original has been stored since the copy began. */
  boolean isRecent() {
    return viewOf(original) >= edge.since();
  }

  /** Whether the target's has been written since the copy began, and not reached the source. */
  private boolean isNew() {
    return viewOf(held) >= edge.since() && isUnseen();
  }

  private boolean isUnseen() {
    return !edge.beganBefore(held.version(), edge.ownSince());
  }

  /** Whether it is new, and a client chose all of it. */
  private boolean isEdit() {
    return edge.beganSince(held.version(), edge.since()) && isUnseen() && !mayRepeat();
  }

  /** Whether it may be an older document stored again, as by an update by query. */
  private boolean mayRepeat() {
    return isOwn() && held.action() == Action.PUT && !held.version().isPlain();
  }

  private Need unlessSame(Need need) {
    return isSame() ? Need.NOTHING : need;
  }

  boolean isSame() {
    return original.hasDocumentOf(held)
        && held.version().external() >= original.version().external();
  }

  /** Whether a client wrote what the target has. */
  boolean isOwn() {
    return !held.version().equals(Version.NONE)
        && !held.version().takenDown()
        && !held.version().isCopied();
  }

  boolean isSources() {
    return held.version().isCopiedFrom(edge.source());
  }

  private boolean isThirds() {
    return held.version().isCopied() && !isSources();
  }

  static long viewOf(Change change) {
    return change.version().latestStamp().view();
  }
}
