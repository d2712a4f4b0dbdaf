package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.api.mapping.MappingJson;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.client.Client;

/** Follows the index that gets a load's puts, and its mapping, as they change. Thread-safe. */
final class LoadTarget {
  /** An index, and how it reads sources. */
  record Index(String name, MappingFit fit) {}

  private final Client client;
  private final String idField;

  /** The latest description of each index that the collection's name has stood for. */
  private final Map<String, JsonNode> described = new HashMap<>();

  private Index written;

  LoadTarget(Client client, String idField) throws IOException, InterruptedException {
    this.client = client;
    this.idField = idField;
    written = ask();
  }

  synchronized Index written() {
    return written;
  }

  List<String> textPaths() {
    return written().fit.textPaths();
  }

  /** Asks again. The coordinator that answers may not have heard of fields that are known here. */
  synchronized Index refresh(Index known) throws IOException, InterruptedException {
    Index read = ask();
    written = read.name.equals(known.name) && read.fit.isOlderThan(known.fit) ? known : read;
    return written;
  }

  /** For an index that got a put in another's place, because an alias has moved. */
  synchronized MappingFit fitOf(String index) throws IOException, InterruptedException {
    if (written.name.equals(index) || refresh(written).name.equals(index)) {
      return written.fit;
    }
    return parse(index).fit;
  }

  private Index ask() throws IOException, InterruptedException {
    JsonNode indices = Connection.expectOk(Patience.ask(client, client.collectionPath()));
    indices.forEachEntry(described::put);
    for (var index : indices.properties()) {
      JsonNode alias = index.getValue().path("aliases").path(client.collection());
      if (alias.path("is_write_index").asBoolean(indices.size() == 1)) {
        return parse(index.getKey());
      }
    }
    throw new IOException(
        "no write index is defined for [%s]: name one index with --collection, or set [is_write_index] for one of an alias's"
            .formatted(client.collection()));
  }

  private Index parse(String name) throws IOException {
    JsonNode index = described.get(name);
    if (index == null) {
      throw new IOException(
          "[%s] led to [%s] for a moment, and records went there unchecked: run this again"
              .formatted(client.collection(), name));
    }
    var mapping = MappingJson.parseDescribed(index.toString().getBytes(UTF_8));
    return new Index(name, new MappingFit(mapping, idField));
  }
}
