package quillstone.model.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord.Announced;
import quillstone.model.schema.Mapping;

/**
 * Changes a cluster's collections. Any thread may call it, and no call blocks.
 *
 * <p>A call gives true once every request that starts later, on any coordinator, goes by the
 * change. It gives false if the change is made, and has yet to get that far when the time is up. It
 * fails with an {@link IllegalArgumentException} if it is refused, and with a {@link
 * java.util.concurrent.TimeoutException} if it may or may not be made.
 */
public interface CollectionAdmin {
  /** For how long a call waits, and for whom. */
  record Terms(long timeoutNanos, Requester requester) {}

  /**
   * What a new collection is for.
   *
   * @param restoring whether it is to be filled from a backup
   * @param predecessor the present or former name of the collection whose lineage it is to join, or
   *     empty
   * @param aliases those that it has from the start, unless they would be refused or may leave a
   *     lineage behind. The collection that they name is ignored
   * @param fillings the reindex that creates it, which goes on record with it. Its target is
   *     ignored
   */
  record Purpose(
      boolean restoring, String predecessor, List<Alias.Add> aliases, List<Announced> fillings) {
    public static final Purpose PLAIN = new Purpose(false, "");

    public Purpose(boolean restoring, String predecessor) {
      this(restoring, predecessor, List.of(), List.of());
    }

    public Purpose with(List<Alias.Add> added) {
      return new Purpose(restoring, predecessor, added, fillings);
    }

    public static Purpose toBeFilled(List<Integer> sources, Copy.Run run) {
      return new Purpose(
          false, "", List.of(), sources.stream().map(id -> new Announced(id, 0, run)).toList());
    }
  }

  /** A name that was in use before joins the lineage that it had. */
  CompletableFuture<Boolean> create(CollectionSpec spec, Purpose purpose, Terms terms);

  /** Their aliases leave them, as by {@link #changeAliases}. */
  CompletableFuture<Boolean> delete(List<Integer> ids, boolean separate, Terms terms);

  /**
   * Gives all these collections the mappings that the edit makes of their entries. A refusal
   * changes none of them. The edit may run several times, and throws to refuse.
   */
  CompletableFuture<Boolean> remapAll(
      List<Integer> ids, Function<CollectionEntry, Mapping> edit, Terms terms);

  /** Waits until every coordinator goes by these collections as this node knows them. */
  CompletableFuture<Boolean> publish(List<Integer> ids, Terms terms);

  /** See {@link quillstone.model.schema.CollectionEntry#shut}. */
  CompletableFuture<Boolean> shut(List<Integer> ids, boolean shut, Terms terms);

  /**
   * Keeps an index template, or removes it if the JSON is empty.
   *
   * @param check throws to refuse the change. It is shown the very templates that the change meets.
   */
  CompletableFuture<Boolean> keepTemplate(
      String name, String json, Consumer<CollectionCatalog> check, Terms terms);

  /** Makes one lineage of those of these collections, for good. */
  CompletableFuture<Boolean> join(List<Integer> ids, Terms terms);

  /**
   * Takes all the actions at once. Where an alias moves to another lineage, it joins the two first.
   * It catches no copy up, so it is refused if one must.
   *
   * @param separate the caller's word that they are unrelated, and are not to be joined
   */
  CompletableFuture<Boolean> changeAliases(
      List<Alias.Action> actions, boolean separate, Terms terms);
}
