package quillstone.model.document;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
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
 * @param condition only {@link Condition.NotNewer} and {@link Condition.Copies} go with an external
 *     version. A takedown's is checked against the version that it reads, and it outranks a write
 *     that overlaps it
 * @param routing what a put stores, and what the document that it or a delete replaces must have
 * @param anyRouting whether a put with no routing stores a document that answers to any, as one
 *     that carries on an earlier release's document must
 */
public record Write(
    Action action,
    String id,
    long externalVersion,
    byte[] body,
    boolean restored,
    @Added(1) int fields,
    @Added(2) @Nullable Condition condition,
    @Added(3) @Nullable String routing,
    @Added(4) boolean anyRouting) {
  public Write {
    if (restored && action == Action.TAKEDOWN) {
      throw new IllegalArgumentException("a takedown yields to nothing");
    }
    if (condition != null
        && (restored
            || (action == Action.TAKEDOWN
                && !(condition instanceof Condition.Unchanged
                    || condition instanceof Condition.Stands
                    || condition instanceof Condition.Carries))
            || (!(condition instanceof Condition.Copies)
                && (condition instanceof Condition.NotNewer) != (externalVersion != 0)))) {
      throw new IllegalArgumentException("this write cannot have the condition " + condition);
    }
  }

  public Write(Action action, String id, long externalVersion, byte[] body) {
    this(action, id, externalVersion, body, false, 0, null, null, false);
  }

  /** The write that puts the same document, or its absence, into another shard. */
  public static Write copying(Change original, long externalVersion) {
    return new Write(original.action(), original.key().id(), externalVersion, original.body())
        .withRoutingOf(original);
  }

  /**
   * Stores a put that was read again, as the same write under a new ballot. Once that is
   * acknowledged, no write that was given up on before can replace it.
   */
  public static Write keeping(Change read) {
    Version version = read.version();
    return copying(read, 0)
        .withFields(version.fields())
        .onCondition(new Condition.Stands(version.writeId()));
  }

  /**
   * Writes nothing. It is refused wherever a write on that version would be, and otherwise its
   * outcome is {@link Outcome.Found}, with no source.
   */
  public static Write checking(Head read) {
    return new Write(Action.DELETE, read.key().id(), 0, new byte[0])
        .onCondition(new Condition.Stands(read.version().writeId()));
  }

  public boolean isKeeping() {
    return condition instanceof Condition.Stands && action == Action.PUT;
  }

  public boolean isChecking() {
    return condition instanceof Condition.Stands && action == Action.DELETE;
  }

  /** Whether it is a client's put or delete with no version of its own. */
  public boolean isUnversioned() {
    return action != Action.TAKEDOWN && externalVersion == 0 && !restored;
  }

  /** Whether it has no condition either. */
  public boolean isPlain() {
    return isUnversioned() && condition == null;
  }

  /** Whether it must follow the very version that it finds, with no write in between. */
  public boolean isConditional() {
    return isUnversioned() && condition != null;
  }

  /** Whether it is a takedown that names the very one which was read, to replace its receipt. */
  public boolean replacesReceiptOf(Version read) {
    return action == Action.TAKEDOWN
        && read.external() == 0
        && condition instanceof Condition.Stands(long writeId)
        && read.writeId() == writeId;
  }

  /** Whether it is a takedown with the receipt of another member of the lineage. */
  public boolean carriesReceipt() {
    return action == Action.TAKEDOWN
        && (condition instanceof Condition.Carries || condition instanceof Condition.Stands);
  }

  /** Whether only one of two such writes may succeed, so that it needs a ballot. */
  public boolean isExclusive() {
    return isConditional()
        || (action != Action.TAKEDOWN
            && externalVersion != 0
            && !restored
            && !(condition instanceof Condition.NotNewer));
  }

  /** The 409 that its routing, condition or external version earns it after that head, if any. */
  public Outcome.@Nullable Refused conflictWith(Head head) {
    String why =
        head.live() && isForAnother(head.version())
            ? "a document with another routing has this id, and an index has one for each id"
            : whyNotAfter(head.version(), head.live());
    return why == null
        ? null
        : new Outcome.Refused(
            Outcome.Reason.VERSION_CONFLICT, "[" + id + "]: version conflict, " + why);
  }

  /**
   * A put replaces the routing, so even one without any must match. A copier has compared, and a
   * backup's copy goes by its number.
   */
  private boolean isForAnother(Version read) {
    return action != Action.TAKEDOWN
        && !(condition instanceof Condition.Copies)
        && !restored
        && (!read.answersTo(routing)
            || (action == Action.PUT && routing == null && read.routing() != null));
  }

  private @Nullable String whyNotAfter(Version read, boolean live) {
    return switch (condition) {
      case null ->
          externalVersion == 0 || externalVersion > read.external()
              ? null
              : "current version [%d] is higher or equal to the one provided [%d]"
                  .formatted(read.external(), externalVersion);
      case Condition.NotNewer() ->
          externalVersion >= read.external()
              ? null
              : "current version [%d] is higher than the one provided [%d]"
                  .formatted(read.external(), externalVersion);
      case Condition.Follows(Version version) ->
          read.equals(version) ? null : "it has been written since it was read";
      case Condition.Stands(long writeId) ->
          read.writeId() == writeId ? null : "it has been written since it was read";
      case Condition.Copies copies ->
          read.writeId() == copies.follows() ? null : "it has been written since it was read";
      case Condition.Carries() -> null;
      case Condition.Absent() ->
          live ? "document already exists (current version [%d])".formatted(read.number()) : null;
      case Condition.Unchanged wanted when live && wanted.equals(Condition.Unchanged.since(read)) ->
          null;
      case Condition.Unchanged(long seqNo, long primaryTerm) ->
          "required seqNo [%d], primary term [%d]. ".formatted(seqNo, primaryTerm)
              + (live
                  ? "current document has seqNo [%d] and primary term [%d]"
                      .formatted(read.seqNo(), read.primaryTerm())
                  : "but no document was found");
    };
  }

  public Write asRestored() {
    return new Write(
        action, id, externalVersion, body, true, fields, condition, routing, anyRouting);
  }

  /** This write, as validated against a mapping of so many fields. */
  public Write withFields(int count) {
    return new Write(
        action, id, externalVersion, body, restored, count, condition, routing, anyRouting);
  }

  public Write onCondition(@Nullable Condition demanded) {
    return new Write(
        action, id, externalVersion, body, restored, fields, demanded, routing, anyRouting);
  }

  public Write withRouting(@Nullable String named) {
    return Objects.equals(named, routing)
        ? this
        : new Write(action, id, externalVersion, body, restored, fields, condition, named, false);
  }

  /** This write, for the requests that that document is for. */
  public Write withRoutingOf(Change document) {
    return withRouting(document.routing())
        .forAnyRouting(document.action() == Action.PUT && !document.version().unrouted());
  }

  /** It changes only a put with no routing. */
  public Write forAnyRouting(boolean any) {
    return action != Action.PUT || routing != null || any == anyRouting
        ? this
        : new Write(action, id, externalVersion, body, restored, fields, condition, null, any);
  }

  /** Whether it stores a document that answers to no routing. */
  public boolean isUnrouted() {
    return action == Action.PUT && routing == null && !anyRouting;
  }

  /** Whether it must not be made before its collection is routed. A backup's copy yields to all. */
  public boolean needsRoutedOrder() {
    return routing != null && action != Action.TAKEDOWN && !restored;
  }
}
