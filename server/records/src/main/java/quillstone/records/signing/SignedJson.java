package quillstone.records.signing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import org.bouncycastle.crypto.signers.Ed25519Signer;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.SigningKey;

/**
 * Signs a JSON object in a field of its own. The signature is of all the other fields in the form
 * of RFC 8785, so it outlasts reformatting, and no field can be added.
 */
public final class SignedJson {
  public static final String SIGNATURE = "signature";

  private static final JsonMapper CANONICAL =
      JsonMapper.builder()
          .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
          .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
          .build();

  private SignedJson() {}

  public static ObjectNode sign(ObjectNode fields, SigningKey key) {
    try {
      // The JDK's takes 850 µs, and the command takedown may look up thousands of receipts.
      var signer = new Ed25519Signer();
      signer.init(true, PrivateKeyFactory.createKey(key.privateKey()));
      byte[] message = canonical(fields);
      signer.update(message, 0, message.length);
      return fields.put(SIGNATURE, Base64.getEncoder().encodeToString(signer.generateSignature()));
    } catch (IOException e) {
      throw new IllegalStateException("cannot sign with the cluster's key", e);
    }
  }

  public static boolean isSignedBy(JsonNode signed, String publicKey) {
    ObjectNode fields = signed.deepCopy();
    try {
      var verifier = Signature.getInstance(SigningKey.ALGORITHM);
      verifier.initVerify(decode(publicKey));
      verifier.update(canonical(fields.without(SIGNATURE)));
      return verifier.verify(Base64.getDecoder().decode(signed.path(SIGNATURE).asText()));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return false;
    }
  }

  public static String pemOf(String publicKey) {
    return "-----BEGIN PUBLIC KEY-----\n" + publicKey + "\n-----END PUBLIC KEY-----\n";
  }

  /** The public key in the text, which may lack PEM's marker lines, or null if it is none. */
  public static @Nullable String publicKeyIn(String pem) {
    try {
      PublicKey key = decode(pem.replaceAll("-----(BEGIN|END) PUBLIC KEY-----|\\s", ""));
      return Base64.getEncoder().encodeToString(key.getEncoded());
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return null;
    }
  }

  static byte[] canonical(JsonNode value) {
    try {
      return CANONICAL.writeValueAsString(value).getBytes(UTF_8);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PublicKey decode(String text) throws GeneralSecurityException {
    return KeyFactory.getInstance(SigningKey.ALGORITHM)
        .generatePublic(new X509EncodedKeySpec(Base64.getDecoder().decode(text)));
  }
}
