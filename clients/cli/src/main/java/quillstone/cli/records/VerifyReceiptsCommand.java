package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.Stores;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.records.signing.SignedJson;

/** Checks the signature of a receipt or of an exported list, with no cluster. */
@Command(
    name = "verify-receipts",
    description =
        "Checks that a receipt or an exported list is as its cluster signed it. It needs no cluster.")
public final class VerifyReceiptsCommand implements Callable<Integer> {
  /** Several times the longest receipt. */
  private static final int RECEIPT_BYTES = 256 << 10;

  @Parameters(
      paramLabel = "FILE",
      converter = Location.Parser.class,
      description =
          "A list from the command receipts, or a saved answer to GET /INDEX/_takedown/ID. It may be at s3://BUCKET/KEY.")
  Location file = new Location.Local(Path.of(""));

  @Mixin final Stores stores = new Stores();

  @Option(
      names = "--public-key",
      required = true,
      paramLabel = "FILE",
      description = "A saved answer to GET /_cluster/public_key.")
  Path keyFile = Path.of("");

  private long unsigned;

  @Override
  public Integer call() throws IOException {
    System.out.println(Terminal.safe(verify()));
    return 0;
  }

  /** Says what the signature vouches for, or fails. */
  String verify() throws IOException {
    String key = PublicKeyFile.read(keyFile);
    try (var in = stores.open(file)) {
      in.mark(RECEIPT_BYTES + 1);
      JsonNode receipt = loneReceiptIn(in.readNBytes(RECEIPT_BYTES));
      in.reset();
      return receipt == null
          ? verifyList(new TextLines(file.toString(), in), key)
          : verifyReceipt(receipt, key);
    }
  }

  /** It may be spread over several lines, unlike one in a list. */
  private @Nullable JsonNode loneReceiptIn(byte[] start) {
    try (var lines = new TextLines(file.toString(), new ByteArrayInputStream(start))) {
      JsonNode value = TakedownList.JSON.readTree(lines.upTo(RECEIPT_BYTES));
      return start.length < RECEIPT_BYTES && value.has("_id") ? value : null;
    } catch (IOException _) {
      return null; // If it is no list either, reading it as one names the line at fault.
    }
  }

  private String verifyReceipt(JsonNode receipt, String key) throws IOException {
    if (!receipt.has(SignedJson.SIGNATURE)) {
      throw new IOException(
          file
              + " is unsigned. GET /INDEX/_takedown/ID signs a receipt, unless that was restored from an unsigned list");
    }
    TakedownList.requireSignedBy(file.toString(), receipt, key);
    return "The signature is good: %s was taken down from %s at %s by %s, for the reason %s. %s%s"
        .formatted(
            receipt.get("_id"),
            receipt.path("_index").asText(),
            receipt.path("time").asText(),
            receipt.path("by").asText(),
            receipt.get("reason"),
            receipt.hasNonNull("erased")
                ? "Its text was erased by " + receipt.get("erased").asText() + "."
                : "Its text was not yet known to be erased.",
            receipt.has("restored") ? " The cluster has this receipt from a restore." : "");
  }

  private String verifyList(TextLines lines, String key) throws IOException {
    TakedownList.Seal seal = TakedownList.read(lines, entry -> unsigned += entry.signed() ? 0 : 1);
    if (seal == null) {
      throw new IOException(
          file + " lacks the last line of an exported list, which has the signature");
    }
    seal.requireSignedBy(file.toString(), key);
    LeftOutCopies.requireNone(
        seal.origin(), "the signature is good, but " + file, LeftOutCopies.EXPORT_AGAIN);
    return "The signature is good: these are all %,d receipts of %s as of %s."
            .formatted(seal.receipts(), seal.collection(), seal.asOf())
        + (unsigned == 0
            ? ""
            : " %,d of them are unsigned: the cluster holds them, and does not vouch for their time, reason or author."
                .formatted(unsigned));
  }
}
