package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.FaultyProxy.BAD_GATEWAY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import quillstone.system.harness.FaultyProxy;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** The console behind a proxy, with replies that are slow, lost or not the cluster's. */
class ConsoleFaultsTest extends InBrowser {
  private static final String SEARCH = "/archive/_search";
  private static final String TAKEDOWN = "/archive/_bulk";

  private static RunningCluster cluster;
  private static Http api;

  @AutoClose private FaultyProxy proxy;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    String keywords =
        IntStream.range(0, 17)
            .mapToObj("\"k%d\": {\"type\": \"keyword\"}"::formatted)
            .collect(Collectors.joining(","));
    Path mapping =
        Files.writeString(
            folder.resolve("fields.json"),
            """
            {"properties": {"title": {"type": "text"}, %s,
              "court": {"properties": {"name": {"type": "keyword"}, "ruling": {"type": "text"}}}}}
            """
                .formatted(keywords));
    cluster = new RunningCluster(folder.resolve("c"), 3, 3, "--heap", "512m", "--mapping", mapping);
    api = cluster.http("n1");
    String patient = "{\"persistent\": {\"search.default_search_timeout\": \"8s\"}}";
    assertThat(api.send("PUT", "/_cluster/settings", patient).status()).isEqualTo(200);
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void open() throws IOException {
    proxy = new FaultyProxy(api);
    browser.get(proxy.url() + "/_console");
    await(() -> text("#summary").contains("found"));
  }

  @Test
  void warnsPlainlyOfAPartialAnswer() throws IOException {
    store("p", "{'title': 'Partial plover'}");
    proxy.edit(
        SEARCH,
        whole ->
            whole
                .replace("\"failed\":0", "\"failed\":1")
                .replace("\"partial\":false", "\"partial\":true")
                .replace("\"missing\":\"\"", "\"missing\":\"2\""));
    find("plover", 1);

    assertThat(text("#search-warning")).startsWith("This answer is partial: 1 of").contains("(2)");
    screenshot("partial");
  }

  @Test
  void anOutcomeShowsOnlyWithItsOwnDocument() throws IOException {
    store("a", "{'title': 'Alpha heron'}");
    store("b", "{'title': 'Beta heron'}");
    find("heron", 2);
    var slow = proxy.hold(TAKEDOWN);
    confirm("Alpha heron", "sealed");
    one("#reason").sendKeys(Keys.ENTER);
    assertThat(text("#takedown-warning")).isEqualTo("Taking a down…");
    assertThat(one("#confirm").isEnabled()).isFalse();
    one("#close").click();
    offer("Beta heron");

    var searches = proxy.hold(SEARCH);
    slow.complete(true);
    await(() -> text("#notices").contains("a is taken down"));

    assertThat(texts("#hits h3")).as("at once, with no search").containsExactly("Beta heron");
    assertThat(one("#receipt").isDisplayed()).isFalse();
    assertThat(text("#takedown")).contains("Take down b", "Beta heron").doesNotContain("Alpha");
    assertThat(proxy.requestsTo(TAKEDOWN)).isEqualTo(1);
    screenshot("other-outcome");
    searches.complete(true);
    one("#close").click();
    one("#notices button").click();
    assertThat(text("#receipt")).contains("a is taken down", "Alpha heron", "sealed");
    one("#close").click();
    offer("Beta heron");
    assertThat(browser.switchTo().activeElement()).as("after a receipt").isEqualTo(one("#reason"));
  }

  @Test
  void refusedUnknownAndDoneAreToldApart() throws IOException {
    store("c", "{'title': 'Gamma ibis'}");
    find("ibis", 1);
    var forbidden = new Http.Reply(403, "{\"error\":{\"reason\":\"not yours\"},\"status\":403}");
    proxy.set(TAKEDOWN, _ -> forbidden);
    confirm("Gamma ibis", "first");
    await(() -> text("#takedown-warning").equals("c was not taken down: not yours (status 403)."));

    proxy.set(TAKEDOWN, forward -> forward.get().status() == 200 ? BAD_GATEWAY : forbidden);
    one("#confirm").click();
    await(() -> text("#takedown-warning").startsWith("It is not known whether c was taken down"));
    await(() -> texts("#hits h3").isEmpty());
    screenshot("unknown-outcome");

    proxy.set(TAKEDOWN, _ -> forbidden);
    one("#confirm").click();
    await(() -> text("#takedown-warning").contains("not yours"));
    assertThat(text("#takedown-warning")).as("the earlier try").startsWith("It is not known");

    proxy.heal();
    one("#reason").sendKeys(" and second", Keys.ENTER);
    await(() -> text("#receipt").contains("your reason was not recorded"));
  }

  @Test
  void aBlankReasonIsNotSentAndADotIsAnId() {
    store("..", "{'title': 'Dotted jay'}");
    find("jay", 1);
    confirm("Dotted jay", "   ");
    one("#reason").sendKeys("sealed", Keys.ENTER);

    await(() -> text("#receipt").contains(".. is taken down"));
    assertThat(proxy.requestsTo(TAKEDOWN)).isEqualTo(1);
  }

  @Test
  void repeatingDropsWhatSomeoneElseTookDown() {
    store("d", "{'title': 'Delta kite'}");
    find("kite", 1);
    one("#repeat").click();

    assertThat(api.takedown("d").status()).isEqualTo(200);

    await(() -> texts("#hits h3").isEmpty());
  }

  @Test
  void theLastAnswerIsSetAsideWhileTheNextIsAwaited() {
    store("e", "{'title': 'Epsilon lark', 'k0': 'song'}");
    find("lark", 1);
    var slow = proxy.hold(SEARCH);

    search(" or something else");

    assertThat(text("#summary")).isEqualTo("Searching…");
    assertThat(one("#answer").getDomProperty("inert")).isEqualTo("true");
    slow.complete(true);
    await(() -> text("#summary").startsWith("0 found"));
  }

  @Test
  void aFilterStaysVisibleAndAppliesToTheWordsInTheBox() throws IOException {
    store("f", "{'title': 'Phi mallard', 'k16': 'rare'}");
    store("g", "{'title': 'Chi mallard', 'k16': 'common'}");
    store("h", "{'title': 'Psi mallard drake', 'k16': 'common'}");
    find("mallard", 3);
    facet("rare");
    await(() -> text("#summary").startsWith("1 found"));
    confirm("Phi mallard", "sealed");
    await(() -> text("#summary").startsWith("0 found"));
    one("#close").click();
    screenshot("empty-filter");

    facet("rare");
    await(() -> text("#summary").startsWith("2 found"));
    one("#query").sendKeys(" drake");
    facet("common");
    await(() -> text("#summary").startsWith("1 found"));
  }

  @Test
  void lateFacetsDoNotBringBackWhatWasTakenDownSince() {
    store("j", "{'title': 'Iota osprey', 'k1': 'public'}");
    store("k", "{'title': 'Kappa osprey', 'k1': 'secret'}");
    store("l", "{'title': 'Lambda osprey', 'k1': 'public'}");
    find("osprey", 3);
    var held = new AtomicLong();
    var slow = new CompletableFuture<Boolean>();
    proxy.set(
        SEARCH,
        forward -> {
          Http.Reply reply = forward.get();
          held.incrementAndGet();
          slow.join();
          return reply;
        });
    confirm("Iota osprey", "sealed");
    await(() -> held.get() == 3); // The hits, and two groups of facets.
    proxy.heal();
    one("#close").click();
    confirm("Kappa osprey", "sealed");
    await(() -> text("#summary").startsWith("1 found"));

    slow.complete(true);
    long polls = proxy.requestsTo("/_cluster/health");
    await(() -> proxy.requestsTo("/_cluster/health") > polls + 2);

    assertThat(texts("#facets button")).containsExactly("public1");
  }

  @Test
  void fieldsInObjectsAndPastedTitlesAreLikeAnyOthers() throws IOException {
    String title = "9/11 and/or Yahoo!7: \uE000nightjar?";
    store("i", "{'title': '" + title + "', 'court': {'name': 'ca9', 'ruling': 'a nightjar sang'}}");

    find(title.replace("\uE000", ""), 1); // WebDriver types that character as a special key.

    assertThat(texts("#hits h3")).containsExactly(title);
    assertThat(texts("#hits h3 mark")).contains("nightjar").allMatch(word -> word.matches("\\w+"));
    assertThat(texts("#hits p mark")).containsExactly("nightjar");
    assertThat(texts("#facets h2")).containsExactly("court.name");
    assertThat(text("#hits")).contains("i · ca9");
    screenshot("nested");
  }

  @Test
  void aPageThatWasOpenedInAnOutageRecovers() {
    List.of("/", "/_mapping", "/_console/settings")
        .forEach(path -> proxy.set(path, _ -> BAD_GATEWAY));
    browser.get(proxy.url() + "/_console");
    await(() -> text("#trouble").contains("status 502 was not the cluster's"));

    proxy.heal();

    await(() -> text("#summary").contains("found") && text("#identity").contains("n1"));
    await(() -> text("#trouble").isEmpty());
  }

  @Test
  void countsBeginAgainWhenTheCoordinatorHasRestarted() {
    String counter = "quillstone_search_queries_total{outcome=\"complete\"} ";
    var complete = new AtomicLong(1_000_000);
    proxy.edit("/metrics", _ -> counter + complete.addAndGet(1_000));
    await(() -> text("#outcomes").matches("Last minute: [\\d,]+,\\d{3} complete.*"));

    proxy.edit("/metrics", _ -> counter + 0);

    await(() -> text("#outcomes").startsWith("Last minute: 0 complete"));
  }

  @Test
  void eachWarningHasItsOwnPlace() {
    proxy.edit("/_cluster/health", _ -> "{\"status\":\"yellow\",\"warnings\":[\"one\",\"two\"]}");
    proxy.set("/_faults/rack", _ -> BAD_GATEWAY);
    await(() -> text("#health-warnings").equals("one\ntwo") && !texts(".rack button").isEmpty());

    browser.executeScript("document.querySelector('.rack button').click()");
    await(() -> text("#pause-warning").contains("failed"));
    assertThat(text("#search-warning")).isEmpty();

    proxy.set("/_cluster/health", _ -> new Http.Reply(401, "{\"error\":{\"reason\":\"no\"}}"));
    await(() -> text("#trouble").equals("Enter an API key."));
    one("#key").sendKeys("wrong", Keys.ENTER);
    await(() -> text("#trouble").equals("That API key is not valid."));
  }

  private static void store(String id, String source) {
    String lines = "{'index': {'_id': '" + id + "'}}\n" + source + "\n";
    assertThat(api.post("/archive/_bulk?timeout=30s", lines.replace('\'', '"')).text())
        .contains("\"errors\":false");
  }

  private static void find(String words, int hits) {
    one("#query").clear();
    search(words);
    await(() -> text("#summary").startsWith(hits + " found"));
  }

  private static void facet(String value) {
    browser.findElement(By.xpath("//nav//button[span='" + value + "']")).click();
  }

  private static void offer(String title) {
    browser.findElement(By.xpath("//li[h3='" + title + "']/button")).click();
  }

  private static void confirm(String title, String reason) {
    offer(title);
    one("#reason").sendKeys(reason, Keys.ENTER);
  }

  /** What is visible. */
  private static String text(String selector) {
    return one(selector).getText();
  }
}
