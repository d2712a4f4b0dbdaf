package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.records.backup.Origin;

/**
 * The index that {@code takedown} gives an exported list to.
 *
 * @param relative the operator's word that the index of this name had the same documents
 */
record ListTarget(Client client, @Nullable String relative) {
  /** Fails unless the ids of the list with this last line mean the same here. */
  void requireFit(JsonNode seal, String place) throws IOException, InterruptedException {
    String name = seal.path("collection").asText();
    if (!name.equals(relative) && !fits(name, seal.path("origin"))) {
      throw new IOException(
          Terminal.safe(
              "%s: this is a list of another collection than %s. If an id means the same in both, add --list-of %s"
                  .formatted(place, client.collection(), name)));
    }
  }

  /** The name decides only for a list of an earlier release, or of another cluster. */
  private boolean fits(String name, JsonNode origin) throws IOException, InterruptedException {
    boolean namesake = name.equals(client.collection());
    if (!origin.has("lineage")) {
      return namesake;
    }
    String path = client.collectionPath() + "/_takedowns/origin?incomplete=true";
    Origin here = Export.originIn(Connection.expectOk(Patience.ask(client, path)));
    return fits(Export.originIn(origin), here, namesake);
  }

  /** Whether an id means the same in a list of that origin as in the index. */
  static boolean fits(Origin ofList, Origin here, boolean namesake) {
    return here.lineage().overlaps(ofList.lineage())
        || (namesake && (here.lineage().isEmpty() || !here.cluster().equals(ofList.cluster())));
  }
}
