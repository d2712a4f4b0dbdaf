package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import quillstone.api.mapping.MappingJson;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.text.Terminal;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter.Place;
import quillstone.records.backup.Manifest;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/**
 * What a restore asks of the cluster. Each request is safe to repeat. Thread-safe.
 *
 * @param sameIndex see {@link Export#sameIndex}
 */
record RestoreRequests(Session session, RestoreSource source, String sameIndex) {
  /** A bundle's takedowns are the operator's own, and hold in the whole lineage at once. */
  static final String AS_TAKEDOWNS = "&as_takedowns=true";

  /**
   * How a restore stands.
   *
   * @param finished the backup's shards that are restored already
   * @param nextBundles of the shards that were begun bundle by bundle, as by an earlier release
   * @param ofWholeCluster whether the cluster was created for it
   * @param listParameter names the list in its bundles. Empty if an earlier release answered
   * @param asksForRoutings whether the index wants to be told if the backup has no routings
   */
  record Progress(
      Set<Integer> finished,
      Map<Integer, Integer> nextBundles,
      boolean ofWholeCluster,
      String listParameter,
      boolean asksForRoutings) {}

  /** Says that another command has bound the restore to a later list. */
  static final class LaterListException extends IOException {
    private static final long serialVersionUID = 1;
    private final Instant asOf;

    LaterListException(String refusal, Instant asOf) {
      super(refusal);
      this.asOf = asOf;
    }

    Instant asOf() {
      return asOf;
    }
  }

  /** Its requests go to the very index that the session began with. */
  static RestoreRequests to(Session session, RestoreSource source)
      throws IOException, InterruptedException {
    return new RestoreRequests(
        session, source, Export.begin(session, "/_takedowns", true).sameIndex());
  }

  /**
   * The sorted digests of the writes that were restored without binding the cluster to a backup.
   */
  long[] unboundWrites() throws IOException, InterruptedException {
    var digests = LongStream.builder();
    for (String after = Page.cursor(Listings.START); after != null; ) {
      JsonNode page =
          session.get("/_restore?" + sameIndex + "&after=" + Request.escape(after)).json();
      page.required("unbound").forEach(digest -> digests.add(digest.asLong()));
      after = page.required("next").textValue();
    }
    return digests.build().sorted().distinct().toArray();
  }

  /**
   * Binds the index to the backup.
   *
   * @param takedownsInPlace whether those of the list and of the backup are written
   */
  Progress beginRestore(boolean takedownsInPlace) throws IOException, InterruptedException {
    return bind("&takedowns_in_place=" + takedownsInPlace);
  }

  /** Says that the backup has no routings, which lets a feed with versions go on beside it. */
  void vouchUnrouted() throws IOException, InterruptedException {
    var _ = bind("&unrouted=true");
  }

  private Progress bind(String step) throws IOException, InterruptedException {
    Manifest backup = source.backup();
    ReceiptList list = source.list();
    String listParameter = "&list_as_of=" + (list == null ? 0 : list.asOf().toEpochMilli());
    String target =
        session.path()
            + "/_restore?"
            + sameIndex
            + "&backup="
            + backup.fingerprint()
            + "&parts="
            + backup.shards()
            + listParameter
            + step
            + "&restored_from="
            + Request.escape(String.join(",", backup.clusters()));
    var finished = new HashSet<Integer>();
    JsonNode answer = expectOk(session.outlast(Request.write("PUT", target, source.descent())));
    answer.required("finished").forEach(part -> finished.add(part.asInt()));
    var nextBundles = new HashMap<Integer, Integer>();
    answer
        .required("next_bundles")
        .properties()
        .forEach(next -> nextBundles.put(Integer.valueOf(next.getKey()), next.getValue().asInt()));
    return new Progress(
        finished,
        nextBundles,
        answer.required("of_whole_cluster").asBoolean(),
        answer.has("list_as_of") ? listParameter : "",
        answer.path("asks_for_routings").asBoolean());
  }

  /**
   * Whether every shard is written. The command of another part may just have ended the restore.
   */
  boolean isRestored() throws IOException, InterruptedException {
    try {
      return beginRestore(true).finished().size() == source.backup().shards();
    } catch (LaterListException _) {
      // The command that has that list will find this part written.
      return false;
    } catch (IOException e) {
      if (origin().path("restoring").asBoolean()) {
        throw e;
      }
      return true;
    }
  }

  private JsonNode expectOk(Response response) throws IOException, InterruptedException {
    ReceiptList list = source.list();
    if (response.status() == 400 && list != null) {
      long bound = origin().path("list_as_of").asLong();
      if (bound > list.asOf().toEpochMilli()) {
        throw new LaterListException(Connection.reason(response), Instant.ofEpochMilli(bound));
      }
    }
    return Connection.expectOk(response);
  }

  private JsonNode origin() throws IOException, InterruptedException {
    return session.get("/_takedowns/origin?incomplete=true").json();
  }

  /** Asks until every shard has answered. */
  boolean hasDocuments() throws IOException, InterruptedException {
    for (var patience = new Patience(); ; patience.pause("some shards do not answer")) {
      JsonNode answer =
          session
              .get("/_search?size=1&_source=false&timeout=20s&allow_partial_search_results=true")
              .json();
      boolean any = !answer.required("hits").required("hits").isEmpty();
      if (any || Connection.everyShardAnswered(answer)) {
        return any;
      }
    }
  }

  void addFields(Mapping grown) throws IOException, InterruptedException {
    session.insist(Request.write("PUT", session.path() + "/_mapping", MappingJson.format(grown)));
  }

  void restoreTakedowns(List<Write> takedowns, String parameters)
      throws IOException, InterruptedException {
    var _ = restore(parameters, new Bundle(takedowns, true), false);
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
    Response response =
        session.outlast(bundleRequest(session.path(), "&" + sameIndex + parameters, bundle));
    List<Write> writes = bundle.writes();
    if (response.status() != BulkSender.TOO_LARGE || writes.isEmpty()) {
      return expectOk(response).path("taken_down").asInt();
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

  void endRestore() throws IOException, InterruptedException {
    session.insist(Request.write("DELETE", session.path() + "/_restore?" + sameIndex, new byte[0]));
  }
}
