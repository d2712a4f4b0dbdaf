package quillstone.records.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.ClusterState;
import quillstone.control.state.SigningKey;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.backup.Origin;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.signing.ListChain;
import quillstone.records.signing.SignedJson;

/** Adds the cluster's signature to what one request reads of a collection's receipts. */
record ReceiptSigner(ClusterState state, CollectionEntry collection) {
  static SigningKey keyIn(ClusterState state) {
    SigningKey key = state.signingKey();
    if (key == null) {
      throw new ApiException(
          503,
          "node_not_ready_exception",
          "the controllers have yet to record the cluster's signing key");
    }
    return key;
  }

  void signReceipt(ObjectNode receipt) {
    SigningKey key = state.signingKey();
    if (key == null || !receipt.path("signed").asBoolean(true)) {
      receipt.put("signed", false);
      return;
    }
    receipt.put("signed", true);
    SignedJson.sign(receipt.set("origin", Origin.of(state, collection.id()).toJson()), key);
  }

  /**
   * Call it before the read. Null for a walk that has not carried its chain along, and so gets no
   * seal.
   */
  @Nullable ListChain chainAt(Key after, @Nullable String token) {
    if (token == null) {
      return after.equals(Listings.START) && state.signingKey() != null
          ? ListChain.begin(
              Instant.now(), state.featureVersion() < FeatureVersion.COVERAGE ? "" : lineage())
          : null;
    }
    ListChain chain = ListChain.resume(token, placeOf(after), keyIn(state));
    if (chain == null) {
      throw ApiException.badRequest("[chain] must be that of the page whose [next] is [after]");
    }
    if (!chain.lineage().isEmpty() && !chain.lineage().equals(lineage())) {
      throw new ApiException(
          409,
          ListChain.OUTDATED,
          "the lineage has gained an index since the first page, which may lack its takedowns: begin the list again");
    }
    return chain;
  }

  private String lineage() {
    List<String> marks = Origin.ofExport(state, collection).lineage().marks();
    return UUID.nameUUIDFromBytes(new TreeSet<>(marks).toString().getBytes(UTF_8)).toString();
  }

  void signPage(ObjectNode page, ListChain before, @Nullable Key next) {
    ListChain chain = before.plus(page.required("receipts"));
    if (next == null) {
      page.set(
          "seal",
          chain.seal(
              page.required("_index").asText(), Origin.ofExport(state, collection), keyIn(state)));
    } else {
      page.put("chain", chain.token(placeOf(next), keyIn(state)));
    }
  }

  private String placeOf(Key after) {
    return collection.id() + "/" + Page.cursor(after);
  }
}
