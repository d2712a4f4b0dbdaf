package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** The connectors of legal research, with their snippets, on a real cluster. */
class ConnectorsTest {
  private static final List<String> TEXTS =
      List.of(
          "The driver was negligent. The city was not. A second driver came much later.",
          "In Smith v. Acme Corp. Holdings, 410 U.S. 113, negligence was found.\n\nThe city appealed.",
          "Negligently, the\ntruck driver ran a red light on 9/11. Yahoo! said so.",
          "Yahoos drove a car",
          "בג\"ץ דחה");

  private static RunningCluster cluster;
  private static Http api;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 2, "--heap", "512m");
    api = cluster.http("n1");
    String english =
        "{\"mappings\":{\"properties\":{\"body\":{\"type\":\"text\",\"analyzer\":\"english\"}}}}";
    assertThat(api.send("PUT", "/stemmed?timeout=30s", english).status()).isEqualTo(200);
    assertThat(
            api.send("PUT", "/letters?timeout=30s", english.replace("english", "simple")).status())
        .isEqualTo(200);
    for (int i = 0; i < TEXTS.size(); i++) {
      put("letters", "d" + i, TEXTS.get(i));
      put("archive", "d" + i, TEXTS.get(i));
      put("stemmed", "d" + i, TEXTS.get(i));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          archive => driver /2 neglig! => d0 driver negligent
          archive => driver w/3 neglig! => d0 driver negligent d2 Negligently driver
          archive => neglig! +3 driver => d2 Negligently driver
          archive => driver /1 neglig! => ``
          archive => city /s neglig! => ``
          archive => city /p neglig! => d0 negligent city
          archive => smith +s neglig! => d1 Smith negligence
          archive => neglig! +s smith => ``
          archive => (car OR truck) /s "red light" /s neglig! => d2 Negligently truck red light
          archive => car OR truck /2 dr! => d2 truck driver d3 drove car
          archive => driver /3 neglig! % truck => d0 driver negligent
          archive => city -(city /p neglig!) => d1 city
          archive => body:(red /1 light)^2 => d2 red light
          archive => title:(red /1 light) => ``
          archive => "neglig! was found" => d1 negligence was found
          archive => yahoo! => d2 Yahoo d3 Yahoos
          archive => light /2 9/11 => d2 light 9 11
          archive => city /s city => ``
          archive => driver /s driver => ``
          archive => driver /p driver => d0 driver driver
          archive => neglig! /p negligence => ``
          archive => dr! /s driver => ``
          archive => dr! /p driver => d0 driver driver
          archive => "red light" /s light => ``
          archive => (car OR truck) /s truck => ``
          archive => truck /2 driver /s driver => ``
          archive => truck /5 truck /5 driver => ``
          archive => truck /2 ran /s driver => d2 truck driver ran
          archive => negligent /2 city /2 not /s was => ``
          letters => smith +s neglig! => d1 Smith negligence
          letters => city /s neglig! => ``
          stemmed => "drivers was neglig!" => d0 driver negligent
          stemmed => "neglig! was found" => d1 negligence found
          stemmed => negligence! /s drivers => d0 driver negligent d2 Negligently driver
          stemmed => driver /2 "the neglig!" => d0 driver negligent
          stemmed => driver-was-neglig! /p city => d0 driver negligent city
          stemmed => negligently~ /3 drivr~ => d0 driver negligent d2 Negligently driver
          archive => holdings /1 § 410 => d1 Holdings 410
          archive => holdings /1 § 113 => ``
          archive => holdings /1 § (113 OR found) => ``
          archive => holdings /1 § (410 OR found) => d1 Holdings 410
          archive => smith & (acme OR car) /1 corp => d1 Smith Acme Corp
          archive => light /2 9(11) => d2 light 9 11
          archive => truck /1 driver(light) => ``
          archive => driver -car OR truck /1 driver => d0 driver driver
          archive => driver -(red /1 light) OR city => ``
          archive => title:x OR truck /1 driver => d2 truck driver
          archive => truck /1 driver OR (yahoos car) => d2 truck driver d3 Yahoos car
          archive => truck /1 driver^2 OR car => d2 truck driver d3 car
          archive => holdings § /1 113 => ``
          archive => negligense~ /s smith => d1 Smith negligence
          archive => smith /s *gence => d1 Smith negligence
          archive => "red lihgt~" => d2 red light
          archive => truck-drivr~ /1 ran => d2 truck driver ran
          archive => body:(re? /1 ?ight) => d2 red light
          archive => בג"ץ /1 דחה => d4 בג\\"ץ דחה
          """)
  void findsAndMarksOnlyWhatIsNear(String index, String typed, String idsAndMarks) {
    var found = new ArrayList<String>();
    for (JsonNode hit : hits(search(index, typed, true))) {
      found.add(hit.path("_id").asText());
      Pattern.compile("<em>(.*?)</em>")
          .matcher(hit.path("highlight").toString())
          .results()
          .forEach(mark -> found.add(mark.group(1)));
    }

    assertThat(String.join(" ", found)).isEqualTo(idsAndMarks);
  }

  @Test
  void theyAreTextUnlessAskedFor() {
    assertThat(search("archive", "Yahoo! 9 /11", false).ids()).containsExactly("d2");
    assertThat(search("archive", "Yahoo!", false).ids()).containsExactly("d2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/5 car",
        "car /s",
        "(car truck) /5 red",
        "car /5 -red",
        "title:car +2 red",
        "kind:(a /2 b)",
        "car /5 §",
        "holdings /1 § (113 found)",
        "car /5 () red",
        "car /5 *",
        "car /5 dr*ve~",
        "\"neglig! driver\"~3"
      })
  void oneThatJoinsNothingIsRefused(String typed) {
    assertThat(search("archive", typed, true).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"driver /3 the city", "neglig! /s drivers /s the", "(not OR red) /1 city"})
  void soIsOneBesideAWordThatIsNotIndexed(String typed) {
    assertThat(search("stemmed", typed, true).text()).contains("[body] does not index");
  }

  @Test
  void aPhraseMayHaveAnyNumberOfCitationsAndOkinas() throws IOException {
    Path legal = Path.of(System.getProperty("quillstone.home"), "docs/legal-mapping.json");
    assertThat(api.send("PUT", "/law?timeout=30s", Files.readString(legal)).status())
        .isEqualTo(200);
    String cited =
        IntStream.range(0, 12)
            .mapToObj("42 U.S.C. § 19%d in Hawaiʻi "::formatted)
            .collect(Collectors.joining());
    put("law", "mixed", cited.replace("§ 191", "sec. 191").replace("ʻ", "'") + "was so held");
    put("law", "own", cited + "was so held");
    put("law", "swapped", cited.replace("§ 192", "section 192") + "so was held");
    put("law", "wider", cited + "was not so held");

    assertThat(search("law", "\"" + cited + "was so\"", false).ids())
        .containsExactly("mixed", "own");
    assertThat(search("law", "\"" + cited + "was so hel!\"", true).ids())
        .containsExactly("mixed", "own");
    assertThat(search("law", "\"" + cited + "was so\"~1", false).ids())
        .containsExactly("mixed", "own", "wider");
    Http.Reply loose = search("law", "\"" + cited + "was so\"~2", false);
    assertThat(loose.ids()).containsExactly("mixed", "own", "swapped", "wider");
    assertThat(hits(loose)).allMatch(hit -> hit.path("highlight").toString().contains("<em>"));
    String open = "{\"query\":{\"match_phrase_prefix\":{\"body\":\"%swas s\"}}}".formatted(cited);
    assertThat(api.post("/law/_search?timeout=30s&sort=_id", open).ids())
        .containsExactly("mixed", "own");
  }

  @Test
  void aTruncatedSideNeedsAllItsTerms() throws IOException {
    Path legal = Path.of(System.getProperty("quillstone.home"), "docs/legal-mapping.json");
    assertThat(api.send("PUT", "/cites?timeout=30s", Files.readString(legal)).status())
        .isEqualTo(200);
    put("cites", "reporter", "court at 98 F.Supp. 797");
    put("cites", "name", "supreme court of F. Kennedy");

    for (String typed : List.of("F.Supp* /5 court", "court /s F.Sup!")) {
      assertThat(search("cites", typed, true).ids()).as(typed).containsExactly("reporter");
    }
  }

  @Test
  void aChainMatchesWhereverEachWordIsNearTheNext() {
    var random = new Random(1);
    var texts = new TreeMap<String, String>();
    for (int i = 0; i < 40; i++) {
      String text =
          random
              .ints(24, 0, 7)
              .mapToObj(n -> "xyzqqq.".substring(n, n + 1))
              .collect(Collectors.joining())
              .replaceAll("^\\.+|(?<=\\.)\\.+", "");
      texts.put("r" + i, text);
      put("archive", "r" + i, text.replaceAll("[a-z]", " W$0"));
    }
    List<String> connectors = List.of("/1", "/3", "+2", "+4", "/s", "+s");
    for (String first : connectors) {
      for (String second : connectors) {
        if (first.endsWith("s") == second.endsWith("s")) {
          String typed = "wx %s wy %s wz".formatted(first, second);
          assertThat(search("archive", typed, true).ids())
              .as(typed)
              .isEqualTo(
                  texts.entrySet().stream()
                      .filter(text -> hasChain(text.getValue(), first, second))
                      .map(Map.Entry::getKey)
                      .toList());
          assertThat(best(typed, 3))
              .as(typed)
              .isEqualTo(best(typed, 50).stream().limit(3).toList());
        }
      }
    }
  }

  private static List<String> best(String typed, int size) {
    String body = "{\"query\":{\"search_box\":{\"connectors\":true,\"query\":\"" + typed + "\"}}}";
    return api.post("/archive/_search?timeout=30s&track_total_hits=false&size=" + size, body).ids();
  }

  /** The text has a letter for each word. */
  private static boolean hasChain(String text, String first, String second) {
    return places(text, 'y')
        .anyMatch(
            y ->
                places(text, 'x').anyMatch(x -> joins(text, x, first, y))
                    && places(text, 'z').anyMatch(z -> joins(text, y, second, z)));
  }

  private static IntStream places(String text, char word) {
    return IntStream.range(0, text.length()).filter(i -> text.charAt(i) == word);
  }

  private static boolean joins(String text, int left, String connector, int right) {
    String between = text.substring(Math.min(left, right), Math.max(left, right));
    return (left < right || connector.startsWith("/"))
        && (connector.endsWith("s")
            ? !between.contains(".")
            : between.replace(".", "").length() <= Integer.parseInt(connector.substring(1)));
  }

  private static void put(String index, String id, String text) {
    String source = Http.JSON.createObjectNode().put("body", text).toString();
    assertThat(api.send("PUT", "/" + index + "/_doc/" + id + "?timeout=30s", source).status())
        .isEqualTo(201);
  }

  private static Http.Reply search(String index, String typed, boolean connectors) {
    ObjectNode body = Http.JSON.createObjectNode();
    body.putObject("query")
        .putObject("search_box")
        .put("query", typed)
        .put("connectors", connectors);
    body.putObject("highlight").putObject("fields").putObject("body");
    return api.post("/" + index + "/_search?timeout=30s&sort=_id&size=50", body.toString());
  }

  private static Iterable<JsonNode> hits(Http.Reply reply) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.hits();
  }
}
