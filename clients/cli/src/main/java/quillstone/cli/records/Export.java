package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.Connection;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.records.backup.Origin;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.signing.ListChain;

/**
 * Reads the pages of a backup or of a list of takedowns, from the cluster and the index that it
 * began with and no other.
 *
 * @param incomplete whether an export that lacks the earlier takedowns will do
 * @param settings the cluster's. Null for a list, or if a coordinator of an earlier release
 *     answered
 * @param mapping the index's, with every field that was acknowledged. Null in the same cases
 * @param gathered how many backups of the index have been completed from parts. Null for a list,
 *     and until an upgrade from 0.6 has ended
 */
record Export(
    Session session,
    Origin origin,
    String indexUuid,
    boolean incomplete,
    @Nullable Map<String, String> settings,
    @Nullable JsonNode mapping,
    @Nullable Long gathered) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Says that a list was given up, and that another try would begin afresh. */
  static final class OutdatedException extends IOException {
    private static final long serialVersionUID = 1;

    OutdatedException() {
      super("the lineage gained an index while its list was read: run this again");
    }
  }

  /** Fails if the cluster exports nothing, as early in a restore. */
  static Export begin(Session session, String endpoint, boolean incomplete)
      throws IOException, InterruptedException {
    JsonNode origin =
        session.get(endpoint + "/origin" + (incomplete ? "?incomplete=true" : "")).json();
    String indexUuid = origin.path("index_uuid").asText();
    session.requireSameIndex(indexUuid);
    return new Export(
        session,
        originIn(origin),
        indexUuid,
        incomplete,
        origin.has("settings") ? Session.settingsIn(origin.get("settings")) : null,
        origin.get("mapping"),
        origin.has("gathered") ? (Long) origin.get("gathered").asLong() : null);
  }

  /** That of a backup as it is now, with the fields and relatives that have come since. */
  Export renewed() throws IOException, InterruptedException {
    Export now = begin(session, "/_backup", incomplete);
    if (!now.sameIndex().equals(sameIndex())) {
      throw new IOException("another cluster now answers at this address: run this again");
    }
    return now;
  }

  static Origin originIn(JsonNode answer) throws IOException {
    return JSON.readerFor(Origin.class)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(answer);
  }

  /** Null for the last line of a list of the first release. */
  static @Nullable Origin originOfSeal(JsonNode seal) throws IOException {
    return seal.has("origin") ? originIn(seal.get("origin")) : null;
  }

  /** Writes the list, and gives its origin with all that was left out while it was read. */
  Origin writeList(OutputStream list, IOConsumer<String> ids)
      throws IOException, InterruptedException {
    String chain = null;
    Origin read = origin;
    for (String after = Page.cursor(Listings.START); after != null; ) {
      JsonNode page = receipts(after, chain);
      for (JsonNode receipt : page.required("receipts")) {
        list.write((receipt + "\n").getBytes(UTF_8));
        ids.accept(receipt.required("_id").asText());
      }
      after = page.required("next").textValue();
      chain = page.path("chain").textValue();
      if (after == null && !incomplete) {
        list.write((page.required("seal") + "\n").getBytes(UTF_8));
        Origin sealed = originOfSeal(page.get("seal"));
        // During an upgrade the cluster cannot tell.
        if (sealed != null && !sealed.lineage().without(origin.lineage().marks()).isEmpty()) {
          throw new OutdatedException();
        }
        read = read.leavingOut(LeftOutCopies.of(sealed));
      }
    }
    return read;
  }

  private JsonNode receipts(String after, @Nullable String chain)
      throws IOException, InterruptedException {
    String target =
        session.path()
            + "/_takedowns"
            + pageParameters(after)
            + (incomplete ? "&incomplete=true" : "")
            + (chain == null ? "" : "&chain=" + Request.escape(chain));
    Response response = session.outlast(Request.read(target));
    if (response.status() == 409 && response.text().contains(ListChain.OUTDATED)) {
      throw new OutdatedException();
    }
    return Connection.expectOk(response);
  }

  Response backupPage(String after, KnownVersions known) throws IOException, InterruptedException {
    String target = session.path() + "/_backup" + pageParameters(after);
    return session.insist(Request.write("POST", target, known.fingerprints()));
  }

  /** The parameters with which any other cluster or index refuses a request. */
  String sameIndex() {
    return "cluster_uuid=" + origin.cluster() + "&index_uuid=" + indexUuid;
  }

  private String pageParameters(String after) {
    return "?" + sameIndex() + "&after=" + Request.escape(after);
  }
}
