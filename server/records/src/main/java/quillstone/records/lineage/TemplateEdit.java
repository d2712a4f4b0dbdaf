package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quillstone.control.CollectionOrders;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.Template;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionCatalog;

/** One change of an index template, which is checked again if another comes first. */
record TemplateEdit(
    CollectionOrders orders,
    Executor offLoop,
    String name,
    String json,
    Consumer<CollectionCatalog> check) {
  /** Each further try takes another change that has succeeded, and a requester who still waits. */
  CompletableFuture<Boolean> make() {
    return supplyAsync(this::checked, offLoop)
        .thenCompose(orders::give)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof IllegalArgumentException refusal
                        && CollectionCommand.OVERTAKEN.equals(refusal.getMessage())
                    ? make()
                    : failedFuture(failure));
  }

  private Template checked() {
    ClusterState state = orders.client().state();
    check.accept(state.catalog());
    boolean understood = state.featureVersion() >= FeatureVersion.PROVENANCE;
    return new Template(
        name, json, understood ? Template.digestOf(state.catalog().templates()) : 0);
  }
}
