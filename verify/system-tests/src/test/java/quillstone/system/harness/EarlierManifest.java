package quillstone.system.harness;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Turns a backup's manifest into one that an earlier release could have written. */
public final class EarlierManifest {
  private EarlierManifest() {}

  /** The edit is given one of format 5, which has no checksum. */
  public static void rewrite(Path backup, Consumer<ObjectNode> edit) throws IOException {
    Path file = backup.resolve("backup.json");
    ObjectNode manifest = new ObjectMapper().readValue(file.toFile(), ObjectNode.class);
    manifest.put("format", 5).remove("checksum");
    edit.accept(manifest);
    Files.writeString(file, manifest.toString());
  }

  public static void dropFromOrigin(Path backup, String field) throws IOException {
    rewrite(backup, manifest -> manifest.withObjectProperty("origin").remove(field));
  }
}
