package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** The console's numbers and counts are those of the documents. */
class ConsoleFiguresTest extends InBrowser {
  private static RunningCluster cluster;

  private final JsonCalls calls = new JsonCalls(cluster.http("n1"));

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aNumberKeepsItsSpelling() {
    calls.ok(
        "PUT /dockets",
        "{'mappings':{'properties':{'title':{'type':'text'},'docket':{'type':'keyword'}}}}");
    calls.ok("PUT /dockets/_doc/1", "{'title':'Jarndyce','docket':[2019.10,1e3,100.00]}");

    open("dockets", 1);

    assertThat(text("#hits")).contains("2019.10", "1e3", "100.00");
  }

  @Test
  void aDecadeCountsADocumentOnce() {
    calls.ok("PUT /cases", "{'mappings':{'properties':{'heard':{'type':'date'}}}}");
    calls.ok("PUT /cases/_doc/long", "{'heard':['1991-03-01','1992-03-01']}");
    for (int year = 2000; year < 2012; year++) {
      calls.ok("PUT /cases/_doc/" + year, "{'heard':'%d-03-01'}".formatted(year));
    }

    open("cases", 13);

    assertThat(countOf("1990–1999")).isEqualTo("1");
    assertThat(countOf("2000–2009")).isEqualTo("10");
  }

  @Test
  void noYearIsListedOutsideTheChosenSpan() {
    calls.ok("PUT /appeals", "{'mappings':{'properties':{'heard':{'type':'date_nanos'}}}}");
    calls.ok("PUT /appeals/_doc/1", "{'heard':['1980-03-01','1995-03-01']}");
    calls.ok("PUT /appeals/_doc/2", "{'heard':'1981-03-01'}");
    open("appeals", 2);

    facet("1995").click();
    awaitFound(1);

    assertThat(texts("nav .values button span:first-child")).containsExactly("1995");
  }

  @Test
  void aFacetCountsEveryIndexOfAnAliasOrIsNotOffered() {
    calls.ok("PUT /old", "{'aliases':{'courts':{}}}");
    calls.ok(
        "PUT /recent",
        "{'aliases':{'courts':{}},'mappings':{'properties':{'court':{'type':'keyword'}}}}");
    calls.ok("PUT /old/_doc/a", "{'court':'tax','state':'open'}");
    calls.ok("PUT /old/_doc/b", "{'court':'tax','state':'open'}");
    calls.ok("PUT /recent/_doc/c", "{'court':'tax','state':'open'}");

    open("courts", 3);

    assertThat(countOf("open")).isEqualTo("3");
    assertThat(texts("nav .values button span:first-child")).containsExactly("open");
  }

  private static void open(String index, int hits) {
    browser.get(cluster.http("n1").url() + "/_console?index=" + index);
    awaitFound(hits);
  }

  /** It is read in one step, since the page may draw its facets again. */
  private static String countOf(String value) {
    var _ = facet(value);
    return texts("nav .values button").stream()
        .filter(button -> button.startsWith(value))
        .findFirst()
        .orElse(value)
        .substring(value.length())
        .strip();
  }
}
