package quillstone.checker.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;

/** Checks receipts against the key of the first one, since a cluster has one for life. */
final class ReceiptSignatures {
  /** For ASCII text and no numbers, this is the canonical form of RFC 8785. */
  private static final ObjectMapper SORTED =
      JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();

  private String publicKey = "";

  boolean isSigned(JsonNode receipt) {
    ObjectNode signed = receipt.deepCopy();
    signed.remove("signature");
    var base64 = Base64.getDecoder();
    try {
      var key = new X509EncodedKeySpec(base64.decode(firstKey(receipt)));
      var verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(key));
      verifier.update(SORTED.writeValueAsBytes(signed));
      return verifier.verify(base64.decode(receipt.path("signature").asText()));
    } catch (GeneralSecurityException | JsonProcessingException | IllegalArgumentException _) {
      return false;
    }
  }

  private synchronized String firstKey(JsonNode receipt) {
    if (publicKey.isEmpty()) {
      publicKey = receipt.at("/origin/public_key").asText();
    }
    return publicKey;
  }
}
