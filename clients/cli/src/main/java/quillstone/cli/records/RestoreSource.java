package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.cli.client.Connection;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Origin;

/**
 * What is to be restored, and what the operator says of its lineage. The cluster decides which
 * indices it joins.
 *
 * @param identity the marks by which it finds them
 */
record RestoreSource(
    Manifest backup,
    @Nullable ReceiptList list,
    LineageIdentity identity,
    List<String> copyOf,
    boolean separate) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** With the longest ids, all escaped, a request stays under a proxy's usual limit of 1 MB. */
  private static final int IDS_PER_CHECK = 250;

  /**
   * The list knows of joins since the backup. The mark of a standby's own index counts only in the
   * cluster that holds it, and only for a restore that reads it. Otherwise it would pass into a
   * drill, and lead that drill's backups back to the real standby.
   */
  static LineageIdentity identityIn(Session session, Manifest backup, @Nullable ReceiptList list)
      throws IOException, InterruptedException {
    // A release that has no such route holds no standby.
    Response answer = session.outlast(Request.read(StandbyCommand.STATUS));
    JsonNode site = answer.ok() ? answer.json() : JSON.createObjectNode();
    String cluster = site.path("cluster_uuid").asText();
    // Of an index that was joined during the backup, only a list can have all the takedowns.
    LineageIdentity identity = backup.identity().asLacking().plus(backup.relatives());
    identity = list == null ? identity : identity.plus(list.lineage());
    for (JsonNode held : site.path("held")) {
      int index = IndexJson.idIn(held.path("index_uuid").asText());
      identity = identity.without(LineageIdentity.ofIndex(cluster, index).marks());
    }
    Origin read = list == null ? null : list.origin();
    return read != null && read.cluster().equals(cluster)
        ? identity.plus(read.lineage())
        : identity;
  }

  /** The body of a request that binds an index. */
  byte[] descent() throws IOException {
    return JSON.writeValueAsBytes(describe());
  }

  private ObjectNode describe() {
    ObjectNode body = JSON.createObjectNode().put("collection", backup.collection());
    identity.marks().forEach(body.putArray("lineage")::add);
    identity.lacking().forEach(mark -> body.withArrayProperty("lacking").add(mark));
    Origin origin = backup.origin();
    if (origin != null && backup.index() != null) {
      body.put("cluster_uuid", origin.cluster()).put("index_uuid", backup.index());
      if (origin.lagging() != null) {
        body.put("lagging", origin.lagging());
        origin.names().forEach(body.putArray("names")::add);
        origin.rivals().forEach(body.putArray("rivals")::add);
      }
    }
    // An earlier release takes one name, and no list.
    if (copyOf.size() == 1) {
      body.put("copy_of", copyOf.getFirst());
    } else if (!copyOf.isEmpty()) {
      copyOf.forEach(body.putArray("copy_of")::add);
    }
    return body.put("separate", separate);
  }

  /**
   * Fails unless the cluster could bind the session's index, which need not exist. Gives whether it
   * keeps clients from the ids of a backup with routings, which no node of 0.6 does.
   */
  boolean requirePlaceIn(Session session) throws IOException, InterruptedException {
    String target = session.path() + "/_restore?dry_run=true&backup=" + backup.fingerprint();
    Response answer = session.insist(Request.write("PUT", target, descent()));
    return answer.json().path("guards_routings").asBoolean();
  }

  /** Fails if one of these would remove a document of an index that the restored one joins. */
  void requireHarmless(Session session, List<Write> takedowns)
      throws IOException, InterruptedException {
    String target = session.path() + "/_restore/check?backup=" + backup.fingerprint();
    for (List<Write> some :
        takedowns.stream().gather(Gatherers.windowFixed(IDS_PER_CHECK)).toList()) {
      ObjectNode body = describe();
      some.stream().map(Write::id).forEach(body.putArray("takedowns")::add);
      session.insist(Request.write("POST", target, JSON.writeValueAsBytes(body)));
    }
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
