package quillstone.records.signing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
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
 * @param leftOut see {@link Origin#leftOut}
 * @param lineage tells the marks that the index had then from any others. Empty while a coordinator
 *     of 0.6 may have to go on with the walk
 */
public record ListChain(
    Instant asOf, long receipts, String digest, List<String> leftOut, String lineage) {
  public static final int LIST_FORMAT = 1;

  /** The type of the error that ends a walk whose lineage has changed. */
  public static final String OUTDATED = "lineage_changed_exception";

  private static final String OF_LINEAGE = "lineage";
  private static final String MAC = "HmacSHA256";

  public static ListChain begin(Instant now, String lineage) {
    return new ListChain(now, 0, new ReceiptDigest().text(), List.of(), lineage);
  }

  /** Null unless the cluster made the token for this very place, so no page can be left out. */
  public static @Nullable ListChain resume(String token, String place, SigningKey key) {
    int end = token.lastIndexOf('_');
    String state = token.substring(0, Math.max(0, end));
    if (!MessageDigest.isEqual(sealed(state, place, key).getBytes(UTF_8), token.getBytes(UTF_8))) {
      return null;
    }
    String[] halves = state.split("_" + OF_LINEAGE, -1);
    List<String> parts = List.of(halves[0].split("_", -1));
    return new ListChain(
        Instant.parse(parts.get(0)),
        Long.parseLong(parts.get(1)),
        parts.get(2),
        parts.stream().skip(3).map(hex -> new String(HexFormat.of().parseHex(hex), UTF_8)).toList(),
        halves.length > 1 ? halves[1] : "");
  }

  public ListChain plus(Iterable<JsonNode> page) {
    var running = new ReceiptDigest(digest);
    long count = receipts;
    for (JsonNode receipt : page) {
      running.add(receipt);
      count++;
    }
    return new ListChain(asOf, count, running.text(), leftOut, lineage);
  }

  /** After a page that was read without the copies of these nodes. */
  public ListChain leavingOut(List<String> nodes) {
    return new ListChain(
        asOf,
        receipts,
        digest,
        Stream.concat(leftOut.stream(), nodes.stream()).distinct().toList(),
        lineage);
  }

  /** The place names the index and the page that must come next. */
  public String token(String place, SigningKey key) {
    String nodes =
        leftOut.stream()
            .map(node -> "_" + HexFormat.of().formatHex(node.getBytes(UTF_8)))
            .collect(joining());
    String marks = lineage.isEmpty() ? "" : "_" + OF_LINEAGE + lineage;
    return sealed(asOf + "_" + receipts + "_" + digest + nodes + marks, place, key);
  }

  /** The last line of an exported list. */
  public ObjectNode seal(String collection, Origin origin, SigningKey key) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    fields
        .put("format", LIST_FORMAT)
        .put("collection", collection)
        .set("origin", origin.leavingOut(leftOut).toJson());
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
