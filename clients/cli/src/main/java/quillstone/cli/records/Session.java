package quillstone.cli.records;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;

/**
 * A long job's requests to the collection, which outlast a restart or a busy spell. Thread-safe.
 */
final class Session implements AutoCloseable {

  private static final String SETTINGS = "/_cluster/settings";
  private static final String UUID = "/settings/index/uuid";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Client client;
  private final String collection;
  private final boolean named;

  /** Null if the index has been deleted, which leaves only its takedowns. */
  private final @Nullable JsonNode described;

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
    return insist(Request.read(path() + target));
  }

  /** The collection's fields, as a cluster is created with them. */
  JsonNode mapping() {
    return IndexJson.mappingIn(requireNonNull(described));
  }

  /** The same as some coordinator has last heard of them. */
  JsonNode latestMapping() throws IOException, InterruptedException {
    JsonNode now = get("").json().path(collection);
    requireSameIndex(now.at(UUID).asText());
    return IndexJson.mappingIn(now);
  }

  /** Fails unless this is the UUID of the index that the session began with, if there was one. */
  void requireSameIndex(String uuid) throws IOException {
    if (described != null && !described.at(UUID).asText().equals(uuid)) {
      throw new IOException(client.collection() + " has just been replaced: run this again");
    }
  }

  /**
   * Fails if the user named no collection, and so may take an export of one for an export of all.
   */
  void requireChosen() throws IOException, InterruptedException {
    List<String> others =
        named
            ? List.of()
            : insist(Request.read("/_mapping?expand_wildcards=all"))
                .json()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !name.equals(collection))
                .toList();
    if (!others.isEmpty()) {
      throw new IOException(
          "nothing was exported, since this takes one index, and %s is not the only one. The cluster also has %s: run this once for each index, with --collection"
              .formatted(collection, String.join(", ", others)));
    }
  }

  int dataNodes() throws IOException, InterruptedException {
    return insist(Request.read("/_cluster/health")).json().path("number_of_data_nodes").asInt();
  }

  /** Those that an operator has set. */
  Map<String, String> clusterSettings() throws IOException, InterruptedException {
    return settingsIn(
        insist(Request.read(SETTINGS + "?flat_settings=true")).json().required("persistent"));
  }

  static Map<String, String> settingsIn(JsonNode flat) {
    var settings = new TreeMap<String, String>();
    flat.forEachEntry((name, value) -> settings.put(name, value.asText()));
    return settings;
  }

  void configure(Map<String, String> settings) throws IOException, InterruptedException {
    insist(Request.write("PUT", SETTINGS, JSON.writeValueAsBytes(Map.of("persistent", settings))));
  }

  boolean indexExists() {
    return described != null;
  }

  String path() {
    return client.collectionPath();
  }

  String collection() {
    return collection;
  }

  @Override
  public void close() {
    client.close();
  }

  boolean tryOnce(Request request) {
    return client.send(request).handle((answer, _) -> answer != null && answer.ok()).join();
  }

  /** Sends a request that is safe to repeat until it succeeds. */
  Response insist(Request request) throws IOException, InterruptedException {
    Response response = outlast(request);
    if (!response.ok()) {
      throw new IOException(Connection.reason(response));
    }
    return response;
  }

  /** Sends a request that is safe to repeat until the answer is no passing failure. */
  Response outlast(Request request) throws IOException, InterruptedException {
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
