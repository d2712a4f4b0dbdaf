package quillstone.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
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

  /** Gives at least one. */
  static X509Certificate[] readCertificates(Path file) throws IOException {
    try (var in = Files.newInputStream(file)) {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (all.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return all.toArray(X509Certificate[]::new);
    } catch (CertificateException e) {
      throw new IOException(file + " holds no certificate: " + e.getMessage(), e);
    }
  }

  static PrivateKey readKey(Path file) throws IOException {
    return new JcaPEMKeyConverter().getPrivateKey(read(file, PrivateKeyInfo.class));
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
