package quillstone.simulation;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.state.BackupDescent;
import quillstone.control.state.Command;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.Restore;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.api.RestoreBinding;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.oracle.Filing;

/**
 * Y restores a backup of "real" into "copy", while X serves the clients of "real" and of "other",
 * which is a stranger to both.
 */
final class RestoreScript {
  static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);

  final Script script = new Script();
  private final LineageIdentity backedUp;
  private int serial;

  /** With a reused name, "copy" is in the lineage of "real" from its creation. */
  RestoreScript(boolean reusesName) {
    create("real", false);
    create("other", false);
    backedUp =
        LineageIdentities.in(script.cluster.node(X).control().state()).of(entry("real").lineage());
    if (reusesName) {
      create("copy", false);
      script.world.await(service(X).join(List.of(entry("real").id(), entry("copy").id()), TERMS));
      delete("copy");
    }
    create("copy", true);
  }

  void create(String name, boolean restoring) {
    var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
    script.world.await(service(X).create(spec, new CollectionAdmin.Purpose(restoring, ""), TERMS));
    script.world.runFor(SECONDS);
  }

  void delete(String name) {
    script.world.await(service(X).delete(List.of(entry(name).id()), false, TERMS));
  }

  /**
   * All that the command does before the documents. It gives whether the takedowns are in place.
   */
  CompletableFuture<Boolean> restore(long listMillis, List<String> ids, String... copyOf) {
    return bind(listMillis, false, copyOf)
        .thenCompose(_ -> write(listMillis, ids))
        .thenCompose(
            outcomes ->
                outcomes.stream().allMatch(Outcome.Written.class::isInstance)
                    ? bind(listMillis, true, copyOf).thenApply(Restore::takedownsInPlace)
                    : CompletableFuture.completedFuture(false));
  }

  CompletableFuture<Restore> bind(long listMillis, boolean inPlace, String... copyOf) {
    CollectionEntry copy = entry("copy");
    return binding()
        .bind(
            copy,
            new Command.BeginRestore("monday", 1, List.of(), listMillis, inPlace, copy.id()),
            new BackupDescent(backedUp, "real", List.of(copyOf), false, null),
            TERMS);
  }

  CompletableFuture<List<Outcome>> write(long listMillis, List<String> ids) {
    return binding()
        .staged()
        .write(
            requireNonNull(service(Y).catalog().named("copy")),
            ids.stream().map(id -> Filing.takedown(id, ++serial)).toList(),
            listMillis,
            WriteTerms.within(20 * SECONDS));
  }

  CompletableFuture<Outcome> beginPut(String index, String id) {
    var put = new Write(Action.PUT, id, 0, script.put().body());
    return documentsOf(index).write(List.of(put), SECONDS).thenApply(List::getFirst);
  }

  Outcome put(String index, String id) {
    return script.world.await(beginPut(index, id));
  }

  Action actionIn(String index, String id) {
    Outcome read = script.world.await(documentsOf(index).get(List.of(id), SECONDS)).getFirst();
    return read.isIndexChanged() ? actionIn(index, id) : ((Outcome.Found) read).change().action();
  }

  Documents documentsOf(String index) {
    return service(X).documentsOf(entry(index));
  }

  /** Those that have the shard of "copy", and so its stage. */
  List<NodeId> holders() {
    return script.cluster.groups().stream()
        .filter(group -> group.shards().contains(entry("copy").id()))
        .findFirst()
        .orElseThrow()
        .members();
  }

  CollectionCatalog catalog() {
    return service(X).catalog();
  }

  CollectionEntry entry(String name) {
    return requireNonNull(catalog().named(name));
  }

  CollectionService service(NodeId coordinator) {
    return script.cluster.node(coordinator).front().collections();
  }

  private RestoreBinding binding() {
    CollectionService service = service(Y);
    return new RestoreBinding(script.cluster.node(Y).control(), service, service.joins().check());
  }
}
