package quillstone.bench.testing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.uhighlight.DefaultPassageFormatter;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;

/** One Lucene index that sees only the JSON that the driver sends. Not thread-safe. */
public final class PlainLucene {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int ALL = 1_000_000;
  private static final SortField ID = new SortField("id", SortField.Type.STRING);
  private static final Sort BY_SCORE_THEN_ID = new Sort(SortField.FIELD_SCORE, ID);
  private static final Sort NEWEST_FIRST =
      new Sort(new SortField("date", SortField.Type.LONG, true), ID);

  private record Source(int version, JsonNode json) {}

  private final Map<String, Source> sources = new HashMap<>();
  private final IndexWriter writer;
  private DirectoryReader reader;

  public PlainLucene() throws IOException {
    writer =
        new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig(PlainQueries.ANALYZER));
    reader = DirectoryReader.open(writer);
  }

  public void put(String id, int version, byte[] json) throws IOException {
    JsonNode source = JSON.readTree(json);
    var document = new Document();
    document.add(new StringField("id", id, Field.Store.NO));
    document.add(new SortedDocValuesField("id", new BytesRef(id)));
    sources.put(id, new Source(version, source));
    document.add(new TextField("title", source.path("title").asText(), Field.Store.NO));
    document.add(new TextField("body", source.path("body").asText(), Field.Store.NO));
    document.add(new StringField("kind", source.path("kind").asText(), Field.Store.NO));
    document.add(new StringField("source", source.path("source").asText(), Field.Store.NO));
    long millis = Long.MIN_VALUE;
    if (source.hasNonNull("published")) {
      millis = PlainQueries.millis(source.get("published").asText());
      document.add(new LongPoint("published", millis));
    }
    document.add(new NumericDocValuesField("date", millis));
    writer.updateDocument(new Term("id", id), document);
  }

  public void delete(String id) throws IOException {
    writer.deleteDocuments(new Term("id", id));
  }

  /** Makes the writes so far searchable. */
  public void refresh() throws IOException {
    DirectoryReader newer = DirectoryReader.openIfChanged(reader);
    if (newer != null) {
      reader.close();
      reader = newer;
    }
  }

  /** Drops deleted documents from the statistics, as of the next refresh. */
  public void purge() throws IOException {
    writer.forceMerge(1);
  }

  /** The {@code hits} and {@code aggregations} of an answer, with so many hits. */
  public ObjectNode search(byte[] body, int size) {
    try {
      JsonNode request = JSON.readTree(body);
      var searcher = new IndexSearcher(reader);
      Query query = PlainQueries.parse(request.path("query"));
      boolean byDate = request.has("sort");
      boolean page = request.has("aggs");
      ScoreDoc[] found =
          searcher.search(query, page ? ALL : size, byDate ? NEWEST_FIRST : BY_SCORE_THEN_ID, true)
              .scoreDocs;
      ObjectNode answer = JSON.createObjectNode();
      ArrayNode hits = answer.putObject("hits").putArray("hits");
      for (ScoreDoc each : Arrays.copyOf(found, Math.min(size, found.length))) {
        String id = idOf(each);
        Source source = sources.get(id);
        ObjectNode hit = hits.addObject().put("_id", id).put("_shard", "0");
        hit.put("_version", source.version()).put("_score", byDate ? null : each.score);
        hit.putObject("_source").set("title", source.json().path("title"));
        if (byDate) {
          hit.putArray("sort").add((Long) ((FieldDoc) each).fields[0]);
        }
        if (page) {
          addSnippet(hit, source.json().path("body").asText(), query);
        }
      }
      if (page) {
        addCounts(answer, found);
      }
      return answer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String idOf(ScoreDoc hit) {
    return ((BytesRef) ((FieldDoc) hit).fields[1]).utf8ToString();
  }

  private static void addSnippet(ObjectNode hit, String body, Query query) throws IOException {
    Object snippet =
        UnifiedHighlighter.builderWithoutSearcher(PlainQueries.ANALYZER)
            .withMaxLength(Integer.MAX_VALUE - 1)
            .withMaxNoHighlightPassages(0)
            .withWeightMatches(false)
            .withHighlightPhrasesStrictly(false)
            .withFormatter(new DefaultPassageFormatter("<em>", "</em>", "", false))
            .build()
            .highlightWithoutSearcher("body", query, body, 1);
    if (snippet != null) {
      hit.putObject("highlight").putArray("body").add(snippet.toString());
    }
  }

  private void addCounts(ObjectNode answer, ScoreDoc[] found) {
    answer.withObject("/hits/total").put("value", found.length).put("relation", "eq");
    var bySource = new TreeMap<String, Long>();
    var byYear = new TreeMap<Long, Long>();
    for (ScoreDoc each : found) {
      JsonNode source = sources.get(idOf(each)).json();
      bySource.merge(source.path("source").asText(), 1L, Long::sum);
      if (source.hasNonNull("published")) {
        String year = source.path("published").asText().substring(0, 4);
        byYear.merge(PlainQueries.millis(year + "-01-01"), 1L, Long::sum);
      }
    }
    List<Map.Entry<String, Long>> top =
        bySource.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(10)
            .toList();
    ObjectNode facet = answer.withObject("/aggregations/sources");
    facet.put(
        "sum_other_doc_count", found.length - top.stream().mapToLong(Map.Entry::getValue).sum());
    ArrayNode buckets = facet.putArray("buckets");
    top.forEach(
        each -> buckets.addObject().put("key", each.getKey()).put("doc_count", each.getValue()));
    ArrayNode years = answer.withObject("/aggregations/years").putArray("buckets");
    byYear.forEach((year, count) -> years.addObject().put("key", year).put("doc_count", count));
  }
}
