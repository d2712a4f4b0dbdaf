package quillstone.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import quillstone.cli.text.TextLines;
import quillstone.records.signing.SignedJson;

/** A saved copy of a cluster's public key. */
final class PublicKeyFile {
  private static final int MAX_CHARS = 1000;

  private PublicKeyFile() {}

  static String read(Path file) throws IOException {
    String key;
    try (var lines = new TextLines(file)) {
      key = SignedJson.publicKeyIn(lines.upTo(MAX_CHARS));
    }
    if (key == null) {
      throw new IOException(
          file + " is not a cluster's public key, as GET /_cluster/public_key gives it");
    }
    return key;
  }
}
