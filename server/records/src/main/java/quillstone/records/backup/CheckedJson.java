package quillstone.records.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;

/** A JSON object with a checksum of all its other content. Its white space may change. */
final class CheckedJson {
  private static final String CHECKSUM = "checksum";
  private static final ObjectMapper JSON = new ObjectMapper();

  private CheckedJson() {}

  static byte[] write(Object value) throws IOException {
    // The sum is of the numbers as a reader will parse them.
    ObjectNode json = JSON.readValue(JSON.writeValueAsBytes(value), ObjectNode.class);
    json.put(CHECKSUM, sumOf(json));
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(json);
  }

  static boolean hasChecksum(JsonNode json) {
    return json.has(CHECKSUM);
  }

  /** Takes the checksum out, and fails unless it is that of the rest. */
  static void verify(ObjectNode json, String file) throws IOException {
    JsonNode stated = json.remove(CHECKSUM);
    if (stated == null || !stated.asText().equals(sumOf(json))) {
      throw new IOException(file + " is damaged: it fails its checksum");
    }
  }

  private static String sumOf(JsonNode json) throws IOException {
    return HexFormat.of().formatHex(BackupFolder.sha256().digest(JSON.writeValueAsBytes(json)));
  }
}
