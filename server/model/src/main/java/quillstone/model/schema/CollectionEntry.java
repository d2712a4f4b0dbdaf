package quillstone.model.schema;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * What the controllers record of one collection.
 *
 * @param lineage shared by the collections in all of which a takedown holds
 * @param revision the view that its shards were moved to when this entry, or its lineage's members,
 *     last changed
 * @param aliases in order of name
 * @param origin null unless it is a copy
 * @param shut whether {@code _close} keeps out all requests on its documents but takedowns
 * @param routed whether a write has named a routing. From then on its versions are {@linkplain
 *     quillstone.model.document.Version#isByBallot by ballot}
 * @param joined 0 while nothing is on record. Use {@link #memberSince}
 * @param joinedTo the id of the member through which it came to the rest of its lineage, if any
 * @param steady 0 in place of the revision. Use {@link #steadySince}
 */
public record CollectionEntry(
    CollectionSpec spec,
    Phase phase,
    int lineage,
    long revision,
    long createdMillis,
    Map<String, Alias> aliases,
    @Added(1) @Nullable CopyOrigin origin,
    @Added(2) boolean shut,
    @Added(9) boolean routed,
    @Added(10) long joined,
    @Added(11) @Nullable Integer joinedTo,
    @Added(12) long steady) {
  /** No user's collection has a name that begins with a dot. */
  public static final String KEEPER_NAME = ".takedowns";

  /** How far it is in its life. */
  public enum Phase {
    /** It takes takedowns, and nothing else until it has all of its lineage's. */
    @Tag(0)
    OPENING,
    @Tag(1)
    OPEN,
    /** It has been deleted, and stays until the rest of its lineage has its takedowns. */
    @Tag(2)
    CLOSING
  }

  public static CollectionEntry opening(CollectionSpec spec, int lineage, long createdMillis) {
    return new CollectionEntry(
        spec, Phase.OPENING, lineage, 0, createdMillis, Map.of(), null, false, false, 0, null, 0);
  }

  /** Tells it from every other collection that the cluster ever has. */
  public int id() {
    return spec.firstShard();
  }

  public String name() {
    return spec.name();
  }

  public ShardSet shards() {
    return spec.shards();
  }

  public boolean isOpen() {
    return phase == Phase.OPEN;
  }

  public boolean isClosing() {
    return phase == Phase.CLOSING;
  }

  /** Whether it only keeps takedowns: a deleted lineage's, or those that a restore has staged. */
  public boolean isKeeper() {
    return name().equals(KEEPER_NAME);
  }

  /**
   * Whether it is a keeper that began its own lineage. A restore writes there the takedowns that
   * its relatives lack, so that they remove nothing until a join has been checked.
   */
  public boolean isStage() {
    return isKeeper() && lineage == id();
  }

  /** Whether it exists, as far as users can tell. */
  public boolean isListed() {
    return !isClosing() && !isKeeper();
  }

  /** A view since which it has been with its {@link #joinedTo}, or else in its lineage. */
  public long memberSince() {
    return joined == 0 ? revision : joined;
  }

  /**
   * Whether an alias's writes have left it, and {@linkplain Alias#writtenUntil may be stranded}.
   */
  public boolean awaitsHearing() {
    return aliases.values().stream().anyMatch(Alias::awaitsHearing);
  }

  /** Whether they have left it at this very revision, which is too early for a hearing. */
  public boolean hasJustRolledOver() {
    return aliases.values().stream()
        .anyMatch(alias -> alias.awaitsHearing() && alias.writtenUntil() >= revision);
  }

  /** Whether a put that began under that revision could now be stored behind such a hearing. */
  public boolean hasRolledOverSince(long begun) {
    return aliases.values().stream()
        .anyMatch(alias -> begun < alias.writtenUntil() && alias.writtenUntil() < revision);
  }

  /** Once every replica has been heard in this view. */
  public CollectionEntry heardIn(long view) {
    var heard = new TreeMap<>(aliases);
    heard.replaceAll((_, alias) -> alias.heardIn(view));
    return with(heard);
  }

  public CollectionEntry asMember(long since, @Nullable Integer of) {
    return since == joined && Objects.equals(of, joinedTo)
        ? this
        : new CollectionEntry(
            spec,
            phase,
            lineage,
            revision,
            createdMillis,
            aliases,
            origin,
            shut,
            routed,
            since,
            of,
            steady);
  }

  public CollectionEntry in(Phase next) {
    return new CollectionEntry(
        spec,
        next,
        lineage,
        revision,
        createdMillis,
        aliases,
        origin,
        shut,
        routed,
        joined,
        joinedTo,
        steady);
  }

  public CollectionEntry with(Mapping mapping) {
    return with(spec.with(mapping));
  }

  public CollectionEntry with(CollectionSpec other) {
    return new CollectionEntry(
        other,
        phase,
        lineage,
        revision,
        createdMillis,
        aliases,
        origin,
        shut,
        routed,
        joined,
        joinedTo,
        steady);
  }

  public CollectionEntry withShut(boolean now) {
    return new CollectionEntry(
        spec,
        phase,
        lineage,
        revision,
        createdMillis,
        aliases,
        origin,
        now,
        routed,
        joined,
        joinedTo,
        steady);
  }

  public CollectionEntry asRouted() {
    return new CollectionEntry(
        spec,
        phase,
        lineage,
        revision,
        createdMillis,
        aliases,
        origin,
        shut,
        true,
        joined,
        joinedTo,
        steady);
  }

  public CollectionEntry at(int newLineage, long newRevision) {
    return at(newLineage, newRevision, 0);
  }

  private CollectionEntry at(int newLineage, long newRevision, long newSteady) {
    return new CollectionEntry(
        spec,
        phase,
        newLineage,
        newRevision,
        createdMillis,
        aliases,
        origin,
        shut,
        routed,
        joined,
        joinedTo,
        newSteady);
  }

  /** The revision since which it has at most gained fields or a routing, or been shut or opened. */
  public long steadySince() {
    return steady == 0 ? revision : steady;
  }

  /** At the revision of such a change. */
  public CollectionEntry steadyAt(long newRevision) {
    return at(lineage, newRevision, steadySince());
  }

  public CollectionEntry with(Map<String, Alias> others) {
    return new CollectionEntry(
        spec,
        phase,
        lineage,
        revision,
        createdMillis,
        Collections.unmodifiableMap(new TreeMap<>(others)),
        origin,
        shut,
        routed,
        joined,
        joinedTo,
        steady);
  }

  public CollectionEntry with(CopyOrigin other) {
    return new CollectionEntry(
        spec,
        phase,
        lineage,
        revision,
        createdMillis,
        aliases,
        other,
        shut,
        routed,
        joined,
        joinedTo,
        steady);
  }
}
