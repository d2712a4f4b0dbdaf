package quillstone.control.state;

import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/**
 * What a cluster signs its receipts with.
 *
 * @param privateKey in PKCS #8. No route, log or backup shows it
 * @param publicKey in X.509's form
 */
public record SigningKey(byte[] privateKey, byte[] publicKey) {
  public static final String ALGORITHM = "Ed25519";

  public static SigningKey generate() {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
      return new SigningKey(pair.getPrivate().getEncoded(), pair.getPublic().getEncoded());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks " + ALGORITHM, e);
    }
  }

  /** As it stands between the two marker lines of a PEM file. */
  public String publicText() {
    return Base64.getEncoder().encodeToString(publicKey);
  }
}
