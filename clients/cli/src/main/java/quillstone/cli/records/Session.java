package quillstone.cli.records;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.document.Write;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter.Place;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Origin;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/**
 * A long job's requests to the collection, which outlast a restart or a busy spell. Thread-safe.
 */
final class Session implements AutoCloseable {

  static final int MAX_PARALLEL = 128;

  private static final String SETTINGS = "/_cluster/settings";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * How a restore stands.
   *
   * @param finished the backup's shards that are restored already
   * @param nextBundles of the shards that were begun bundle by bundle, as by an earlier release
   * @param ofWholeCluster whether the cluster was created for it
   */
  record Progress(
      Set<Integer> finished, Map<Integer, Integer> nextBundles, boolean ofWholeCluster) {}

  /** The work on one of many items. */
  interface Job {
    void run(int item) throws IOException, InterruptedException;
  }

  private final Client client;
  private final String collection;
  private final boolean named;

  /** Null if the index has been deleted, which leaves only its takedowns. */
  private final @Nullable JsonNode described;

  /** Of the index that an export began with. */
  private volatile String indexUuid = "";

  Session(Connection connection) throws IOException, InterruptedException {
    this(connection, false);
  }

  /** Opens one that may be of a deleted index, if that is allowed. */
  Session(Connection connection, boolean mayBeDeleted) throws IOException, InterruptedException {
    client = connection.open();
    named = connection.namesCollection();
    try {
      Response response = Patience.ask(client, client.collectionPath());
      JsonNode indices =
          mayBeDeleted && response.status() == 404 ? null : Connection.expectOk(response);
      if (indices != null && indices.size() != 1) {
        throw new IOException(
            "--collection must stand for one index, and %s stands for %d"
                .formatted(client.collection(), indices.size()));
      }
      collection = indices == null ? client.collection() : indices.fieldNames().next();
      described = indices == null ? null : indices.required(collection);
    } catch (IOException | InterruptedException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  Response get(String target) throws IOException, InterruptedException {
    return insist(Request.read(client.collectionPath() + target));
  }

  /**
   * Creates the index that the user has named, for a restore of this backup, unless it exists. It
   * joins the lineage of the index that the backup was taken of, if this cluster has that one or a
   * restored copy.
   */
  static void createFor(Manifest backup, JsonNode mapping, Connection connection)
      throws IOException, InterruptedException {
    try (var session = new Session(connection, /* mayBeDeleted= */ true)) {
      if (session.named && session.described == null) {
        session.create(backup, mapping);
      }
    }
  }

  private void create(Manifest backup, JsonNode mapping) throws IOException, InterruptedException {
    String earlier = Request.escape(backup.collection());
    Response known = outlast(Request.read("/" + earlier + "/_takedowns/origin?incomplete=true"));
    // A name that is unknown here goes to this copy, where the next restore finds it.
    boolean related =
        known.status() == 404
            || !Collections.disjoint(
                originIn(Connection.expectOk(known)).lineage(), backup.lineage());
    ObjectNode definition = mapping.deepCopy();
    definition.withObject("/settings/index").put("number_of_shards", backup.shards());
    String target =
        client.collectionPath() + "?restoring=true" + (related ? "&succeeds=" + earlier : "");
    insist(Request.write("PUT", target, JSON.writeValueAsBytes(definition)));
    System.out.println("Created the index " + collection + ".");
  }

  private static Origin originIn(JsonNode answer) throws IOException {
    return JSON.readerFor(Origin.class)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(answer);
  }

  /** The collection's fields, as a cluster is created with them. */
  JsonNode mapping() {
    return IndexJson.mappingIn(requireNonNull(described));
  }

  /** The same as they are now, with those that have been added since this began. */
  JsonNode latestMapping() throws IOException, InterruptedException {
    JsonNode now = get("").json().path(collection);
    if (!now.at("/settings/index/uuid")
        .equals(requireNonNull(described).at("/settings/index/uuid"))) {
      throw new IOException(client.collection() + " has just been replaced: run this again");
    }
    return IndexJson.mappingIn(now);
  }

  /**
   * Fails if the user named no collection, and so may take an export of one for an export of all.
   */
  void requireNoneLeftOut(String done) throws IOException, InterruptedException {
    List<String> others =
        named
            ? List.of()
            : insist(Request.read("/_mapping"))
                .json()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !name.equals(collection))
                .toList();
    if (!others.isEmpty()) {
      throw new IOException(
          "%s of %s alone is whole. The cluster also has %s: run this once for each index, with --collection"
              .formatted(done, collection, String.join(", ", others)));
    }
  }

  int dataNodes() throws IOException, InterruptedException {
    return insist(Request.read("/_cluster/health")).json().path("number_of_data_nodes").asInt();
  }

  /** Those that an operator has set. */
  Map<String, String> clusterSettings() throws IOException, InterruptedException {
    var settings = new TreeMap<String, String>();
    insist(Request.read(SETTINGS + "?flat_settings=true"))
        .json()
        .required("persistent")
        .forEachEntry((name, value) -> settings.put(name, value.asText()));
    return settings;
  }

  void configure(Map<String, String> settings) throws IOException, InterruptedException {
    insist(Request.write("PUT", SETTINGS, JSON.writeValueAsBytes(Map.of("persistent", settings))));
  }

  String collection() {
    return collection;
  }

  /**
   * Fails if the cluster exports nothing, as early in a restore.
   *
   * @param incomplete whether an export that lacks the earlier takedowns will do
   */
  Origin origin(String endpoint, boolean incomplete) throws IOException, InterruptedException {
    JsonNode origin = get(endpoint + "/origin" + (incomplete ? "?incomplete=true" : "")).json();
    indexUuid = origin.path("index_uuid").asText();
    if (described != null && !described.at("/settings/index/uuid").asText().equals(indexUuid)) {
      throw new IOException(client.collection() + " has just been replaced: run this again");
    }
    return originIn(origin);
  }

  /** A page of the list, from that cluster and index and no other. */
  Response receipts(Origin origin, boolean incomplete, String after, @Nullable String chain)
      throws IOException, InterruptedException {
    return get(
        "/_takedowns"
            + pageParameters(origin, after)
            + (incomplete ? "&incomplete=true" : "")
            + (chain == null ? "" : "&chain=" + Request.escape(chain)));
  }

  Response backupPage(Origin origin, String after, KnownVersions known)
      throws IOException, InterruptedException {
    String target = client.collectionPath() + "/_backup" + pageParameters(origin, after);
    return insist(Request.write("POST", target, known.fingerprints()));
  }

  /** Known once the {@link #origin} has been read. */
  String indexUuid() {
    return indexUuid;
  }

  private String pageParameters(Origin origin, String after) {
    return "?cluster_uuid="
        + origin.cluster()
        + "&index_uuid="
        + indexUuid
        + "&after="
        + Request.escape(after);
  }

  /**
   * The sorted digests of the writes that were restored without binding the cluster to a backup.
   */
  long[] unboundWrites() throws IOException, InterruptedException {
    var digests = LongStream.builder();
    for (String after = Page.cursor(Listings.START); after != null; ) {
      JsonNode page = get("/_restore?after=" + Request.escape(after)).json();
      page.required("unbound").forEach(digest -> digests.add(digest.asLong()));
      after = page.required("next").textValue();
    }
    return digests.build().sorted().distinct().toArray();
  }

  /**
   * Binds the index to the backup.
   *
   * @param listAsOf null if there is no list
   * @param takedownsInPlace whether those of the list and of the backup are written
   */
  Progress beginRestore(Manifest backup, @Nullable Instant listAsOf, boolean takedownsInPlace)
      throws IOException, InterruptedException {
    String target =
        client.collectionPath()
            + "/_restore?backup="
            + backup.fingerprint()
            + "&parts="
            + backup.shards()
            + "&list_as_of="
            + (listAsOf == null ? 0 : listAsOf.toEpochMilli())
            + "&takedowns_in_place="
            + takedownsInPlace
            + "&restored_from="
            + Request.escape(String.join(",", backup.lineage()));
    var finished = new HashSet<Integer>();
    JsonNode answer = insist(Request.write("PUT", target, new byte[0])).json();
    answer.required("finished").forEach(part -> finished.add(part.asInt()));
    var nextBundles = new HashMap<Integer, Integer>();
    answer
        .required("next_bundles")
        .properties()
        .forEach(next -> nextBundles.put(Integer.valueOf(next.getKey()), next.getValue().asInt()));
    return new Progress(finished, nextBundles, answer.required("of_whole_cluster").asBoolean());
  }

  /**
   * Whether every shard is written. The command of another part may just have ended the restore.
   */
  boolean isRestored(Manifest backup, @Nullable Instant listAsOf)
      throws IOException, InterruptedException {
    try {
      return beginRestore(backup, listAsOf, true).finished().size() == backup.shards();
    } catch (IOException e) {
      if (get("/_takedowns/origin").json().path("restoring").asBoolean()) {
        throw e;
      }
      return true;
    }
  }

  void restoreTakedowns(List<Write> takedowns, boolean verified)
      throws IOException, InterruptedException {
    var _ = restore(verified ? "&verified=true" : "", new Bundle(takedowns, true), false);
  }

  /** Makes some of a bundle's writes, and says how many were refused as taken down. */
  int restorePiece(Place place, List<Write> writes, boolean otherMapping)
      throws IOException, InterruptedException {
    return restore(
        parametersOf(place) + (otherMapping ? "&other_mapping=true" : ""),
        new Bundle(writes, false),
        true);
  }

  /** Ends a shard with the bundle whose pieces have all been made. */
  void finish(Place place) throws IOException, InterruptedException {
    var _ = restore(parametersOf(place), new Bundle(List.of(), true), false);
  }

  private static String parametersOf(Place place) {
    return "&backup=" + place.backup() + "&part=" + place.part() + "&bundle=" + place.bundle();
  }

  /** {@code more} tells whether further pieces of the same bundle follow these writes. */
  private int restore(String place, Bundle bundle, boolean more)
      throws IOException, InterruptedException {
    String parameters = more && !place.isEmpty() ? place + "&more=true" : place;
    Response response = outlast(bundleRequest(client, parameters, bundle));
    List<Write> writes = bundle.writes();
    if (response.status() != BulkSender.TOO_LARGE || writes.isEmpty()) {
      return Connection.expectOk(response).path("taken_down").asInt();
    }
    if (writes.size() == 1) {
      throw new IOException(
          "[%s]: %s. Raise that limit or go past the proxy, and give --resume"
              .formatted(Terminal.safe(writes.getFirst().id()), BulkSender.TOO_LARGE_REASON));
    }
    List<List<Write>> halves = BulkSender.halves(writes);
    return restore(place, new Bundle(halves.getFirst(), false), true)
        + restore(place, new Bundle(halves.getLast(), bundle.last()), more);
  }

  /** A bundle of takedowns alone needs no place. */
  static Request bundleRequest(Client client, String place, Bundle bundle) {
    String target = client.collectionPath() + "/_restore?timeout=20s" + place;
    return Request.write("POST", target, bundle.encode());
  }

  void endRestore(Progress progress) throws IOException, InterruptedException {
    insist(
        Request.write(
            "DELETE",
            progress.ofWholeCluster ? "/_cluster/restoring" : client.collectionPath() + "/_restore",
            new byte[0]));
  }

  /** For work that needs only this machine. */
  static int localParallel() {
    return Math.min(MAX_PARALLEL, Runtime.getRuntime().availableProcessors());
  }

  static int requireParallel(int parallel) {
    if (parallel < 1 || parallel > MAX_PARALLEL) {
      throw new IllegalArgumentException("--parallel must be from 1 to " + MAX_PARALLEL);
    }
    return parallel;
  }

  /** Runs the job on each item, so many at a time, and stops at the first failure. */
  static void forEach(int items, int parallel, Job job) throws IOException, InterruptedException {
    try (var threads = Executors.newFixedThreadPool(requireParallel(parallel))) {
      var ended = new ExecutorCompletionService<Integer>(threads);
      for (int item : IntStream.range(0, items).toArray()) {
        var _ =
            ended.submit(
                () -> {
                  job.run(item);
                  return item;
                });
      }
      try {
        for (int i = 0; i < items; i++) {
          ended.take().get();
        }
      } catch (ExecutionException e) {
        threads.shutdownNow();
        throw new CompletionException(e.getCause());
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Sends a request that is safe to repeat until it succeeds. */
  private Response insist(Request request) throws IOException, InterruptedException {
    Response response = outlast(request);
    if (!response.ok()) {
      throw new IOException(Connection.reason(response));
    }
    return response;
  }

  /** Sends a request that is safe to repeat until the answer is no passing failure. */
  private Response outlast(Request request) throws IOException, InterruptedException {
    var patience = new Patience();
    while (true) {
      try {
        Response response = client.send(request).join();
        if (!Patience.isPassing(response.status())) {
          return response;
        }
        patience.pause(Connection.reason(response));
      } catch (CompletionException e) {
        patience.pause("no coordinator has answered");
      }
    }
  }
}
