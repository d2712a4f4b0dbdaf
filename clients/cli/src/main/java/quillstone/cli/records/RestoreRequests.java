package quillstone.cli.records;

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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.text.Terminal;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.document.Write;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter.Place;
import quillstone.records.backup.Manifest;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/** What a restore asks of the cluster. Each request is safe to repeat. Thread-safe. */
record RestoreRequests(Session session) {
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

  /**
   * Creates the index that the user has named, for a restore of this backup, unless it exists. It
   * joins the lineage of the index that the backup was taken of, if this cluster has that one or a
   * restored copy.
   */
  static void createFor(Manifest backup, JsonNode mapping, Connection connection)
      throws IOException, InterruptedException {
    try (var session = new Session(connection, /* mayBeDeleted= */ true)) {
      if (connection.namesCollection() && !session.indexExists()) {
        new RestoreRequests(session).create(backup, mapping);
      }
    }
  }

  private void create(Manifest backup, JsonNode mapping) throws IOException, InterruptedException {
    String earlier = Request.escape(backup.collection());
    Response known =
        session.outlast(Request.read("/" + earlier + "/_takedowns/origin?incomplete=true"));
    // A name that is unknown here goes to this copy, where the next restore finds it.
    boolean related =
        known.status() == 404
            || !Collections.disjoint(
                Export.originIn(Connection.expectOk(known)).lineage(), backup.lineage());
    ObjectNode definition = mapping.deepCopy();
    definition.withObject("/settings/index").put("number_of_shards", backup.shards());
    String target = session.path() + "?restoring=true" + (related ? "&succeeds=" + earlier : "");
    session.insist(Request.write("PUT", target, JSON.writeValueAsBytes(definition)));
    System.out.println("Created the index " + session.collection() + ".");
  }

  /**
   * The sorted digests of the writes that were restored without binding the cluster to a backup.
   */
  long[] unboundWrites() throws IOException, InterruptedException {
    var digests = LongStream.builder();
    for (String after = Page.cursor(Listings.START); after != null; ) {
      JsonNode page = session.get("/_restore?after=" + Request.escape(after)).json();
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
        session.path()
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
    JsonNode answer = session.insist(Request.write("PUT", target, new byte[0])).json();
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
      if (session.get("/_takedowns/origin").json().path("restoring").asBoolean()) {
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
    Response response = session.outlast(bundleRequest(session.path(), parameters, bundle));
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
  static Request bundleRequest(String collectionPath, String place, Bundle bundle) {
    String target = collectionPath + "/_restore?timeout=20s" + place;
    return Request.write("POST", target, bundle.encode());
  }

  void endRestore(Progress progress) throws IOException, InterruptedException {
    session.insist(
        Request.write(
            "DELETE",
            progress.ofWholeCluster ? "/_cluster/restoring" : session.path() + "/_restore",
            new byte[0]));
  }
}
