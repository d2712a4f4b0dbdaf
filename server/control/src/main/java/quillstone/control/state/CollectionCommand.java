package quillstone.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyRecord.Announced;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** A change to the {@link quillstone.model.schema.CollectionCatalog}. */
public sealed interface CollectionCommand {
  /** Why one is rejected that rests on an older catalog. Its sender may begin again. */
  String OVERTAKEN = "another change of these indices came in between: send the request again";

  /**
   * Adds a collection, which opens once its lineage is settled.
   *
   * @param spec counts its shards from 0, as the copysets do
   * @param restoring whether it is to be filled from a backup
   * @param predecessor the present or former name of the collection whose lineage it is to join, or
   *     empty. An unknown one becomes a former name of the new collection
   * @param aliases see {@link quillstone.model.store.CollectionAdmin.Purpose#aliases}
   * @param seen as in {@link JoinAsSeen}. It is ignored before feature version 5
   * @param fillings each acts as an {@link AnnounceCopy} into the new collection. They are ignored
   *     before feature version 8
   */
  @Tag(1)
  record Create(
      CollectionSpec spec,
      List<Copyset> copysets,
      long createdMillis,
      boolean restoring,
      String predecessor,
      @Added(1) List<Alias.Add> aliases,
      @Added(2) Map<Integer, Long> seen,
      @Added(3) List<Announced> fillings)
      implements CollectionCommand {
    /** One that may join no two lineages. */
    public Create(
        CollectionSpec spec,
        List<Copyset> copysets,
        long createdMillis,
        boolean restoring,
        String predecessor,
        List<Alias.Add> aliases) {
      this(spec, copysets, createdMillis, restoring, predecessor, aliases, Map.of(), List.of());
    }

    public Create(CollectionSpec spec, List<Copyset> copysets, long createdMillis) {
      this(spec, copysets, createdMillis, false, "", List.of());
    }
  }

  /**
   * A {@link Rename} from before feature version 5, which no record of copies holds back.
   *
   * @param caughtUp the copies that have all that was written to their sources, each with the
   *     revision since which it has been following
   */
  @Tag(2)
  record UncheckedRename(
      List<Alias.Action> actions, boolean separate, @Added(1) Map<Integer, Long> caughtUp)
      implements CollectionCommand {}

  /** Makes one lineage of those of these collections, for good. */
  @Tag(3)
  record Join(List<Integer> ids) implements CollectionCommand {}

  /**
   * Says that no member answers in a view before the revision, and that every member which is not
   * closing has the takedowns that any had from before it. It is safe if it is applied late or
   * twice.
   *
   * @param anyTakedown whether there were any
   */
  @Tag(4)
  record Settle(int lineage, long revision, boolean anyTakedown) implements CollectionCommand {}

  /**
   * Gives a collection a mapping that continues its last, unless its entry has changed since the
   * revision. So it is safe if it is applied late or twice.
   */
  @Tag(5)
  record Remap(int id, long revision, Mapping mapping) implements CollectionCommand {}

  /** Several {@link Remap}s, of which none takes effect unless all do. */
  @Tag(30)
  record RemapAll(List<Takers> takers) implements CollectionCommand {
    /** A mapping, and the revision of each collection that is to have it. */
    public record Takers(Mapping mapping, Map<Integer, Long> revisions) {}

    /** It has each mapping once. */
    public static RemapAll of(List<Remap> remaps) {
      var revisions = new LinkedHashMap<Mapping, Map<Integer, Long>>();
      for (Remap remap : remaps) {
        revisions
            .computeIfAbsent(remap.mapping, _ -> new TreeMap<>())
            .put(remap.id, remap.revision);
      }
      return new RemapAll(
          revisions.entrySet().stream().map(it -> new Takers(it.getKey(), it.getValue())).toList());
    }

    /** In order of id. */
    List<Remap> remaps() {
      var all = new TreeMap<Integer, Remap>();
      for (Takers each : takers) {
        each.revisions.forEach(
            (id, revision) -> all.put(id, new Remap(id, revision, each.mapping)));
      }
      return List.copyOf(all.values());
    }
  }

  /**
   * Before feature version 5, moves a copy to any stage but the last.
   *
   * @param basis the revision that its origin must still have, or 0 if it must have none
   */
  @Tag(6)
  record Track(int id, int source, CopyOrigin.Stage stage, long basis)
      implements CollectionCommand {}

  /** Shuts collections to clients, or opens them again. */
  @Tag(7)
  record Shut(List<Integer> ids, boolean shut) implements CollectionCommand {}

  /**
   * Makes a collection routed for good, in a new view. It is safe if it is applied late or twice.
   */
  @Tag(60)
  record Route(int id) implements CollectionCommand {}

  /**
   * Notes that every replica of a collection has been heard under this revision, so that none alone
   * has a write of an alias that went elsewhere before. It is safe if it is applied late or twice.
   */
  @Tag(61)
  record Heard(int id, long revision) implements CollectionCommand {}

  /**
   * Keeps an index template, or removes it if the JSON is empty. Only coordinators read it.
   *
   * @param seen the digest that the templates must still have, or 0 for any
   */
  @Tag(8)
  record Template(String name, String json, @Added(1) long seen) implements CollectionCommand {
    /** It is never 0. The log replays by it, so it can never change. */
    public static long digestOf(Map<String, String> templates) {
      long sum = 0;
      for (var each : templates.entrySet()) {
        sum +=
            UUID.nameUUIDFromBytes((each.getKey() + " " + each.getValue()).getBytes(UTF_8))
                .getMostSignificantBits();
      }
      return sum | 1;
    }
  }

  /**
   * Puts a reindex on record ahead of its checks. No name then goes from a source to the target
   * until a {@link BeginCopy} has taken its place. It joins nothing, and moves no view.
   */
  @Tag(40)
  record AnnounceCopy(List<Integer> sources, int target, Copy.Run run)
      implements CollectionCommand {}

  /**
   * Takes back an {@link AnnounceCopy}. Only an earlier release gives it, and its log still
   * replays.
   */
  @Tag(41)
  record WithdrawCopy(int target, long token) implements CollectionCommand {}

  /**
   * Gives a reindex its edges, and joins its target to its sources' lineage.
   *
   * @param trims whether it leaves out parts of documents
   * @param content the most that the target was seen to have, apart from takedowns
   * @param separate whether nothing is to be joined
   * @param seen as in {@link JoinAsSeen}
   * @param forced whether a source may be stale for one of the target's names
   * @param plain see {@link Copy#plain}. It is ignored before feature version 9
   */
  @Tag(9)
  record BeginCopy(
      List<Integer> sources,
      int target,
      Copy.Run run,
      boolean trims,
      Content content,
      boolean separate,
      Map<Integer, Long> seen,
      @Added(1) boolean forced,
      @Added(2) boolean plain)
      implements CollectionCommand {
    /** One that is not known to be plain. */
    public BeginCopy(
        List<Integer> sources,
        int target,
        Copy.Run run,
        boolean trims,
        Content content,
        boolean separate,
        Map<Integer, Long> seen,
        boolean forced) {
      this(sources, target, run, trims, content, separate, seen, forced, false);
    }

    /** What a collection has. */
    public enum Content {
      @Tag(0)
      NOTHING,
      @Tag(1)
      DELETIONS,
      @Tag(2)
      DOCUMENTS
    }

    boolean targetEmpty() {
      return content != Content.DOCUMENTS;
    }

    /** The sources' and the target's. */
    public List<Integer> ids() {
      return Stream.concat(sources.stream(), Stream.of(target)).toList();
    }
  }

  /**
   * Takes a copy one step on. It is safe if it is applied late or twice.
   *
   * @param basis see each step
   */
  @Tag(10)
  record AdvanceCopy(int source, int target, Step step, long basis) implements CollectionCommand {
    public static AdvanceCopy of(Copy edge, Step step) {
      return new AdvanceCopy(edge.source(), edge.target(), step, edge.revision());
    }

    /** What has happened. */
    public enum Step {
      /** The reindex whose token is the basis has ended well. */
      @Tag(0)
      FINISH,
      /** A catch-up begins, if the basis is still its revision. One that is under way is shared. */
      @Tag(1)
      FOLLOW,
      /** The same for one that carries nothing over. */
      @Tag(2)
      CHECK,
      /** The catch-up whose revision is the basis has failed. */
      @Tag(3)
      ABANDON,
      /** A write from before {@link Copy#since} may have come to light late, or may yet. */
      @Tag(4)
      DOUBT,
      /**
       * That catch-up has walked a source whose replicas were level, so the next can begin there.
       */
      @Tag(5)
      LEVEL,
      /** The source of the handover whose view is the basis answers in no earlier view. */
      @Tag(6)
      FENCED
    }
  }

  /**
   * Changes aliases and deletes collections, all at once, unless the {@link NameGate} objects. A
   * deleted one is dropped once its lineage is settled.
   *
   * @param separate whether an alias may move to a lineage that has not been joined with its last
   * @param forced whether a name may pass to a collection that lacks writes
   * @param caughtUp the copies that lack nothing, as they were when their catch-up began
   * @param seen unless it is null, it must still hold. It is ignored before feature version 9
   * @param parted the revision that each lineage must still have, which an alias leaves because it
   *     had no takedown. None is given before feature version 9
   */
  @Tag(11)
  record Rename(
      List<Alias.Action> actions,
      boolean separate,
      boolean forced,
      List<Copy> caughtUp,
      @Added(1) @Nullable NamesSeen seen,
      @Added(2) Map<Integer, Long> parted)
      implements CollectionCommand {
    public Rename(
        List<Alias.Action> actions, boolean separate, boolean forced, List<Copy> caughtUp) {
      this(actions, separate, forced, caughtUp, null);
    }

    public Rename(
        List<Alias.Action> actions,
        boolean separate,
        boolean forced,
        List<Copy> caughtUp,
        @Nullable NamesSeen seen) {
      this(actions, separate, forced, caughtUp, seen, Map.of());
    }

    public Rename partingFrom(Map<Integer, Long> revisions) {
      return new Rename(actions, separate, forced, caughtUp, seen, revisions);
    }

    /** Whether the names or lineages no longer stand as they did when it was made. */
    public boolean isOutdatedIn(CollectionCatalog catalog) {
      return (seen != null && !seen.equals(NamesSeen.of(actions, catalog)))
          || !SeenLineages.stand(parted, catalog);
    }

    public Rename(List<Alias.Action> actions, boolean separate) {
      this(actions, separate, false, List.of());
    }

    public static Rename deleting(List<Integer> ids) {
      return new Rename(ids.stream().<Alias.Action>map(Alias.RemoveIndex::new).toList(), false);
    }
  }

  /**
   * A {@link Join} that a request only implies.
   *
   * @param seen the revision at which each of their lineages was checked. See {@link SeenLineages}
   */
  @Tag(12)
  record JoinAsSeen(List<Integer> ids, Map<Integer, Long> seen) implements CollectionCommand {}

  /**
   * Records or renews a {@link quillstone.model.schema.PendingJoin}. It moves the collections to a
   * new view, and leaves their revisions. It is safe if it is applied late or twice.
   */
  @Tag(20)
  record BeginJoin(long token, List<List<Integer>> sides) implements CollectionCommand {}

  /**
   * Gives up a pending join, unless it has been made. Its lineages get new revisions, so that it
   * can be made no more. A hold ends only once its lineage has been settled again, which finishes
   * whatever was written under it. It is safe if it is applied late or twice.
   */
  @Tag(21)
  record EndJoin(long token) implements CollectionCommand {}

  /**
   * As {@link BeginJoin}, for a hold. Only an earlier release gives it, and its log still replays.
   *
   * @param members of the lineage
   * @param digests sorted
   */
  @Tag(22)
  record HoldIds(long token, List<Integer> members, List<Integer> digests)
      implements CollectionCommand {}

  /**
   * Ends a hold, each of whose ids is taken down in the whole lineage or was not written at all. It
   * is safe if it is applied late or twice.
   */
  @Tag(23)
  record ReleaseIds(long token) implements CollectionCommand {}

  /**
   * Gives a restore that has yet to write its takedowns a {@linkplain
   * quillstone.model.schema.CollectionEntry#isStage stage}, unless it has an open one. That is safe
   * if it is applied late or twice.
   *
   * @param wanted false drops the open one instead, with its takedowns. Only the ledger does that
   */
  @Tag(24)
  record StageTakedowns(int collection, boolean wanted) implements CollectionCommand {}

  /** Changes the standbys, or the record of backups. */
  @Tag(50)
  record OnOffsite(OffsiteCommand command) implements CollectionCommand {}
}
