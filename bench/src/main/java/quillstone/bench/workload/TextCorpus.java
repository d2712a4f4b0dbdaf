package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/**
 * Real text, held in memory. Numbers past the last document wrap around, and a revision adds a word
 * to the title.
 */
public final class TextCorpus implements Corpus {

  private static final String REVISION_PREFIX = "revision_";

  private final List<ObjectNode> sources;
  private final List<String> words;
  private final Map<String, Integer> terms = new HashMap<>();
  private final List<Document> documents;

  private TextCorpus(List<ObjectNode> sources) {
    this.sources = sources;
    var counts = new HashMap<String, Long>();
    for (ObjectNode source : sources) {
      tokens(source.path("title").asText()).forEach(word -> counts.merge(word, 1L, Long::sum));
      tokens(source.path("body").asText()).forEach(word -> counts.merge(word, 1L, Long::sum));
    }
    words =
        counts.entrySet().stream()
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .map(Map.Entry::getKey)
            .toList();
    words.forEach(word -> terms.put(word, terms.size()));
    documents = sources.parallelStream().map(this::analyze).toList();
  }

  /**
   * Reads NDJSON files, gzipped if their names end in {@code .gz}, whose objects have {@code
   * title}, {@code body}, {@code kind}, {@code source} and perhaps {@code published} (YYYY-MM-DD).
   */
  public static TextCorpus read(List<Path> files) throws IOException {
    var sources = new ArrayList<ObjectNode>();
    for (Path file : files) {
      try (InputStream raw = Files.newInputStream(file);
          InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw;
          MappingIterator<ObjectNode> lines =
              new ObjectMapper().readerFor(ObjectNode.class).readValues(in)) {
        while (lines.hasNextValue()) {
          sources.add(lines.nextValue().retain("title", "body", "kind", "source", "published"));
        }
      }
    }
    if (sources.isEmpty()) {
      throw new IOException("no documents in " + files);
    }
    return new TextCorpus(sources);
  }

  /** How many documents the files hold. */
  public int size() {
    return sources.size();
  }

  @Override
  public byte[] source(long number, int revision) {
    ObjectNode source = sources.get(index(number)).deepCopy();
    return source.put("title", title(number, revision)).toString().getBytes(UTF_8);
  }

  @Override
  public Document document(long number, int revision) {
    Document first = documents.get(index(number));
    if (revision == 0) {
      return first;
    }
    int[] title = Arrays.copyOf(first.title(), first.title().length + 1);
    title[title.length - 1] = words.size() + revision;
    return new Document(title, first.body(), first.kind(), first.source(), first.publishedDay());
  }

  @Override
  public String title(long number, int revision) {
    String title = sources.get(index(number)).path("title").asText();
    return revision == 0 ? title : title + " " + word(words.size() + revision);
  }

  @Override
  public String word(int term) {
    return term < words.size() ? words.get(term) : REVISION_PREFIX + (term - words.size());
  }

  /** The words that the standard analyzer finds in a query's text. */
  List<Clause.Word> words(String text) {
    return tokens(text).stream().map(word -> new Clause.Word(term(word), word)).toList();
  }

  private int term(String word) {
    return terms.getOrDefault(word, -1);
  }

  private int index(long number) {
    return (int) (number % sources.size());
  }

  private Document analyze(ObjectNode source) {
    JsonNode published = source.path("published");
    return new Document(
        tokens(source.path("title").asText()).stream().mapToInt(this::term).toArray(),
        tokens(source.path("body").asText()).stream().mapToInt(this::term).toArray(),
        source.path("kind").asText(),
        source.path("source").asText(),
        published.isTextual() ? (int) LocalDate.parse(published.asText()).toEpochDay() : null);
  }

  private static List<String> tokens(String text) {
    return Analyzers.tokens(Mapping.Analysis.STANDARD, text, Integer.MAX_VALUE).stream()
        .map(Analyzers.Token::term)
        .toList();
  }
}
