package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.FaultyProxy.BAD_GATEWAY;
import static quillstone.system.harness.JsonCalls.json;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.system.harness.FaultyProxy;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** The console over indices that share ids, with limited keys, under a proxy's path. */
class ConsoleIndicesTest extends InBrowser {
  private static final Map<String, Client> CLIENTS_BY_KEY = new ConcurrentHashMap<>();

  @AutoClose private static RunningCluster cluster;
  private static Path credentials;
  private static ClientOptions options;

  @AutoClose private FaultyProxy proxy;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = new RunningCluster(folder, 3, 3, "--secure", "--heap", "512m");
    credentials = folder.resolve("credentials");
    options =
        ClusterFile.clientOptions(folder)
            .withCoordinators(List.of(URI.create(cluster.http("n1").url())))
            .withThrottling(false);
    for (String key :
        List.of("clerk=takedown:both,notes,opinions", "desk=takedown:desk,both,window")) {
      quillstone("credentials", "--out", credentials, "--key", key).expectSuccess();
    }
    admin("PUT /notes", "{'settings': {'number_of_shards': 2}, 'aliases': {'both': {}}}");
    admin("PUT /opinions", "{'settings': {'number_of_shards': 2}, 'aliases': {'both': {}}}");
    admin("PUT /wire-1", "{'aliases': {'desk': {}}}");
    admin("PUT /wire-2", "");
    await(() -> send(key("desk"), "GET", "/_alias", "").status() == 200);
  }

  @AfterAll
  static void disconnect() {
    CLIENTS_BY_KEY.values().forEach(Client::close);
  }

  @BeforeEach
  void connect() throws IOException {
    proxy = new FaultyProxy(ConsoleIndicesTest::send, "/law/search");
  }

  @AfterEach
  void leave() {
    browser.executeScript("sessionStorage.clear()");
    browser.get("about:blank");
  }

  @Test
  void aTakedownNamesItsIndexThroughoutAndItsReceiptIsFoundFromAnyCollection() throws IOException {
    storeInBoth("auk");
    open("clerk", "?index=both&q=auk", 2);
    assertThat(text("#hits")).contains("notes · auk", "opinions · auk");
    one("#hits a[href*='in=notes']").click();
    await(() -> text("#document-index").equals("In notes"));
    one("#document button").click();
    assertThat(text("#takedown h2")).isEqualTo("Take down auk in notes");
    screenshot("index-in-dialog");
    var slow = proxy.hold("/notes/_bulk");
    one("#reason").sendKeys("sealed", Keys.ENTER);
    one("#close").click();
    choose("opinions");
    slow.complete(true);
    await(() -> text("#notices").contains("In notes: auk is taken down."));
    awaitFound(1);
    screenshot("index-in-notice");

    follow("Receipts");
    one("#receipt-id").sendKeys("auk", Keys.ENTER);
    await(() -> text("#receipt-warning").contains("has not been taken down in opinions"));
    choose("both");
    await(() -> texts("#found-receipt dd").containsAll(List.of("auk", "notes", "sealed")));
    screenshot("receipt-of-alias");
  }

  @Test
  void unlikeIndicesKeepTheirTitlesAndReceiptsOutliveTheirIndex() throws IOException {
    admin(
        "PUT /unlike-1",
        "{'aliases': {'unlike': {}}, 'mappings': {'properties': {'title': {'type': 'text'}, 'day': {'type': 'date'}, 'court': {'type': 'keyword'}}}}");
    admin(
        "PUT /unlike-2",
        "{'aliases': {'unlike': {}}, 'mappings': {'properties': {'headline': {'type': 'text'}, 'court': {'type': 'long'}}}}");
    admin("PUT /unlike-1/_doc/1", "{'title': 'A grebe'}");
    admin("PUT /unlike-2/_doc/2", "{'headline': 'Another grebe'}");
    open("admin", "?index=unlike&q=grebe", 2);
    assertThat(texts("#hits h3")).containsExactlyInAnyOrder("A grebe", "Another grebe");
    assertThat(text("body")).doesNotContain("Newest first", "court");

    follow("Receipts");
    one("#index").sendKeys(Keys.ARROW_DOWN);
    await(() -> text("#receipts-summary").equals("Nothing has been taken down."));
    assertThat(focused()).isEqualTo(one("#index"));

    admin("POST /unlike-2/_takedown/2", "{'reason': 'sealed'}");
    admin("DELETE /unlike-2", "");
    browser.get(browser.getCurrentUrl().replaceFirst("\\?.*", "?index=unlike-2&receipt=2"));
    await(() -> texts("#found-receipt dd").contains("sealed"));
    admin("DELETE /unlike-1", "");
  }

  @Test
  void aKeyOfAFilteredAliasIsOfferedNoTakedown() throws IOException {
    admin("PUT /behind", "{'aliases': {'window': {'filter': {'match_all': {}}}}}");
    admin("PUT /behind/_doc/1", "{'title': 'A petrel'}");
    open("desk", "?index=window&q=petrel", 1);

    assertThat(text("body")).doesNotContain("Take down", "Receipts");
    admin("DELETE /behind", "");
  }

  @Test
  void aKeyThatKnowsOnlyAnAliasTakesDownNothingButWhatTheDialogNames() throws IOException {
    admin("PUT /wire-1/_doc/bittern", "{'title': 'A bittern'}");
    admin("PUT /wire-2/_doc/bittern", "{'title': 'Another bittern'}");
    open("desk", "?index=desk&q=bittern", 1);
    one("#hits button").click();
    assertThat(text("#takedown h2")).isEqualTo("Take down bittern in wire-1");

    admin("PUT /wire-2/_alias/desk", "");
    admin("DELETE /wire-1/_alias/desk", "");
    one("#reason").sendKeys("sealed", Keys.ENTER);
    await(
        () ->
            text("#takedown-warning").contains("not taken down: desk no longer stands for wire-1"));
    admin("GET /wire-2/_doc/bittern", "");

    one("#close").click();
    await(() -> text("#hits").contains("wire-2"));
    one("#hits button").click();
    one("#reason").sendKeys("sealed", Keys.ENTER);
    await(() -> texts("#receipt dd").containsAll(List.of("bittern", "wire-2")));
    browser.get(proxy.url() + "/_console?index=both&receipt=bittern");
    await(() -> text("#receipt-warning").contains("your key may not name"));
  }

  @Test
  void noHitShowsOnReturnUntilTheSearchHasBeenAnsweredAgain() throws IOException {
    storeInBoth("crane");
    open("clerk", "?index=both&q=crane", 2);
    admin("POST /notes/_takedown/crane", "");
    assertThat(hitsOnReturnFrom("opinions")).isEmpty();
    assertThat(texts("#hits h3")).containsExactly("crane of opinions");
    await(() -> focused().getText().equals("crane of opinions"));

    admin("PUT /opinions/_doc/crane", "{'title': 'Redacted crane'}");
    assertThat(hitsOnReturnFrom("opinions")).isEmpty();
  }

  @Test
  void aPageAndALinkOutliveTheSwapThatDeletesTheirIndex() throws IOException {
    admin("PUT /law-1", "{'settings': {'number_of_shards': 1}, 'aliases': {'law': {}}}");
    admin("PUT /law-2", "{'settings': {'number_of_shards': 1}}");
    admin("PUT /law/_doc/grebe", "{'title': 'A grebe'}");
    admin("PUT /law/_doc/heron", "{'title': 'A heron'}");
    open("admin", "?index=law&q=grebe", 1);
    admin("POST /_reindex", "{'source': {'index': 'law-1'}, 'dest': {'index': 'law-2'}}");
    admin(
        "POST /_aliases",
        "{'actions': [{'remove_index': {'index': 'law-1'}}, {'add': {'index': 'law-2', 'alias': 'law'}}]}");

    one("#hits button").click();
    one("#reason").sendKeys("sealed", Keys.ENTER);
    await(() -> text("#takedown-warning").contains("not taken down: law-1 is gone"));
    one("#close").click();
    await(() -> text("#hits").contains("law-2"));
    one("#hits button").click();
    one("#reason").sendKeys("sealed", Keys.ENTER);
    await(() -> texts("#receipt dd").containsAll(List.of("grebe", "law-2")));

    browser.get(proxy.url() + "/_console?index=law&doc=heron&in=law-1");
    await(() -> text("#document-title").equals("A heron"));
    assertThat(text("#document-index")).isEqualTo("In law-2");
    assertThat(text("#document-warning")).contains("law-1 is no longer", "may be another");
    admin("DELETE /law-2", "");
  }

  @Test
  void aLinkKeepsItsDocumentWhenItsAliasGainsAnotherOfThatId() throws IOException {
    admin("PUT /filings-9", "{'settings': {'number_of_shards': 1}, 'aliases': {'filings': {}}}");
    admin("PUT /filings-9/_doc/1", "{'title': 'An ibis'}");
    open("admin", "?index=filings", 1);
    String link = one("#hits a").getDomProperty("href");
    admin("PUT /filings-10", "{'settings': {'number_of_shards': 1}, 'aliases': {'filings': {}}}");
    admin("PUT /filings-10/_doc/1", "{'title': 'A jay'}");

    browser.get(link);
    await(() -> !texts("#document button").isEmpty());
    assertThat(text("#document-title")).isEqualTo("An ibis");

    browser.get(proxy.url() + "/_console?index=filings&doc=1");
    await(() -> text("#document-warning").contains("does not say which"));
    assertThat(texts("#document button")).isEmpty();
    assertThat(texts("#document a"))
        .containsExactlyInAnyOrder("The one in filings-9", "The one in filings-10");
    admin("DELETE /filings-9,filings-10", "");
  }

  @Test
  void aTakedownAsksAgainIfItsIdHasBecomeAnotherDocuments() throws IOException {
    admin("PUT /notes/_doc/kite", "{'title': 'A kite'}");
    open("clerk", "?index=notes&q=kite", 1);
    admin("PUT /notes/_doc/kite", "{'title': 'Harbour dues'}");

    one("#hits button").click();
    one("#reason").sendKeys("sealed", Keys.ENTER);
    await(() -> text("#takedown").matches("(?s).*(edited or replaced|is taken down).*"));
    admin("GET /notes/_doc/kite", "");
    assertThat(text("#takedown-title")).isEqualTo("Harbour dues");

    one("#reason").sendKeys(Keys.ENTER);
    await(() -> text("#receipt-outcome").contains("is taken down. Its title was “Harbour dues”"));
  }

  @Test
  void aRetryForTheFacetsLeavesCompleteHitsAlone() throws IOException {
    storeInBoth("dunlin");
    var lists = new AtomicInteger();
    proxy.edit(
        "/both/_search",
        text ->
            text.contains("aggregations") || lists.incrementAndGet() > 1 ? partial(text) : text);
    open("clerk", "?index=both&q=dunlin", 2);

    await(() -> proxy.requestsTo("/both/_search") >= 5);

    assertThat(text("#facets")).contains("may be too low");
    assertThat(text("#summary")).isEqualTo("2 found: dunlin");
  }

  @Test
  void aPartialAnswerNamesShardsAsTheMapDoesAndLeadsBackFromAnEmptyPage() throws IOException {
    storeInBoth("egret");
    open("desk", "?index=both&q=egret", 2);
    proxy.edit("/both/_search", ConsoleIndicesTest::partial);

    browser.get(proxy.url() + "/_console?index=both&q=egret&page=3");

    await(() -> text("#search-warning").contains("(1 of notes; 0 of opinions)"));
    await(() -> texts("[title='shard 1 of notes, which health calls shard 4']").size() == 3);
    assertThat(text("#no-hits")).contains("on earlier pages");
    follow("Previous");
    await(() -> texts("#hits h3").size() == 2);
  }

  @Test
  void aLongSearchSurvivesAReloadAndAnErrorEndsTheLoading() throws IOException {
    String words = "法".repeat(2_500);
    storeInBoth("finch");
    open("clerk", "?index=notes&q=finch", 1);
    browser.executeScript("arguments[0].value = arguments[1]", one("#query"), words);
    search("");
    browser.navigate().refresh();
    await(() -> words.equals(one("#query").getDomProperty("value")));
    find("finch", 1);

    proxy.set("/notes/_search", _ -> BAD_GATEWAY);
    follow("finch of notes");

    await(() -> text("#document-warning").startsWith("The document cannot be shown"));
    assertThat(text("#document-view")).doesNotContain("Loading");
  }

  @Test
  void withTwoOfThreeNodesPausedThePanelAndTheReceiptsSayWhatIsSo() throws Exception {
    open("admin", "?index=archive", 0);
    await(() -> texts("#racks .STARTED").size() == 27);
    browser.executeScript("document.querySelector('.rack button').focus()");
    browser.executeScript("document.getElementById('repeat').checked = true");
    cluster.pause("n2");
    cluster.pause("n3");
    try {
      await(() -> texts("#racks .OUTNUMBERED").size() == 9);
      await(() -> text("#outcomes").matches(".* [1-9]\\d* failed.*"));
      assertThat(focused().getText()).isEqualTo("Pause for 10 s");
      screenshot("no-majority");

      follow("Receipts");
      await(() -> !text("#receipts-warning").isEmpty());
      assertThat(text("#receipts-warning")).contains("the servers that hold the documents");
    } finally {
      cluster.resume("n2");
      cluster.resume("n3");
      admin("GET /_cluster/health?wait_for_status=green", "");
    }
  }

  /** What is listed before the search has been answered again. */
  private List<String> hitsOnReturnFrom(String index) {
    one("#hits a[href*='in=" + index + "']").click();
    await(() -> text("#document-index").equals("In " + index));
    var slow = proxy.hold("/both/_search");
    follow("Back to the hits");
    List<String> titles = texts("#hits h3");
    slow.complete(true);
    awaitFound(1);
    return titles;
  }

  private static String partial(String answer) {
    return answer
        .replace("\"failed\":0", "\"failed\":2")
        .replace("\"partial\":false", "\"partial\":true")
        .replace("\"missing\":\"\"", "\"missing\":\"1-2\"");
  }

  private void open(String keyName, String address, int hits) throws IOException {
    browser.get(proxy.url() + "/_console" + address);
    await(() -> one("#key").isDisplayed());
    press(key(keyName), Keys.ENTER);
    awaitFound(hits);
  }

  private static void storeInBoth(String id) throws IOException {
    for (String index : List.of("notes", "opinions")) {
      admin(
          "PUT /" + index + "/_doc/" + id,
          "{'title': '%s of %s', 'filed': '2024-03-01'}".formatted(id, index));
    }
  }

  private static void admin(String call, String body) throws IOException {
    String[] parts = call.split(" ", 2);
    String target = parts[1] + (call.contains("?") ? "&" : "?") + "timeout=1m";
    Http.Reply reply = send(key("admin"), parts[0], target, json(body));
    assertThat(reply.status()).as(reply.text()).isBetween(200, 201);
  }

  private static Http.Reply send(String key, String method, String target, String body) {
    Response response =
        CLIENTS_BY_KEY
            .computeIfAbsent(key, _ -> new Client(options.withApiKey(key.isEmpty() ? null : key)))
            .send(
                Request.write(method, target, body.getBytes(UTF_8))
                    .withTimeout(Duration.ofMinutes(2)))
            .join();
    return new Http.Reply(response.status(), response.text());
  }

  private static String key(String name) throws IOException {
    return Files.readString(credentials.resolve("keys/" + name + ".key")).strip();
  }
}
