package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.FaultyProxy.BAD_GATEWAY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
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

/**
 * The console under a path behind a proxy, with replies that are slow, lost or not the cluster's.
 */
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
    proxy = new FaultyProxy(api, "/search");
    browser.get(proxy.url() + "/_console");
    await(() -> text("#summary").contains("found"));
  }

  @Test
  void warnsPlainlyOfAPartialAnswerUntilItHasAWholeOne() throws IOException {
    store("p", "{'title': 'Partial plover', 'k2': 'wader'}");
    proxy.edit(
        SEARCH,
        whole ->
            whole
                .replace("\"failed\":0", "\"failed\":1")
                .replace("\"partial\":false", "\"partial\":true")
                .replace("\"missing\":\"\"", "\"missing\":\"2\""));
    search("plover");
    await(
        () ->
            text("#summary").startsWith("1 found so far")
                && text("#facets").contains("may be too low"));

    assertThat(text("#search-warning")).startsWith("This answer is partial: 1 of").contains("(2)");
    screenshot("partial");

    proxy.heal();
    awaitFound(1);
    await(() -> !text("#facets").contains("may be too low"));
    assertThat(text("#search-warning")).isEmpty();
  }

  @Test
  void hitsAndDocumentsReturnAfterAnOutage() throws IOException {
    store("q/../1", "{'title': 'Quiet quail', 'k2': 'game'}");
    proxy.set(SEARCH, _ -> BAD_GATEWAY);
    search("quail");
    await(() -> text("#search-warning").contains("This page keeps trying"));
    assertThat(text("#search-view section")).doesNotContain("found", "Nothing matches");
    screenshot("outage");
    proxy.heal();
    await(() -> texts("#facets .values button").equals(List.of("game1")));
    awaitFound(1);

    proxy.set(
        SEARCH,
        _ -> new Http.Reply(200, "{\"hits\":{\"hits\":[]},\"coverage\":{\"partial\":true}}"));
    follow("Quiet quail");
    await(() -> text("#document-warning").startsWith("The document cannot be shown"));
    proxy.heal();

    await(() -> text("#document-title").equals("Quiet quail"));
    assertThat(text("#document-warning")).isEmpty();
  }

  @Test
  void aReceiptIsFoundAgainAndComesToShowTheErasure() throws IOException {
    String lookUp = "/archive/_takedown";
    UnaryOperator<String> erase =
        text -> text.replace("\"erased\":null", "\"erased\":\"2031-02-03T04:05:06.007Z\"");
    String erased = "Yes, by 2031-02-03 04:05:06 UTC";
    store("r/../<i>&", "{'title': 'Rho rook'}");
    find("rook", 1);
    confirm("Rho rook", "<b>sealed</b>");
    await(() -> text("#receipt").contains("Not yet"));
    proxy.edit(lookUp, erase);
    await(() -> text("#receipt").contains(erased));

    proxy.heal();
    browser.navigate().refresh();
    awaitFound(0);
    follow("Receipts");
    await(() -> !texts("#receipts li").isEmpty());
    assertThat(texts("#receipts li").getFirst()).contains("r/../<i>&", "<b>sealed</b>", "Not yet");
    proxy.edit(lookUp, erase);
    await(() -> texts("#receipts li").getFirst().contains(erased));
    screenshot("receipts");

    proxy.heal();
    one("#receipt-id").sendKeys(" r/../<i>& ", Keys.ENTER);
    await(() -> text("#found-receipt").contains("Not yet"));
    proxy.edit(lookUp, erase);
    await(() -> text("#found-receipt").contains(erased));
    assertThat(text("#found-receipt")).contains("<b>sealed</b>");

    browser.get(proxy.url() + "/_console/?receipt=absent");
    await(() -> text("#receipt-warning").contains("has not been taken down"));
  }

  @Test
  void everyBadgeHasEnoughContrast() {
    for (String colour : List.of("red", "yellow", "green")) {
      proxy.edit("/_cluster/health", _ -> "{\"status\":\"" + colour + "\"}");
      await(() -> !texts("#health." + colour).isEmpty());

      double ink = luminance(one("#health").getCssValue("color"));
      double ground = luminance(one("#health").getCssValue("background-color"));
      assertThat((Math.max(ink, ground) + 0.05) / (Math.min(ink, ground) + 0.05))
          .as(colour)
          .isGreaterThan(4.5);
    }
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
    await(() -> text("#takedown-warning").startsWith("c was not taken down: not yours. "));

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
    assertThat(one("#hits").getDomProperty("inert")).isEqualTo("true");
    slow.complete(true);
    await(() -> text("#summary").startsWith("0 found"));
  }

  @Test
  void aFilterStaysVisibleAndAppliesToTheWordsThatWereCounted() throws IOException {
    store("f", "{'title': 'Phi mallard', 'k16': 'rare'}");
    store("g", "{'title': 'Chi mallard', 'k16': 'common'}");
    store("h", "{'title': 'Psi mallard drake', 'k16': 'common'}");
    find("mallard", 3);
    facet("rare").click();
    await(() -> text("#summary").startsWith("1 found"));
    confirm("Phi mallard", "sealed");
    await(
        () ->
            text("#summary").startsWith("0 found")
                && texts("#facets .values button").contains("rare"));
    one("#close").click();
    screenshot("empty-filter");

    facet("rare").click();
    awaitFound(2);
    one("#query").sendKeys(" drake");
    facet("common").click();
    awaitFound(2);
    assertThat(text("#summary")).isEqualTo("2 found: mallard");

    one("#search-form button").click();
    awaitFound(1);
    assertThat(texts("#chosen button")).containsExactly("k16: common");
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

    assertThat(texts("#facets .values button")).containsExactly("public1");
  }

  @Test
  void fieldsInObjectsAndPastedTitlesAreLikeAnyOthers() throws IOException {
    String title = "9/11 and/or Yahoo!7: \uE000nightjar?";
    store("i", "{'title': '" + title + "', 'court': {'name': 'ca9', 'ruling': 'a nightjar sang'}}");

    find(title.replace("\uE000", ""), 1); // WebDriver types that character as a special key.

    assertThat(texts("#hits h3")).containsExactly(title);
    assertThat(texts("#hits h3 mark"))
        .contains("nightjar")
        .allMatch(word -> word.matches("\\w+( \\w+)*"));
    assertThat(texts("#hits p mark")).containsExactly("nightjar");
    assertThat(texts(".facet:not([hidden]) h2")).containsExactly("court.name");
    assertThat(text("#hits")).contains("i · ca9");
    screenshot("nested");
  }

  @Test
  void aPageThatWasOpenedInAnOutageRecovers() {
    List.of("/", "/_alias", "/_console/caller").forEach(path -> proxy.set(path, _ -> BAD_GATEWAY));
    browser.get(proxy.url() + "/_console");
    await(() -> text("#trouble").contains("a proxy answered in the server's place"));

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
    await(() -> text("#trouble").startsWith("Enter an API key."));
    one("#key").sendKeys("wrong", Keys.ENTER);
    await(() -> text("#trouble").startsWith("That API key is not valid."));
  }

  /** As WCAG defines it. */
  private static double luminance(String css) {
    double[] rgb =
        Pattern.compile("\\d+")
            .matcher(css)
            .results()
            .mapToDouble(part -> Integer.parseInt(part.group()) / 255.0)
            .map(part -> part <= 0.04045 ? part / 12.92 : Math.pow((part + 0.055) / 1.055, 2.4))
            .toArray();
    return 0.2126 * rgb[0] + 0.7152 * rgb[1] + 0.0722 * rgb[2];
  }

  private static void store(String id, String source) {
    String lines = "{'index': {'_id': '" + id + "'}}\n" + source + "\n";
    assertThat(api.post("/archive/_bulk?timeout=30s", lines.replace('\'', '"')).text())
        .contains("\"errors\":false");
  }

  private static void offer(String title) {
    browser.findElement(By.xpath("//li[h3='" + title + "']/button")).click();
  }

  private static void confirm(String title, String reason) {
    offer(title);
    one("#reason").sendKeys(reason, Keys.ENTER);
  }
}
