package quillstone.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The authorities that a node's certificate has had before its present one. They are named in lines
 * of text above it, which PEM allows. That tells a node which has missed every step of a change
 * from one that was given another cluster's files. It guards against mistakes only.
 */
record FormerAuthorities(List<String> digests) {
  static final FormerAuthorities NONE = new FormerAuthorities(List.of());

  private static final String LABEL = "Former authority: ";
  private static final int MOST = 4;

  static FormerAuthorities in(Path certificate) throws IOException {
    return new FormerAuthorities(
        Files.readAllLines(certificate, ISO_8859_1).stream()
            .filter(line -> line.startsWith(LABEL))
            .map(line -> line.substring(LABEL.length()).strip())
            .toList());
  }

  /** With this authority too, as the latest. */
  FormerAuthorities and(X509Certificate authority) {
    return new FormerAuthorities(
        Stream.concat(Stream.of(digestOf(authority.getPublicKey())), digests.stream())
            .distinct()
            .limit(MOST)
            .toList());
  }

  boolean has(X509Certificate authority) {
    return digests.contains(digestOf(authority.getPublicKey()));
  }

  byte[] above(byte[] pem) {
    var text = new StringBuilder();
    digests.forEach(digest -> text.append(LABEL).append(digest).append('\n'));
    return text.append(new String(pem, ISO_8859_1)).toString().getBytes(ISO_8859_1);
  }

  private static String digestOf(PublicKey key) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }
}
