package quillstone.bench.testing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.QueryBuilder;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.workload.Corpus;

/** One Lucene index that sees only the JSON that the driver sends. Not thread-safe. */
public final class PlainLucene {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Sort BY_SCORE_THEN_ID =
      new Sort(SortField.FIELD_SCORE, new SortField("id", SortField.Type.STRING));

  private final QueryBuilder text = new QueryBuilder(new StandardAnalyzer());
  private final IndexWriter writer;
  private DirectoryReader reader;

  public PlainLucene() throws IOException {
    writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig());
    reader = DirectoryReader.open(writer);
  }

  public void put(String id, int version, byte[] json) throws IOException {
    JsonNode source = JSON.readTree(json);
    var document = new Document();
    document.add(new StringField("id", id, Field.Store.YES));
    document.add(new SortedDocValuesField("id", new BytesRef(id)));
    document.add(new StoredField("version", version));
    document.add(new TextField("title", source.path("title").asText(), Field.Store.YES));
    document.add(new TextField("body", source.path("body").asText(), Field.Store.NO));
    document.add(new StringField("kind", source.path("kind").asText(), Field.Store.NO));
    document.add(new StringField("source", source.path("source").asText(), Field.Store.NO));
    if (source.hasNonNull("published")) {
      document.add(new LongPoint("published", day(source.get("published"))));
    }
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

  public List<Hit> search(byte[] request, int size) {
    try {
      var searcher = new IndexSearcher(reader);
      Query query = query(JSON.readTree(request).path("query"));
      var hits = new ArrayList<Hit>();
      for (ScoreDoc hit : searcher.search(query, size, BY_SCORE_THEN_ID, true).scoreDocs) {
        Document stored = searcher.storedFields().document(hit.doc);
        String id = stored.get("id");
        int revision = stored.getField("version").numericValue().intValue() - 1;
        hits.add(new Hit(id, Corpus.number(id), revision, hit.score, stored.get("title"), 0));
      }
      return hits;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Query query(JsonNode json) {
    for (var only : json.properties()) {
      JsonNode body = only.getValue();
      return switch (only.getKey()) {
        case "multi_match" ->
            new DisjunctionMaxQuery(
                List.of(new BoostQuery(match("title", body), 2), match("body", body)), 0);
        case "bool" -> bool(body);
        case "term" ->
            new TermQuery(new Term(body.fieldNames().next(), body.elements().next().asText()));
        case "range" ->
            LongPoint.newRangeQuery(
                "published", day(body.at("/published/gte")), day(body.at("/published/lte")));
        default -> throw new IllegalArgumentException(only.getKey());
      };
    }
    return MatchNoDocsQuery.INSTANCE;
  }

  private Query match(String field, JsonNode match) {
    String words = match.get("query").asText();
    return match.has("type")
        ? text.createPhraseQuery(field, words)
        : text.createBooleanQuery(field, words, match.has("operator") ? Occur.MUST : Occur.SHOULD);
  }

  private Query bool(JsonNode bool) {
    var query = new BooleanQuery.Builder();
    for (Occur occur : Occur.values()) {
      bool.path(occur.name().toLowerCase(Locale.ROOT)).forEach(c -> query.add(query(c), occur));
    }
    return query.setMinimumNumberShouldMatch(bool.path("minimum_should_match").asInt()).build();
  }

  private static long day(JsonNode date) {
    return LocalDate.parse(date.asText()).toEpochDay();
  }
}
