package quillstone.records.signing;

import com.fasterxml.jackson.databind.JsonNode;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Stands for a sequence of receipts. Each is hashed with the digest of those before it. */
public final class ReceiptDigest {
  private final MessageDigest sha256;
  private byte[] value;

  /** Of no receipts. */
  public ReceiptDigest() {
    this("00".repeat(32));
  }

  ReceiptDigest(String soFar) {
    value = HexFormat.of().parseHex(soFar);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }

  public void add(JsonNode receipt) {
    sha256.update(value);
    value = sha256.digest(SignedJson.canonical(receipt));
  }

  public String text() {
    return HexFormat.of().formatHex(value);
  }
}
