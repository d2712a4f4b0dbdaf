package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.system.harness.RunningCluster;

/** A reader's work in the console, with API keys, in collections whose fields were guessed. */
class ConsoleResearchTest extends InBrowser {
  private static final int OPINIONS = 42;
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static RunningCluster cluster;
  private static Path credentials;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = new RunningCluster(folder, 3, 1, "--secure", "--heap", "512m");
    credentials = folder.resolve("credentials");
    quillstone("credentials", "--out", credentials, "--key", "guest=read:pub*").expectSuccess();
    try (var admin = client("admin");
        var guest = client("guest")) {
      put(
          admin,
          "/opinions",
          "{'aliases': {'both': {}, 'public': {'filter': {'ids': {'values': ['o/1']}}}}}");
      put(admin, "/notes", "{'aliases': {'both': {}}}");
      put(
          admin,
          "/opinions/_bulk?timeout=30s",
          IntStream.range(0, OPINIONS)
              .mapToObj(ConsoleResearchTest::opinion)
              .collect(Collectors.joining()));
      put(
          admin,
          "/notes/_bulk?timeout=30s",
          """
          {'index': {'_id': 'o/1'}}
          {'subject': 'A note', 'text': 'On Roe1'}
          {'index': {'_id': 'sealed'}}
          {'subject': 'A secret', 'text': 'The informant'}
          {'index': {'_id': '%1$s'}}
          {'subject': '%1$s', '%1$s': ['%1$s', '%1$s walrus'], 'serial': 9007199254740993}
          """
              .formatted(MARKUP));
      await(() -> guest.send(Request.read("/public/_count")).join().ok());
    }
  }

  /** Each of 14 judges has three, and there is one for each year from 1950. */
  private static String opinion(int number) {
    return """
        {'index': {'_id': 'o/%1$d'}}
        {'caseName': 'Roe%1$d v. Warden', 'judge': 'J. %2$s', 'filed': '%3$d-06-01', 'text': 'A writ of habeas corpus.%4$s Habeas corpus is granted.'}
        """
        .formatted(number, (char) ('A' + number % 14), 1950 + number, "\\nSo it goes.".repeat(60));
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void leave() {
    browser.executeScript("sessionStorage.clear()");
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  @Test
  void everyHitIsOnSomePageAndOpensWhole() throws IOException {
    open("read", "?index=opinions&q=%22habeas+corpus%22", OPINIONS);
    var titles = new ArrayList<>(texts("#hits h3"));
    for (String shown : List.of("21–40", "41–42")) {
      follow("Next");
      await(() -> text("#summary").contains(shown));
      titles.addAll(texts("#hits h3"));
    }
    assertThat(titles).hasSize(OPINIONS).doesNotHaveDuplicates();
    assertThat(texts("#pager a")).doesNotContain("Next");

    read(titles.getLast());
    assertThat(texts("#document mark")).containsExactly("habeas corpus", "Habeas corpus");
    assertThat(text(".prose").lines()).hasSize(61);
    screenshot("document");
    one("#previous-match").click();
    assertThat(text("#match-count")).isEqualTo("2 of 2");
    assertThat(isInView("mark.current")).isTrue();

    browser.navigate().back();
    await(() -> focused().getText().equals(titles.getLast()));
    assertThat(text("#summary")).contains("41–42");
  }

  @Test
  void theAddressHoldsTheSearchThroughAReloadAndBack() throws IOException {
    open("read", "?index=opinions&utm_source=x&page=999", OPINIONS);
    assertThat(text("#summary")).as("the last page").contains("41–42");
    find("writ", OPINIONS);
    facet("J. A").click();
    awaitFound(3);
    facet("J. B").click();
    awaitFound(6);
    choose("Newest first");
    awaitFound(6);

    browser.navigate().refresh();
    awaitFound(6);
    assertThat(one("#query").getDomProperty("value")).isEqualTo("writ");
    assertThat(texts(".chip")).containsExactly("judge: J. A", "judge: J. B");
    assertThat(texts("#hits h3")).startsWith("Roe29 v. Warden", "Roe28 v. Warden");

    browser.navigate().back();
    browser.navigate().back();
    awaitFound(3);
    one(".chip").click();
    awaitFound(OPINIONS);
  }

  @Test
  void everyValueAndYearIsWithinReach() throws IOException {
    String judges = "[aria-label=judge] .values button";
    open("read", "?index=opinions", OPINIONS);
    assertThat(texts(".facet:not([hidden]) h2")).containsExactlyInAnyOrder("judge", "filed");
    one("[aria-label=judge] .more").sendKeys(Keys.ENTER);
    await(() -> texts(judges).size() == 14);
    assertThat(focused()).isEqualTo(facet("J. K"));
    one("[aria-label=judge] input").sendKeys("j. n", Keys.ENTER);
    await(() -> texts(judges).equals(List.of("J. N3")));

    one("[aria-label=filed] input").sendKeys("1975", Keys.ENTER);
    awaitFound(17);
    facet("1975–1979").click();
    awaitFound(5);
    screenshot("facets");
    facet("1977").click();
    awaitFound(1);
  }

  @Test
  void theKeyboardReachesTheHitsFirstAndKeepsItsPlace() throws IOException {
    open("read", "?index=opinions", OPINIONS);
    press("writ", Keys.ENTER);
    awaitFound(OPINIONS);

    press(Keys.TAB.toString().repeat(6));
    assertThat(focused()).isEqualTo(one("#hits a"));

    one("#sort").sendKeys(Keys.TAB);
    press(Keys.ENTER, Keys.TAB, Keys.ENTER);
    awaitFound(3);
    assertThat(focused()).isEqualTo(facet("J. A"));
  }

  @Test
  void legalConnectorsAreReadOnRequest() throws IOException {
    open("read", "?index=opinions&q=writ+/5+corp!", 0);
    one("#connectors").click();
    awaitFound(OPINIONS);

    browser.navigate().refresh();
    awaitFound(OPINIONS);
    find("writ /5 granted", 0);
  }

  @Test
  void aPhoneShowsTheHitsFirst() throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", false));
    open("takedown", "?index=opinions&q=writ+OR+" + "w".repeat(80), OPINIONS);
    assertThat(isInView("#hits h3")).isTrue();
    assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    screenshot("phone");

    one("#to-filters").click();
    facet("J. A").click();
    awaitFound(3);
    one("#to-hits").click();
    assertThat(isInView("#hits h3")).isTrue();
  }

  @Test
  void anotherCollectionKeepsTheWordsAndOneIdMayBeInTwo() throws IOException {
    open("read", "?q=roe1", 0);
    assertThat(text("#no-hits")).contains("Check the spelling");
    assertThat(texts("#index option"))
        .containsExactly("archive", "both", "notes", "opinions", "public");

    choose("both");
    awaitFound(2);
    one("#hits a[href*='in=opinions']").click();
    await(() -> text("#document").contains("habeas"));
    follow("Back to the hits");
    awaitFound(2);
    one("#hits a[href*='in=notes']").click();
    await(() -> text("#document").contains("On Roe1"));
  }

  @Test
  void aKeyIsOfferedOnlyWhatItAllowsAndCanBeForgotten() throws IOException {
    open("guest", "", 1);
    assertThat(texts("#index option")).containsExactly("public");
    assertThat(text("body"))
        .contains("Key: guest")
        .doesNotContain("Take down", "Receipts", "Pause");

    visit("?index=opinions");
    await(() -> text("#trouble").contains("Choose another collection"));
    one("#forget-key").click();
    await(() -> texts("#trouble").toString().contains("Enter an API key"));
  }

  @Test
  void aDocumentThatIsTakenDownGivesWayToItsReceipt() throws IOException {
    open("takedown", "?index=notes&q=secret", 1);
    read("A secret");
    one("#document button").click();
    press("By order", Keys.ENTER);
    await(() -> text("#document-warning").startsWith("No document has this id"));
    press(Keys.ESCAPE);
    assertThat(text("main")).doesNotContain("secret", "informant");

    follow("Look for its receipt");
    await(
        () ->
            texts("#found-receipt dd")
                .containsAll(List.of("sealed", "notes", "By order", "takedown")));
    follow("Search");
    assertThat(texts("#hits h3")).isEmpty();
  }

  @Test
  void markupStaysTextInTheAddressAndInEveryPartOfADocument() throws IOException {
    open("read", "?index=notes&f.%3Cimg%3E=%3Cimg%3E", 0);
    assertThat(texts(".chip")).containsExactly("<img>: <img>");
    one(".chip").click();
    find(MARKUP + " walrus", 1);
    read(MARKUP);

    assertThat(texts("#document dt")).containsExactly("Id", MARKUP, "serial");
    assertThat(texts("#document dd"))
        .containsExactly(MARKUP, MARKUP + "\n" + MARKUP + " walrus", "9007199254740993");
    assertThat(texts("img")).isEmpty();
  }

  private static void visit(String address) {
    browser.get(cluster.http("n1").url() + "/_console" + address);
  }

  private static void open(String keyName, String address, int hits) throws IOException {
    visit(address);
    await(() -> one("#key").isDisplayed());
    press(key(keyName), Keys.ENTER);
    awaitFound(hits);
  }

  private static void read(String title) {
    follow(title);
    await(() -> text("#document").startsWith("Id") && text("#document-title").equals(title));
  }

  private static boolean isInView(String selector) {
    return Boolean.TRUE.equals(
        browser.executeScript(
            "const box = arguments[0].getBoundingClientRect(); return box.top >= 0 && box.bottom <= innerHeight",
            one(selector)));
  }

  private static String key(String name) throws IOException {
    return Files.readString(credentials.resolve("keys/" + name + ".key")).strip();
  }

  private static Client client(String keyName) throws IOException {
    return new Client(
        ClientOptions.of(List.of(URI.create(cluster.http("n1").url())))
            .withCredentials(credentials.resolve("ca.pem"), null)
            .withApiKey(key(keyName)));
  }

  private static void put(Client client, String target, String json) {
    Response response =
        client.send(Request.write("PUT", target, json.replace('\'', '"').getBytes(UTF_8))).join();
    assertThat(response.text()).doesNotContain("\"error\"");
  }
}
