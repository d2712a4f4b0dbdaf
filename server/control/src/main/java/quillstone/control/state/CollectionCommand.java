package quillstone.control.state;

import java.util.List;
import java.util.Map;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** A change to the {@link quillstone.model.schema.CollectionCatalog}. */
public sealed interface CollectionCommand {
  /**
   * Adds a collection, which opens once its lineage is settled.
   *
   * @param spec counts its shards from 0, as the copysets do
   * @param restoring whether it is to be filled from a backup
   * @param predecessor the present or former name of the collection whose lineage it is to join, or
   *     empty. An unknown one becomes a former name of the new collection
   * @param aliases see {@link quillstone.model.store.CollectionAdmin.Purpose#aliases}
   */
  @Tag(1)
  record Create(
      CollectionSpec spec,
      List<Copyset> copysets,
      long createdMillis,
      boolean restoring,
      String predecessor,
      @Added(1) List<Alias.Add> aliases)
      implements CollectionCommand {
    public Create(CollectionSpec spec, List<Copyset> copysets, long createdMillis) {
      this(spec, copysets, createdMillis, false, "", List.of());
    }
  }

  /**
   * Changes aliases and deletes collections, all at once. A deleted one is dropped once its lineage
   * is settled.
   *
   * @param separate whether an alias may move to a lineage that has not been joined with its last
   * @param caughtUp the copies that have all that was written to their sources, each with the
   *     revision since which it has been following
   */
  @Tag(2)
  record Rename(List<Alias.Action> actions, boolean separate, @Added(1) Map<Integer, Long> caughtUp)
      implements CollectionCommand {
    public Rename(List<Alias.Action> actions, boolean separate) {
      this(actions, separate, Map.of());
    }

    public static Rename deleting(List<Integer> ids) {
      return new Rename(ids.stream().<Alias.Action>map(Alias.RemoveIndex::new).toList(), false);
    }
  }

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

  /**
   * Moves a copy to any stage but the last, which a {@link Rename} does.
   *
   * @param basis the revision that its origin must still have, or 0 if it must have none
   */
  @Tag(6)
  record Track(int id, int source, CopyOrigin.Stage stage, long basis)
      implements CollectionCommand {}

  /** Shuts collections to clients, or opens them again. */
  @Tag(7)
  record Shut(List<Integer> ids, boolean shut) implements CollectionCommand {}

  /** Keeps an index template, or removes it if the JSON is empty. Only coordinators read it. */
  @Tag(8)
  record Template(String name, String json) implements CollectionCommand {}
}
