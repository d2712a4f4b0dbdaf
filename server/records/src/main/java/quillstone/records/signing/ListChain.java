package quillstone.records.signing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.SigningKey;
import quillstone.records.backup.Origin;

/**
 * What the cluster has listed so far in one walk over the receipts. The client carries it from page
 * to page, so any coordinator can go on, and the last signs once for a list of any length.
 *
 * @param asOf when the walk began
 */
public record ListChain(Instant asOf, long receipts, String digest) {
  public static final int LIST_FORMAT = 1;

  private static final String MAC = "HmacSHA256";

  public static ListChain begin(Instant now) {
    return new ListChain(now, 0, new ReceiptDigest().text());
  }

  /** Null unless the cluster made the token for this very place, so no page can be left out. */
  public static @Nullable ListChain resume(String token, String place, SigningKey key) {
    int end = token.lastIndexOf('_');
    String state = token.substring(0, Math.max(0, end));
    if (!MessageDigest.isEqual(sealed(state, place, key).getBytes(UTF_8), token.getBytes(UTF_8))) {
      return null;
    }
    String[] parts = state.split("_", -1);
    return new ListChain(Instant.parse(parts[0]), Long.parseLong(parts[1]), parts[2]);
  }

  public ListChain plus(Iterable<JsonNode> page) {
    var running = new ReceiptDigest(digest);
    long count = receipts;
    for (JsonNode receipt : page) {
      running.add(receipt);
      count++;
    }
    return new ListChain(asOf, count, running.text());
  }

  /** The place names the index and the page that must come next. */
  public String token(String place, SigningKey key) {
    return sealed(asOf + "_" + receipts + "_" + digest, place, key);
  }

  /** The last line of an exported list. */
  public ObjectNode seal(String collection, Origin origin, SigningKey key) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    fields.put("format", LIST_FORMAT).put("collection", collection).set("origin", origin.toJson());
    return SignedJson.sign(
        fields.put("as_of", asOf.toString()).put("receipts", receipts).put("digest", digest), key);
  }

  private static String sealed(String state, String place, SigningKey key) {
    try {
      var mac = Mac.getInstance(MAC);
      mac.init(new SecretKeySpec(key.privateKey(), MAC));
      byte[] code = mac.doFinal((state.length() + ":" + state + place).getBytes(UTF_8));
      return state + "_" + HexFormat.of().formatHex(code);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + MAC, e);
    }
  }
}
