package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.Connection;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Manifest;

/**
 * What is to be restored, and what the operator says of its lineage. The cluster decides which
 * indices it joins.
 */
record RestoreSource(Manifest backup, @Nullable ReceiptList list, String copyOf, boolean separate) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The body of a request that binds an index. The list knows of joins since the backup. */
  byte[] descent() throws IOException {
    LineageIdentity identity =
        list == null ? backup.identity() : backup.identity().plus(list.lineage());
    ObjectNode body = JSON.createObjectNode().put("collection", backup.collection());
    identity.marks().forEach(body.putArray("lineage")::add);
    return JSON.writeValueAsBytes(body.put("copy_of", copyOf).put("separate", separate));
  }

  /** Fails unless the cluster could bind the session's index, which need not exist. */
  void requirePlaceIn(Session session) throws IOException, InterruptedException {
    String target = session.path() + "/_restore?dry_run=true&backup=" + backup.fingerprint();
    session.insist(Request.write("PUT", target, descent()));
  }

  /** The command of another part, or an earlier try of this request, may just have created it. */
  void createIndex(Session session, JsonNode mapping) throws IOException, InterruptedException {
    // Checking the backup may have taken long.
    requirePlaceIn(session);
    ObjectNode definition = mapping.deepCopy();
    definition.withObject("/settings/index").put("number_of_shards", backup.shards());
    Response response =
        session.outlast(
            Request.write(
                "PUT", session.path() + "?restoring=true", JSON.writeValueAsBytes(definition)));
    if (response.status() != 400
        || !response.text().contains("resource_already_exists_exception")) {
      var _ = Connection.expectOk(response);
      System.out.println("Created the index " + session.collection() + ".");
    }
  }
}
