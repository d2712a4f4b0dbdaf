package quillstone.bench.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;

/** What the checks need from a search response. Read with a streaming parser, to be cheap. */
public final class SearchAnswer {
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  /**
   * One hit.
   *
   * @param number -1 if the id is none of the corpus's
   * @param revision -1 if the hit has no version
   * @param shard -1 if the hit names none
   * @param score not a number if the hit has none
   * @param sortValue the first, or {@link #UNDATED} if there is none
   */
  public record Hit(
      String id,
      long number,
      int revision,
      float score,
      String title,
      int shard,
      long sortValue,
      List<String> snippets) {
    /** What a document with no date sorts as, when the newest come first. */
    static final long UNDATED = Long.MIN_VALUE;

    boolean namesRevision() {
      return number >= 0 && revision >= 0;
    }

    static long sortValueOf(@Nullable Integer publishedDay) {
      return publishedDay == null ? UNDATED : TimeUnit.DAYS.toMillis(publishedDay);
    }
  }

  /** One value of a facet. */
  record Bucket(String key, long count) {
    /** In the order of a {@code terms} facet. */
    boolean precedes(Bucket other) {
      return count > other.count || (count == other.count && key.compareTo(other.key) < 0);
    }
  }

  /** Quillstone's {@code coverage} object. */
  record Coverage(boolean partial, String covered, String missing) {}

  private final List<Hit> hits = new ArrayList<>(TextQuery.TOP);
  private List<Bucket> sources = List.of();
  private List<Bucket> years = List.of();
  private long inOtherSources;
  private long total = -1;
  private boolean timedOut;
  private int shards;
  private int successful;
  private int failed;
  private @Nullable Coverage coverage;

  private SearchAnswer() {}

  public static SearchAnswer parse(byte[] body) throws IOException {
    var answer = new SearchAnswer();
    try (JsonParser json = JSON.createParser(body)) {
      json.nextToken();
      for (String name = firstField(json); name != null; name = nextField(json)) {
        switch (name) {
          case "timed_out" -> answer.timedOut = json.getBooleanValue();
          case "_shards" -> answer.readShards(json);
          case "coverage" -> answer.coverage = readCoverage(json);
          case "hits" -> answer.readHits(json);
          case "aggregations" -> answer.readFacets(json);
          default -> json.skipChildren();
        }
      }
    }
    return answer;
  }

  public List<Hit> hits() {
    return hits;
  }

  /** Whether a stock client would take the answer for complete. */
  public boolean isComplete() {
    return !timedOut && failed == 0 && successful == shards;
  }

  public boolean hasCoverage() {
    return coverage != null;
  }

  public int shards() {
    return shards;
  }

  public int successful() {
    return successful;
  }

  /** The number of matches, or -1 unless it is given as exact. */
  long total() {
    return total;
  }

  List<Bucket> sources() {
    return sources;
  }

  /** How many matches have a source that is not listed. */
  long inOtherSources() {
    return inOtherSources;
  }

  List<Bucket> years() {
    return years;
  }

  int failed() {
    return failed;
  }

  boolean timedOut() {
    return timedOut;
  }

  @Nullable Coverage coverage() {
    return coverage;
  }

  private void readShards(JsonParser json) throws IOException {
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "total" -> shards = json.getIntValue();
        case "successful" -> successful = json.getIntValue();
        case "failed" -> failed = json.getIntValue();
        default -> json.skipChildren();
      }
    }
  }

  private static Coverage readCoverage(JsonParser json) throws IOException {
    boolean partial = false;
    String covered = "";
    String missing = "";
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "partial" -> partial = json.getBooleanValue();
        case "covered" -> covered = json.getText();
        case "missing" -> missing = json.getText();
        default -> json.skipChildren();
      }
    }
    return new Coverage(partial, covered, missing);
  }

  private void readHits(JsonParser json) throws IOException {
    for (String name = firstField(json); name != null; name = nextField(json)) {
      if (name.equals("hits")) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          hits.add(readHit(json));
        }
      } else if (name.equals("total")) {
        total = readExactTotal(json);
      } else {
        json.skipChildren();
      }
    }
  }

  private static long readExactTotal(JsonParser json) throws IOException {
    long value = -1;
    boolean exact = false;
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "value" -> value = json.getLongValue();
        case "relation" -> exact = json.getText().equals("eq");
        default -> json.skipChildren();
      }
    }
    return exact ? value : -1;
  }

  private void readFacets(JsonParser json) throws IOException {
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "sources" -> sources = readFacet(json);
        case "years" -> years = readFacet(json);
        default -> json.skipChildren();
      }
    }
  }

  private List<Bucket> readFacet(JsonParser json) throws IOException {
    var buckets = new ArrayList<Bucket>();
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "sum_other_doc_count" -> inOtherSources = json.getLongValue();
        case "buckets" -> {
          while (json.nextToken() != JsonToken.END_ARRAY) {
            buckets.add(readBucket(json));
          }
        }
        default -> json.skipChildren();
      }
    }
    return buckets;
  }

  private static Bucket readBucket(JsonParser json) throws IOException {
    String key = "";
    long count = 0;
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "key" -> key = json.getText();
        case "doc_count" -> count = json.getLongValue();
        default -> json.skipChildren();
      }
    }
    return new Bucket(key, count);
  }

  private static Hit readHit(JsonParser json) throws IOException {
    String id = "";
    int version = 0;
    float score = Float.NaN;
    String title = "";
    int shard = -1;
    long sortValue = Hit.UNDATED;
    List<String> snippets = List.of();
    for (String name = firstField(json); name != null; name = nextField(json)) {
      switch (name) {
        case "_id" -> id = json.getText();
        case "_version" -> version = json.getIntValue();
        case "_score" -> score = json.currentToken().isNumeric() ? json.getFloatValue() : Float.NaN;
        case "_shard" -> shard = json.getValueAsInt(-1);
        case "_source" -> title = readTitle(json);
        case "sort" -> sortValue = readSortValue(json);
        case "highlight" -> snippets = readSnippets(json);
        default -> json.skipChildren();
      }
    }
    int revision = Math.max(0, version) - 1;
    return new Hit(id, Corpus.number(id), revision, score, title, shard, sortValue, snippets);
  }

  private static long readSortValue(JsonParser json) throws IOException {
    long value = json.nextLongValue(Hit.UNDATED);
    while (json.currentToken() != JsonToken.END_ARRAY) {
      json.nextToken();
    }
    return value;
  }

  private static List<String> readSnippets(JsonParser json) throws IOException {
    var snippets = new ArrayList<String>(2);
    for (String name = firstField(json); name != null; name = nextField(json)) {
      while (json.nextToken() == JsonToken.VALUE_STRING) {
        snippets.add(json.getText());
      }
    }
    return snippets;
  }

  private static String readTitle(JsonParser json) throws IOException {
    String title = "";
    for (String name = firstField(json); name != null; name = nextField(json)) {
      if (name.equals("title")) {
        title = json.getText();
      }
      json.skipChildren();
    }
    return title;
  }

  private static @Nullable String firstField(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      throw new JsonParseException(json, "expected an object");
    }
    return nextField(json);
  }

  /** Moves to the next field's value and returns its name, or null at the end of the object. */
  private static @Nullable String nextField(JsonParser json) throws IOException {
    String name = json.nextFieldName();
    if (name != null) {
      json.nextToken();
    }
    return name;
  }
}
