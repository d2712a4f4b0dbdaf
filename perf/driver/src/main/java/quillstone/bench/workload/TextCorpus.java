package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/**
 * Real text, held in memory. Numbers past the last document wrap around, and a revision adds a word
 * to the title.
 */
public final class TextCorpus implements Corpus {
  private static final String REVISION_PREFIX = "revision_";

  /** How many documents are read before all cores analyze them. */
  private static final int BATCH = 8192;

  /**
   * @param rest the JSON that follows the title
   */
  private record Text(String title, byte[] rest, Document document) {}

  private final List<Text> texts = new ArrayList<>();
  private final Map<String, Integer> terms = new ConcurrentHashMap<>();
  private final AtomicInteger nextTerm = new AtomicInteger();
  private final List<String> words;
  private final Mapping.Analysis analysis;

  private TextCorpus(List<Path> files, boolean passages, Mapping.Analysis analysis)
      throws IOException {
    this.analysis = analysis;
    for (Path file : files) {
      try {
        add(file, passages);
      } catch (DateTimeParseException e) {
        throw new IOException(file + ": `published` must be YYYY-MM-DD: " + e.getParsedString(), e);
      }
    }
    if (texts.isEmpty()) {
      throw new IOException("no documents in " + files);
    }
    words = renumberByFrequency();
  }

  /**
   * Reads NDJSON files, gzipped if their names end in {@code .gz}, whose objects have {@code
   * title}, {@code body}, {@code kind}, {@code source} and perhaps {@code published} (YYYY-MM-DD).
   */
  public static TextCorpus read(List<Path> files) throws IOException {
    return read(files, false, Mapping.Analysis.FOLDED);
  }

  /**
   * The same for fields that may not be the default ones.
   *
   * @param passages whether each of the {@link Passages} of each body is a document
   */
  public static TextCorpus read(List<Path> files, boolean passages, Mapping.Analysis analysis)
      throws IOException {
    return new TextCorpus(files, passages, analysis);
  }

  @Override
  public Mapping.Analysis analysis() {
    return analysis;
  }

  /** How many documents the files hold. */
  public int size() {
    return texts.size();
  }

  @Override
  public byte[] source(long number, int revision) {
    byte[] start = ("{\"title\":" + new TextNode(title(number, revision))).getBytes(UTF_8);
    byte[] rest = text(number).rest();
    byte[] source = Arrays.copyOf(start, start.length + rest.length);
    System.arraycopy(rest, 0, source, start.length, rest.length);
    return source;
  }

  @Override
  public Document document(long number, int revision) {
    Document first = text(number).document();
    if (revision == 0) {
      return first;
    }
    int[] title = Arrays.copyOf(first.title(), first.title().length + 1);
    title[title.length - 1] = words.size() + revision;
    return new Document(title, first.body(), first.kind(), first.source(), first.publishedDay());
  }

  @Override
  public String title(long number, int revision) {
    String title = text(number).title();
    return revision == 0 ? title : title + " " + word(words.size() + revision);
  }

  @Override
  public @Nullable Integer publishedDay(long number) {
    return text(number).document().publishedDay();
  }

  @Override
  public String word(int term) {
    return term < words.size() ? words.get(term) : REVISION_PREFIX + (term - words.size());
  }

  /** The words that the analyzer finds in a query's text. */
  List<Clause.Word> words(String text) {
    return tokens(text).map(word -> new Clause.Word(terms.getOrDefault(word, -1), word)).toList();
  }

  private Text text(long number) {
    return texts.get((int) (number % texts.size()));
  }

  private void add(Path file, boolean passages) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw;
        MappingIterator<ObjectNode> lines =
            new ObjectMapper().readerFor(ObjectNode.class).readValues(in)) {
      while (lines.hasNextValue()) {
        var batch = new ArrayList<ObjectNode>();
        while (batch.size() < BATCH && lines.hasNextValue()) {
          batch.add(lines.nextValue().retain("title", "body", "kind", "source", "published"));
        }
        texts.addAll(
            batch.parallelStream()
                .flatMap(source -> passages ? passagesOf(source) : Stream.of(source))
                .map(this::analyze)
                .toList());
      }
    }
  }

  private static Stream<ObjectNode> passagesOf(ObjectNode source) {
    return Passages.cut(source.path("body").asText("")).stream()
        .map(passage -> source.deepCopy().put("body", passage));
  }

  private Text analyze(ObjectNode source) {
    String title = source.path("title").asText("");
    JsonNode published = source.path("published");
    var document =
        new Document(
            numbered(title),
            numbered(source.path("body").asText("")),
            source.path("kind").asText("").intern(),
            source.path("source").asText("").intern(),
            published.isTextual() ? (int) LocalDate.parse(published.asText()).toEpochDay() : null);
    // With both always written, a filter or a facet sees what the audit does.
    source.put("kind", document.kind()).put("source", document.source()).remove("title");
    byte[] rest = source.toString().getBytes(UTF_8);
    rest[0] = ',';
    return new Text(title, rest, document);
  }

  private int[] numbered(String text) {
    return tokens(text).mapToInt(this::numberOnArrival).toArray();
  }

  private int numberOnArrival(String word) {
    Integer known = terms.get(word);
    return known != null ? known : terms.computeIfAbsent(word, _ -> nextTerm.getAndIncrement());
  }

  /** Gives the terms their lasting numbers, the commonest first, and returns their words. */
  private List<String> renumberByFrequency() {
    long[] counts = new long[terms.size()];
    fields().forEach(field -> Arrays.stream(field).forEach(term -> counts[term]++));
    List<String> ranked =
        terms.entrySet().stream()
            .sorted(
                Comparator.<Map.Entry<String, Integer>>comparingLong(e -> -counts[e.getValue()])
                    .thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .toList();
    int[] ranks = new int[counts.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[numberOnArrival(ranked.get(rank))] = rank;
    }
    terms.replaceAll((_, term) -> ranks[term]);
    fields().parallel().forEach(field -> Arrays.setAll(field, at -> ranks[field[at]]));
    return ranked;
  }

  private Stream<int[]> fields() {
    return texts.stream().flatMap(t -> Stream.of(t.document().title(), t.document().body()));
  }

  private Stream<String> tokens(String text) {
    return Analyzers.tokens(analysis, text, Integer.MAX_VALUE).stream().map(Analyzers.Token::term);
  }
}
