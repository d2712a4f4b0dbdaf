package quillstone.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** Certificates and keys as PEM text. */
final class Pem {
  private Pem() {}

  static byte[] encode(Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString().getBytes(US_ASCII);
  }

  static <T> T read(Path file, Class<T> type) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file, US_ASCII))) {
      Object value = parser.readObject();
      if (!type.isInstance(value)) {
        throw new IOException(file + " is not the PEM file that `quillstone credentials` wrote");
      }
      return type.cast(value);
    }
  }
}
