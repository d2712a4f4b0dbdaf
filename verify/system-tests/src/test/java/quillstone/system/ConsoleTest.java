package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** The console in a real browser. */
class ConsoleTest extends InBrowser {
  private static RunningCluster cluster;
  private static Http api;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 48);
    api = cluster.http("n1");
    quillstone(
            "load",
            "--dir",
            folder,
            Program.HOME.resolve(
                "clients/cli/src/main/resources/quillstone/cli/demo/demo-documents.ndjson"))
        .expectSuccess();
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void open() {
    cluster.awaitGreen("n1");
    browser.get(api.url() + "/_console");
    await(() -> !one("#summary").getText().isEmpty());
  }

  @Test
  void showsSnippetsAndNarrowsByAFacet() {
    find("dredging", 6);
    assertThat(texts("#hits mark")).contains("Dredging");

    facet("news").click();
    awaitFound(3);
    facet("2024").click();
    awaitFound(1);

    assertThat(texts("#hits h3")).containsExactly("North channel back at full depth");
  }

  @Test
  void wantsEveryWordInSomeFieldAndNoneWithAMinus() {
    api.post("/archive/_doc/m1?timeout=30s", "{\"title\":\"Lynx\",\"body\":\"a puma\"}");
    api.put("m2", "lynx puma jaguar");
    search("lynx & puma -jaguar");
    await(() -> texts("#hits h3").equals(List.of("Lynx")));
  }

  @Test
  void showsStoredMarkupAsTextAndTakesItDown() throws IOException {
    String markup = "<img src=x onerror=alert(1)> <b>walrus</b>";
    api.put("a%2Fb%3F%3Ci%3E", markup);
    search("walrus");
    await(() -> texts("#hits h3").equals(List.of(markup)));
    assertThat(texts("#hits img, #hits b, #hits i")).isEmpty();

    one("#hits button").click();
    one("#reason").sendKeys("Sealed <by> order", Keys.ENTER);
    await(() -> one("#receipt").isDisplayed());

    assertThat(one("#receipt").getText())
        .contains("a/b?<i>", "Sealed <by> order", "anonymous")
        .doesNotContain("undefined", "false");
    screenshot("receipt");
    await(() -> texts("#hits h3").isEmpty());
    assertThat(api.put("a%2Fb%3F%3Ci%3E", "again").status()).isEqualTo(410);
  }

  @Test
  void answersStayCompleteWhileAVisitorPausesARack() throws IOException {
    search("harbour OR dredging");
    one("#repeat").click();
    await(() -> one("#outcomes").getText().matches("Last minute: [4-9]\\d complete.*"));
    double partialBefore = api.metric("quillstone_search_shards_missing_total");

    one(".rack button").click();
    await(() -> texts("#racks .UNASSIGNED").size() == 48);
    screenshot("paused-rack");
    await(() -> texts("#racks .STARTED").size() == 3 * 48);

    assertThat(api.metric("quillstone_search_shards_missing_total")).isEqualTo(partialBefore);
  }

  @Test
  void saysPlainlyThatNoShardAnsweredAndRecovers() throws IOException {
    cluster
        .names()
        .forEach(
            node ->
                cluster
                    .http(node)
                    .post(
                        "/_faults",
                        "{\"kind\": \"slow_shards\", \"share\": 1, \"delay_ms\": 9000}"));
    try {
      search("ferry");
      await(() -> one("#search-warning").isDisplayed());

      assertThat(one("#search-warning").getText())
          .startsWith("The search failed")
          .contains("did not answer in time", "This page keeps trying");
      assertThat(one("#summary").getText()).doesNotContain("found");
      screenshot("no-shard");
    } finally {
      cluster.names().forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    }
    await(() -> text("#search-warning").isEmpty() && texts("#hits mark").contains("ferry"));
  }
}
