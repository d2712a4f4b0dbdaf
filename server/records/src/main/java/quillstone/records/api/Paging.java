package quillstone.records.api;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quillstone.api.index.IndexJson;
import quillstone.control.Controllers;
import quillstone.control.state.BackupLag;
import quillstone.control.state.ClusterState;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.Restoration;
import quillstone.control.state.Restore;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Origin;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/**
 * Listings as a client walks them to export them. Its keys count the collection's shards from 0,
 * but for those of the changes.
 */
record Paging(CollectionEntry collection, Listings listings, Controllers controllers) {
  static final String PARAMETERS = "after " + SameIndex.PARAMETERS;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,5}):(.*)", Pattern.DOTALL);

  /**
   * What is walked.
   *
   * @param lacking whether it would pass for whole in that state, though a restore has more to
   *     write
   */
  record Export(Selection selection, Predicate<Restoration> lacking, String refusal) {
    static final Export BACKUP =
        new Export(
            Selection.EVERYTHING,
            Restoration::running,
            "this cluster is being restored, so it gives no backup until that has ended");
    static final Export LIST =
        new Export(
            Selection.TAKEDOWNS,
            Restoration::mayLackTakedowns,
            "this cluster is being restored, and has no whole list until `quillstone restore` has written the earlier takedowns. `quillstone receipts --incomplete` exports those that it has");
    static final Export INCOMPLETE_LIST = new Export(Selection.TAKEDOWNS, _ -> false, "");

    private void requireWhole(Restoration state) {
      if (lacking.test(state)) {
        throw new ApiException(409, "restore_in_progress_exception", refusal);
      }
    }
  }

  int shardCount() {
    return collection.spec().shardCount();
  }

  /** Where the request wants to go on. */
  Key after(Request request) {
    Parameters url = request.parameters();
    SameIndex.require(url, collection, controllers.state());
    Matcher parts = CURSOR.matcher(url.text("after", Page.cursor(Listings.START)));
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= shardCount()) {
      throw url.invalid("after", "the [next] of an earlier page");
    }
    return new Key(Integer.parseInt(parts.group(1)), parts.group(2));
  }

  CompletableFuture<Response> describeOrigin(Export export) {
    return stateUnless(Restoration::running).thenApply(_ -> describeOriginAsKnown(export));
  }

  Response describeOriginAsKnown(Export export) {
    ClusterState state = controllers.state();
    export.requireWhole(state.restorationOf(collection.id()));
    // A backup that named no key would let a restore take an unsigned list.
    var _ = ReceiptSigner.keyIn(state);
    ObjectNode origin = Origin.ofExport(state, collection).toJson();
    origin.put("index_uuid", IndexJson.uuidOf(collection));
    if (state.restorationOf(collection.id()).running()) {
      origin.put("restoring", true);
      Restore restore = state.restorationOf(collection.id()).restore();
      origin.put("list_as_of", restore == null ? 0 : restore.listMillis());
    }
    CollectionEntry now = Objects.requireNonNull(state.catalog().ownerOf(collection.id()));
    if (export.equals(Export.INCOMPLETE_LIST)) {
      // It tells which lists fit the index, and claims no takedown.
      List<String> marks = LineageIdentities.in(state).of(now.lineage()).marks();
      origin.set("lineage", JSON.valueToTree(marks));
    }
    if (export.equals(Export.BACKUP)) {
      if (state.catalog().unsettled().contains(now.lineage())) {
        String cluster = ClusterIds.textOf(state.cluster());
        origin.set("sharing", JSON.valueToTree(LineageIdentity.ofIndex(cluster, now.id()).marks()));
      }
      var lag = new BackupLag(LineageIdentities.in(state));
      origin.put("lagging", lag.lags(now));
      lag.namesOf(now).forEach(origin.putArray("names")::add);
      lag.rivalsOf(now).forEach(origin.putArray("rivals")::add);
      // As this node last heard them, if the controllers have no majority.
      origin.set("settings", JSON.valueToTree(state.settings()));
      origin.set("mapping", IndexJson.mappingOf(now));
      if (state.featureVersion() >= FeatureVersion.COVERAGE) {
        origin.put("gathered", state.catalog().offsite().gathered().getOrDefault(now.id(), 0L));
      }
    }
    return Response.jsonValue(200, json -> JSON.writeValue(json, origin));
  }

  /** Call it before a read. It gives the nodes that are left out then, or when it is asked. */
  Supplier<List<String>> watchLeftOut() {
    List<String> before = Origin.leftOutOf(controllers.state(), collection);
    return () ->
        Stream.concat(before.stream(), Origin.leftOutOf(controllers.state(), collection).stream())
            .distinct()
            .toList();
  }

  CompletableFuture<Page> page(Export export, Key after, int endShard) {
    return page(export, after, endShard, KnownVersions.NONE);
  }

  CompletableFuture<Page> page(Export export, Key after, int endShard, KnownVersions known) {
    return stateUnless(export.lacking)
        .thenCompose(
            state -> {
              export.requireWhole(state);
              return read(export.selection, after, endShard, known);
            });
  }

  /** The restore may just have got further, through another coordinator. */
  private CompletableFuture<Restoration> stateUnless(Predicate<Restoration> worthAsking) {
    Restoration known = controllers.state().restorationOf(collection.id());
    return worthAsking.test(known)
        ? controllers
            .read(READ_NANOS)
            .thenApply(state -> state.restorationOf(collection.id()))
            .exceptionally(_ -> known)
        : CompletableFuture.completedFuture(known);
  }

  CompletableFuture<Page> read(Selection selection, Key after, int endShard, KnownVersions known) {
    return listings
        .page(selection, after.shifted(collection.id()), collection.id() + endShard, known)
        .exceptionally(
            failure -> {
              String reason = String.valueOf(failure.getMessage());
              throw failure instanceof Listings.UnavailableException
                  ? new ApiException(503, "unavailable_shards_exception", reason)
                  : ApiException.overloaded(reason);
            })
        .thenApply(
            page ->
                new Page(
                    page.changes(),
                    page.next() == null ? null : page.next().shifted(-collection.id()),
                    page.known()));
  }
}
