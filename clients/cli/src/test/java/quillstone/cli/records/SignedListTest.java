package quillstone.cli.records;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.document.Receipt;
import quillstone.cli.bucket.Location;
import quillstone.cli.text.TextLines;
import quillstone.control.state.SigningKey;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Origin;
import quillstone.records.signing.ListChain;
import quillstone.records.signing.SignedJson;

class SignedListTest {
  private static final Instant BACKED_UP = Instant.parse("2027-01-05T09:00:00Z");
  private static final SigningKey KEY = SigningKey.generate();
  private static final SigningKey OTHER_KEY = SigningKey.generate();
  private static final Origin CLUSTER =
      new Origin("aa", List.of(), KEY.publicText(), LineageIdentity.NONE);
  private static final Origin BEFORE_UPGRADE =
      new Origin("aa", List.of(), null, LineageIdentity.NONE);
  private static final Receipt RECEIPT = new Receipt(BACKED_UP, "sealed?\n\"§\" 𝄞", "clerk", null);

  @TempDir Path folder;
  private final String list = listOf(CLUSTER, KEY);

  @Test
  void aListIsGoodHoweverItWasSaved() throws IOException {
    for (String saved :
        List.of(
            list, "\uFEFF" + list.replace("\n", "\r\n\r\n"), list.replace("\":", "\": ").strip())) {
      assertThat(restore(CLUSTER, saved, null).verified()).isTrue();
      assertThat(verify(saved)).contains("all 2 receipts of archive");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clerk    | judge
          ?        | \\ud800
          09:00:00 | 08:00:00
          10:00:00 | 11:00:00
          filing-2 | filing-3
          "by":    | "note":"urgent","by":
          "by":    | "by":"judge","by":
          null     | "2027-01-05T09:30:00Z"
          """)
  void anyEditIsRefused(String before, String after) {
    String forged = list.replace(before, after);
    String why = "(?s).*(has been changed|Duplicate field).*";
    assertThatThrownBy(() -> restore(CLUSTER, forged, null)).hasMessageMatching(why);
    assertThatThrownBy(() -> restore(BEFORE_UPGRADE, forged, null)).hasMessageMatching(why);
    assertThatThrownBy(() -> verify(forged)).hasMessageMatching(why);
  }

  @Test
  void soIsAListThatIsReorderedOrHasALineTwice() {
    List<String> lines = list.lines().toList();
    for (int second = 0; second < 2; second++) {
      String forged = String.join("\n", lines.get(1), lines.get(second), lines.getLast());
      assertThatThrownBy(() -> restore(CLUSTER, forged, null)).hasMessageContaining("changed");
      assertThatThrownBy(() -> verify(forged)).hasMessageContaining("changed");
    }
  }

  @Test
  void soIsAListThatItsForgerHasSignedAnew() {
    String forged =
        listOf(
            new Origin("aa", List.of(), OTHER_KEY.publicText(), LineageIdentity.NONE), OTHER_KEY);
    assertThatThrownBy(() -> restore(CLUSTER, forged, null)).hasMessageContaining("another key");
    assertThatThrownBy(() -> verify(forged)).hasMessageContaining("another key");
  }

  @Test
  void aListThatIsLaidOutAnewIsToldWhatItNeeds() {
    for (String saved :
        List.of(list.replace("{", "{\n  "), "[" + list.strip().replace('\n', ',') + "]")) {
      assertThatThrownBy(() -> verify(saved)).hasMessageContaining("each receipt on one line");
    }
  }

  @Test
  void anUnsignedListGoesOnlyWithABackupThatNamesNoKey() throws IOException {
    String unsigned = list.replaceFirst(",\"digest\".*", "}");
    assertThat(restore(BEFORE_UPGRADE, unsigned, null).verified()).isFalse();
    assertThatThrownBy(() -> restore(CLUSTER, unsigned, null)).hasMessageContaining("is unsigned");
    assertThatThrownBy(() -> verify(unsigned)).hasMessageContaining("is unsigned");
  }

  @Test
  void aSuccessorsListIsVerifiedOnlyByAKeyThatTheOperatorGives() throws IOException {
    String later =
        listOf(
            new Origin("bb", List.of("aa"), OTHER_KEY.publicText(), LineageIdentity.NONE),
            OTHER_KEY);
    assertThat(restore(CLUSTER, later, null).verified()).isFalse();
    assertThat(restore(CLUSTER, later, OTHER_KEY.publicText()).verified()).isTrue();
  }

  @Test
  void anUnsignedReceiptStaysSoThroughASignedList() {
    byte[] stored = RECEIPT.asRestored(false).takedown("filing-1").body();
    assertThat(Receipt.parse(stored).asRestored(true).provenance())
        .isEqualTo(Receipt.Provenance.UNSIGNED);
  }

  @Test
  void aReceiptByItselfIsGoodUntilItIsEdited() throws IOException {
    String receipt =
        SignedJson.sign(
                RECEIPT.toJson().put("_id", "filing-1").set("origin", CLUSTER.toJson()), KEY)
            .toPrettyString();
    assertThat(verify("\uFEFF" + receipt)).contains("is good", "by clerk");
    assertThatThrownBy(() -> verify(receipt.replace("clerk", "judge")))
        .hasMessageContaining("has been changed");
    assertThatThrownBy(() -> verify(receipt.replace("?", "\\ud800")))
        .hasMessageContaining("has been changed");
  }

  @Test
  void aChainGoesOnOnlyFromItsOwnPlaceAndUnchanged() {
    ListChain chain = ListChain.begin(BACKED_UP, "ab").plus(List.of(RECEIPT.toJson()));
    String token = chain.token("0/1:", KEY);
    assertThat(ListChain.resume(token, "0/1:", KEY)).isEqualTo(chain);
    assertThat(ListChain.resume(token, "0/2:", KEY)).isNull();
    assertThat(ListChain.resume(token.replace("_1_", "_0_"), "0/1:", KEY)).isNull();
    assertThat(ListChain.resume("", "0/1:", KEY)).isNull();
  }

  @Test
  void aCopyThatWasLeftOutOfAnEarlierPageIsInTheSignedLine() {
    String token = ListChain.begin(BACKED_UP, "ab").leavingOut(List.of("n_1")).token("0/1:", KEY);
    String signed =
        requireNonNull(ListChain.resume(token, "0/1:", KEY)).seal("archive", CLUSTER, KEY) + "\n";

    assertThatThrownBy(() -> verify(signed)).hasMessageContaining("left out the copies on n_1");
    assertThatThrownBy(() -> verify(signed.replace(",\"left_out\":[\"n_1\"]", "")))
        .hasMessageContaining("has been changed");
  }

  private static String listOf(Origin origin, SigningKey key) {
    List<JsonNode> receipts =
        List.of(RECEIPT.toJson().put("_id", "filing-1"), RECEIPT.toJson().put("_id", "filing-2"));
    JsonNode seal =
        ListChain.begin(BACKED_UP.plusSeconds(3600), "")
            .plus(receipts)
            .seal("archive", origin, key);
    return receipts.getFirst() + "\n" + receipts.getLast() + "\n" + seal + "\n";
  }

  private ReceiptList restore(Origin ofBackup, String text, @Nullable String key)
      throws IOException {
    var backup =
        new Manifest(
            Manifest.FORMAT,
            "archive",
            ofBackup,
            BACKED_UP.toString(),
            1,
            JsonNodeFactory.instance.objectNode(),
            null,
            List.of(),
            null,
            null);
    return ReceiptList.readFor(
        backup,
        new TextLines(Files.writeString(folder.resolve("list"), text)),
        new ReceiptList.Word(true, null),
        key,
        _ -> {});
  }

  private String verify(String text) throws IOException {
    var command = new VerifyReceiptsCommand();
    command.file = new Location.Local(Files.writeString(folder.resolve("signed"), text));
    command.keyFile = Files.writeString(folder.resolve("key"), SignedJson.pemOf(KEY.publicText()));
    return command.verify();
  }
}
