package quillstone.model.schema;

import java.util.List;
import java.util.function.Consumer;
import quillstone.model.document.Version;
import quillstone.model.document.WriteIds;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * Says that the target has the source's writes, but for those within the scope. A reindex makes
 * one, and a swap makes one for the way back. All its numbers are views.
 *
 * @param source an id, whose collection may have been deleted
 * @param whole whether the source's writes can be carried over as they are. Otherwise they can only
 *     be looked for
 * @param unsure whether the source may have got versions from before {@code since} unseen
 * @param since the target may lack the source's versions of this view or a later one
 * @param ownSince what clients have written to the target from here on yields to no earlier version
 * @param begun when the latest reindex began, or 0
 * @param stopped a reindex that began before this must write no more
 * @param swapped when a name last passed from the source to the target with all its writes, or 0
 * @param revision the view that both were last moved to for the copy's sake
 * @param unfinished the reindexes that have not ended well, oldest first
 * @param trims whether any of its reindexes has left out parts of documents
 * @param inherited the views up to this one were recorded by 5c2822c0, whose write ids are all
 *     random
 * @param preloaded whether the target had documents before the first reindex, which no catch-up has
 *     compared yet
 * @param plain whether it began with a reindex, and none has given a copy an external version that
 *     the source lacks. An earlier release kept no record, and so left this false
 * @param serial whether it began with a reindex, and each later one only once all had ended well
 */
public record Copy(
    int source,
    int target,
    boolean whole,
    Stage stage,
    Scope scope,
    boolean unsure,
    long since,
    long ownSince,
    long begun,
    long stopped,
    long swapped,
    long revision,
    List<Run> unfinished,
    @Added(1) boolean trims,
    @Added(2) long inherited,
    @Added(3) boolean preloaded,
    @Added(4) boolean plain,
    @Added(5) boolean serial) {
  /** How far the copy is. */
  public enum Stage {
    /** A reindex is unfinished, so the target may lack anything. */
    @Tag(0)
    COPYING,
    @Tag(1)
    COPIED,
    /** A name is about to pass, so whatever an answer vouches for is carried over first. */
    @Tag(2)
    FOLLOWING,
    /** The same, but nothing is carried over: what the target lacks ends this stage instead. */
    @Tag(3)
    CHECKING,
    /** It lacked nothing at the revision, at the end of {@link #FOLLOWING}. */
    @Tag(4)
    FOLLOWED,
    /** It lacked nothing at the revision, at the end of {@link #CHECKING}. */
    @Tag(5)
    CHECKED
  }

  /** What a catch-up must compare. Each includes those before it. */
  public enum Scope {
    /** The source's versions from {@code since} on. */
    @Tag(0)
    RECENT,
    /** All of the source's, since the target may even have lost some that it supplied. */
    @Tag(1)
    ALL,
    /** All of both, since the target may have old documents from another of the family. */
    @Tag(2)
    MIXED
  }

  /**
   * One reindex.
   *
   * @param token tells it from any other
   * @param selection a digest of what it leaves out, or {@link #EVERYTHING}
   */
  public record Run(long token, long selection) {
    public static final long EVERYTHING = 0;

    /** Of a request that was not read. Any reindex that begins takes its place. */
    public static final long UNREAD = 1;
  }

  /** One that lacks only what is written from this view on. */
  public static Copy of(int source, int target, long view) {
    return new Copy(
        source,
        target,
        true,
        Stage.COPIED,
        Scope.RECENT,
        false,
        view,
        view,
        0,
        0,
        0,
        view,
        List.of(),
        false,
        0,
        false,
        false,
        false);
  }

  /** The source lacks whatever the target did not get from it, even before this view. */
  public Copy reversed(long view) {
    return of(target, source, view)
        .with(
            back -> {
              back.scope = Scope.ALL;
              back.inherited = inherited;
            });
  }

  /** Whether the target has all of the source's versions from before {@code since}. */
  public boolean lacksOnlyRecent() {
    return whole && stage != Stage.COPYING && scope == Scope.RECENT && !unsure;
  }

  /** Whether the write surely began before this one of the edge's views. */
  public boolean beganBefore(Version write, long view) {
    return (view > inherited ? write.begunBy() : write.latestStamp().view()) < view;
  }

  /** Whether a client surely began the write in this one of the edge's views, or later. */
  public boolean beganSince(Version write, long view) {
    return WriteIds.isClients(write.writeId()) && !beganBefore(write, view);
  }

  /** Whether the target lacked nothing at the revision, and has been given nothing since. */
  public boolean hasCaughtUp() {
    return stage == Stage.CHECKED || stage == Stage.FOLLOWED;
  }

  /** Whether no reindex or catch-up has begun since one that ended with nothing lacking. */
  public boolean isIdleSinceCatchUp() {
    return hasCaughtUp() || swapped == revision;
  }

  /** Whether answers from the source must first see to the target. */
  public boolean isWatched() {
    return stage == Stage.FOLLOWING || stage == Stage.CHECKING;
  }

  /** Whether it is watched, and has been without a break since it was as given. */
  public boolean continues(Copy earlier) {
    return isWatched()
        && source == earlier.source
        && target == earlier.target
        && revision == earlier.revision;
  }

  public Copy with(Consumer<Draft> edit) {
    var draft = new Draft(this);
    edit.accept(draft);
    return new Copy(
        source,
        target,
        draft.whole,
        draft.stage,
        draft.scope,
        draft.unsure,
        draft.since,
        draft.ownSince,
        draft.begun,
        draft.stopped,
        draft.swapped,
        draft.revision,
        List.copyOf(draft.unfinished),
        draft.trims,
        draft.inherited,
        draft.preloaded,
        draft.plain,
        draft.serial);
  }

  /** A copy's components, while they are being changed. */
  public static final class Draft {
    public boolean whole;
    public Stage stage;
    public Scope scope;
    public boolean unsure;
    public long since;
    public long ownSince;
    public long begun;
    public long stopped;
    public long swapped;
    public long revision;
    public List<Run> unfinished;
    public boolean trims;
    public long inherited;
    public boolean preloaded;
    public boolean plain;
    public boolean serial;

    private Draft(Copy original) {
      whole = original.whole;
      stage = original.stage;
      scope = original.scope;
      unsure = original.unsure;
      since = original.since;
      ownSince = original.ownSince;
      begun = original.begun;
      stopped = original.stopped;
      swapped = original.swapped;
      revision = original.revision;
      unfinished = original.unfinished;
      trims = original.trims;
      inherited = original.inherited;
      preloaded = original.preloaded;
      plain = original.plain;
      serial = original.serial;
    }

    /** Takes back whatever a catch-up has shown, or is about to. */
    public void unwatch() {
      stage = unfinished.isEmpty() ? Stage.COPIED : Stage.COPYING;
    }
  }
}
