package quillstone.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.RealText;

/**
 * Times each search feature on both engines, one request at a time and by turns, and prints a
 * table. docs/internals/bench.md gives the command.
 */
class FeatureBenchmark {
  private static final int SHARDS = Integer.getInteger("shards", 6);
  private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("warm.seconds", 90));
  private static final int WARM_UP_CLIENTS = 3;
  private static final int SAMPLES = 200;

  /** Every answer must be complete to be comparable, however long it takes. */
  private static final String PATIENT = "&timeout=1m";

  private static final Pattern WORD_PAIR = Pattern.compile("\\b([a-z]{5,}) ([a-z]{5,})\\b");

  private static final String MATCH = "'query':{'match':{'body':'$1 $2'}}";
  private static final String STRING = "'query':{'query_string':{'fields':['title^2','body'],";
  private static final String TAGS = "'t':{'terms':{'field':'tags'}";
  private static final String CHOSEN = ",'post_filter':{'terms':{'tags':['court-1','court-2']}}";
  private static final String RANGES =
      "'range':{'field':'pages','ranges':[{'to':10},{'from':10,'to':300},{'from':300}]}";
  private static final String CITED = "'field_value_factor':{'field':'pages','modifier':'log2p'}";
  private static final String BY_DATE = MATCH + ",'sort':[{'published':'desc'},'pages']";

  /**
   * A request, in which $1 and $2 are neighbouring words of a document, and $3 starts the first.
   */
  private record Feature(String name, String endpoint, String body) {
    static Feature aggregation(String name, String fields) {
      return search(name, MATCH + ",'aggs':{'a':{" + fields + "}}");
    }

    static Feature search(String name, String fields) {
      String total = fields.contains("track_total_hits") ? "" : ",'track_total_hits':false";
      return new Feature(
          name,
          "_search?request_cache=false",
          "{'size':20,'_source':['title']," + fields + total + "}");
    }
  }

  private static final List<Feature> FEATURES =
      List.of(
          Feature.search("`match`", MATCH),
          Feature.search(
              "`query_string`, AND", STRING + "'query':'$1 $2','default_operator':'and'}}"),
          Feature.search("proximity", STRING + "'query':'\\'$1 $2\\'~5'}}"),
          Feature.search("prefix", STRING + "'query':'$3* AND $2'}}"),
          Feature.search("wildcard", STRING + "'query':'$3?*e'}}"),
          Feature.search("`sort` by date", BY_DATE),
          Feature.search("`search_after`", BY_DATE + ",'search_after':[500000000000,0]"),
          Feature.search("`highlight`", MATCH + ",'highlight':{'fields':{'body':{}}}"),
          Feature.search("`track_total_hits`", MATCH + ",'track_total_hits':true"),
          Feature.search("`terms` facet", MATCH + ",'aggs':{'a':{'terms':{'field':'tags'}}}"),
          Feature.search(
              "`date_histogram`",
              MATCH
                  + ",'aggs':{'a':{'date_histogram':{'field':'published','calendar_interval':'year'}}}"),
          Feature.search("`post_filter`", MATCH + CHOSEN + ",'aggs':{" + TAGS + "}}"),
          Feature.aggregation(
              "`filter`", "'filter':{'range':{'pages':{'lt':300}}},'aggs':{" + TAGS + "}}"),
          Feature.aggregation("`stats`", "'stats':{'field':'pages'}"),
          Feature.search("`max` of all", "'aggs':{'a':{'max':{'field':'pages'}}}"),
          Feature.aggregation("`range`", RANGES),
          Feature.search("`range` of all", "'aggs':{'a':{" + RANGES + "}}"),
          Feature.aggregation("`cardinality`", "'cardinality':{'field':'court.name'}"),
          Feature.search(
              "`cardinality` of all", "'aggs':{'a':{'cardinality':{'field':'court.name'}}}"),
          Feature.aggregation(
              "`include`", "'terms':{'field':'tags','include':'([a-zA-Z]+ )+?[cC]ourt-1.*'}"),
          Feature.search(
              "`avg` in `terms`",
              MATCH + ",'aggs':{" + TAGS + ",'aggs':{'b':{'avg':{'field':'pages'}}}}}"),
          Feature.search(
              "`cardinality` in `terms`",
              MATCH
                  + ",'aggs':{"
                  + TAGS
                  + ",'aggs':{'b':{'cardinality':{'field':'court.name'}}}}}"),
          Feature.aggregation(
              "`terms` in a zone's years",
              "'date_histogram':{'field':'published','calendar_interval':'year',"
                  + "'time_zone':'America/New_York'},'aggs':{"
                  + TAGS
                  + "}}"),
          Feature.search(
              "`no_match_size`",
              MATCH + ",'highlight':{'no_match_size':200,'fields':{'body.exact':{}}}"),
          Feature.search(
              "`highlight_query`",
              MATCH
                  + ",'highlight':{'require_field_match':false,'fields':{'body.exact':{}},"
                  + "'highlight_query':{'match':{'title':'$2'}}}"),
          Feature.search(
              "`matched_fields`",
              "'query':{'multi_match':{'query':'$1 $2','fields':['body','body.exact']}},"
                  + "'highlight':{'fields':{'body':{'matched_fields':['body.exact']}}}"),
          Feature.search("`collapse`", MATCH + ",'collapse':{'field':'court.name'}"),
          Feature.search("`collapse` by date", BY_DATE + ",'collapse':{'field':'tags'}"),
          Feature.search(
              "`inner_hits`",
              MATCH
                  + ",'collapse':{'field':'court.name','inner_hits':{'name':'i','_source':['title']}}"),
          Feature.search(
              "`field_value_factor`", "'query':{'function_score':{" + MATCH + "," + CITED + "}}"),
          Feature.search(
              "`field_value_factor` of all", "'query':{'function_score':{" + CITED + "}}"),
          Feature.search(
              "`gauss`",
              "'query':{'function_score':{"
                  + MATCH
                  + ",'gauss':{'published':{'origin':'2025-01-01','scale':'3650d'}}}}"),
          new Feature(
              "whole `_source`", "_search?", "{'size':20,'track_total_hits':false," + MATCH + "}"),
          new Feature("`_count`", "_count?", "{" + MATCH + "}"),
          new Feature(
              "`_msearch` of 4",
              "_msearch?",
              ("{}\n" + Feature.search("", MATCH).body + "\n").repeat(4)),
          new Feature("`_mget` of 10", "_mget?", "{'ids':[$4]}"));

  private final Random random = new Random(1);
  private final List<ObjectNode> documents = new ArrayList<>();
  private final List<MatchResult> pairs = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"short documents, 0, 3000, 20", "long filings, 20000, 2000000, 6"})
  void time(String corpus, int minChars, int maxChars, int copies, @TempDir Path folder)
      throws IOException {
    for (JsonNode real : RealText.documents()) {
      String body = real.get("body").asText();
      if (body.length() >= minChars && body.length() < maxChars) {
        WORD_PAIR.matcher(body).results().limit(50).forEach(pairs::add);
        for (int copy = 0; copy < copies; copy++) {
          documents.add(withFacets(real.deepCopy()));
        }
      }
    }
    try (var both = new SideBySide(folder, SHARDS, SHARDS)) {
      both.load(documents);
      for (long end = System.nanoTime() + WARM_UP.toNanos(); System.nanoTime() < end; ) {
        IntStream.range(0, WARM_UP_CLIENTS)
            .parallel()
            .forEach(_ -> FEATURES.forEach(feature -> measure(both, feature, 5)));
      }
      System.out.printf("%s: %d documents in %d shards%n", corpus, documents.size(), SHARDS);
      System.out.println(
          "| feature | OpenSearch p50 | p95 | Quillstone p50 | p95 | ratio of p50 |");
      FEATURES.forEach(feature -> System.out.println(measure(both, feature, SAMPLES)));
    }
  }

  private ObjectNode withFacets(ObjectNode document) {
    document.putObject("court").put("name", "docket-" + random.nextInt(20_000));
    return document
        .put("id", Integer.toString(documents.size()))
        .put("published", LocalDate.ofEpochDay(random.nextInt(20_000)).toString())
        .put("pages", random.nextInt(1000))
        .put("tags", "court-" + random.nextInt(100));
  }

  private String measure(SideBySide both, Feature feature, int samples) {
    var theirs = new Histogram(3);
    var ours = new Histogram(3);
    for (int i = 0; i < samples; i++) {
      String body = fill(feature.body);
      theirs.recordValue(nanosOf(both.theirs, feature.endpoint, body));
      ours.recordValue(nanosOf(both.ours, feature.endpoint + PATIENT, body));
    }
    return String.format(
        Locale.ROOT,
        "| %s | %.1f | %.1f | %.1f | %.1f | %.1f |",
        feature.name,
        theirs.getValueAtPercentile(50) / 1e6,
        theirs.getValueAtPercentile(95) / 1e6,
        ours.getValueAtPercentile(50) / 1e6,
        ours.getValueAtPercentile(95) / 1e6,
        (double) theirs.getValueAtPercentile(50) / ours.getValueAtPercentile(50));
  }

  private String fill(String template) {
    MatchResult pair = pairs.get(random.nextInt(pairs.size()));
    var ids = random.ints(10, 0, documents.size()).mapToObj(id -> "'" + id + "'").toList();
    return template
        .replace("$1", pair.group(1))
        .replace("$2", pair.group(2))
        .replace("$3", pair.group(1).substring(0, 3))
        .replace("$4", String.join(",", ids))
        .replace('\'', '"');
  }

  private static long nanosOf(Http engine, String endpoint, String body) {
    long start = System.nanoTime();
    Http.Reply reply = engine.post("/" + SideBySide.INDEX + "/" + endpoint, body);
    long nanos = System.nanoTime() - start;
    assertThat(reply.status()).as("%s", reply).isEqualTo(200);
    return nanos;
  }
}
