package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.engine.analysis.DocumentAnalyzer;
import quillstone.engine.buffer.WriteBuffer;
import quillstone.engine.format.DocOrder;
import quillstone.engine.format.MappedSegment;
import quillstone.engine.format.SegmentWriter;
import quillstone.engine.match.QueryPlan;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.match.TopScores;
import quillstone.engine.segment.Deletions;
import quillstone.engine.segment.Segment;
import quillstone.engine.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Statistics;

/**
 * Has the matchers compiled before a client pays for it, by searching a small index of its own.
 * Until it has been compiled, vector code allocates an object for every operation.
 */
public final class RankingWarmUp {
  private static final Duration LONGEST = Duration.ofSeconds(2);
  private static final Archive ARCHIVE = new Archive("warm-up", 32, Mapping.DEFAULT);
  private static final int DOCUMENTS = 3000;
  private static final int SEARCHES = 20_000;
  private static final int VOCABULARY = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Query.Term, Long> frequencies = new HashMap<>();
  private final Statistics statistics =
      new Statistics(
          Map.of(
              "title", new Statistics.Field(DOCUMENTS, 5 * DOCUMENTS),
              "body", new Statistics.Field(DOCUMENTS, 50 * DOCUMENTS)),
          frequencies);

  private RankingWarmUp() {}

  /** Blocks for up to two seconds, and returns how many hits it found. */
  public static long run() {
    long deadlineNanos = System.nanoTime() + LONGEST.toNanos();
    try (Arena arena = Arena.ofShared()) {
      return new RankingWarmUp().exercise(arena, deadlineNanos);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long exercise(Arena arena, long deadlineNanos) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var order = new DocOrder(List.of(view(buffer(DOCUMENTS, null))), _ -> true);
    SegmentWriter.write(ARCHIVE.mapping(), order, bytes);
    var written =
        new MappedSegment(
            ARCHIVE.mapping(), arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes.toByteArray()));
    List<SegmentView> views = List.of(view(written), view(buffer(DOCUMENTS / 30, written)));
    long hits = 0;
    for (int i = 0; i < SEARCHES && (i == 0 || System.nanoTime() - deadlineNanos < 0); i++) {
      hits += search(views);
    }
    return hits;
  }

  private int search(List<SegmentView> views) {
    frequencies.clear();
    var plan = new QueryPlan(ARCHIVE, query(), statistics, () -> false);
    var top = new TopScores(20, ScoreFloor.of(Math.max(0, random.nextInt(-8, 8))));
    ShardSet shards =
        random.nextInt(4) == 0
            ? ShardSet.of(random.ints(3, 0, ARCHIVE.shardCount()).toArray())
            : ShardSet.range(0, ARCHIVE.shardCount());
    boolean counts = random.nextInt(4) == 0;
    for (SegmentView view : views) {
      var search = new SegmentSearch(plan, view, shards);
      while (counts && search.nextWindow()) {
        search.retainMatches();
        search.rankWindow(top);
      }
      while (search.rankNextWindow(top)) {}
    }
    return top.hits().size();
  }

  private static SegmentView view(Segment segment) {
    return new SegmentView(segment, Deletions.NONE).without(0);
  }

  private Segment buffer(int documents, @Nullable Segment similar) {
    var analyzer = new DocumentAnalyzer(ARCHIVE.mapping());
    var buffer = new WriteBuffer(ARCHIVE.mapping(), similar);
    for (int i = 0; i < documents; i++) {
      buffer.add(Key.of(documents + "-" + i, ARCHIVE.shardCount()), analyzer.analyze(source()));
    }
    return buffer.snapshot();
  }

  private byte[] source() {
    return """
    {"title":"%s","body":"%s","kind":"%s","published":"%d-01-01"}\
    """
        .formatted(
            String.join(" ", some(8, this::word)),
            String.join(" ", some(100, this::word)),
            word(),
            random.nextInt(1970, 2020))
        .getBytes(UTF_8);
  }

  private Query query() {
    long from = random.nextLong(1L << 40);
    List<Query> filters =
        switch (random.nextInt(4)) {
          case 0 -> List.of(new Query.Term("kind", word()));
          case 1 ->
              List.of(new Query.Range("published", from, from + (1L << random.nextInt(34, 41))));
          default -> List.of();
        };
    return random.nextInt(4) == 0
        ? new Query.Bool(
            some(2, this::clause), some(2, this::clause), filters, List.of(clause()), 0)
        : new Query.Bool(List.of(clause()), List.of(), filters, List.of(), 0);
  }

  private Query clause() {
    List<String> words = some(random.nextInt(8) == 0 ? 12 : 3, this::word);
    int kind = random.nextInt(10);
    return new Query.DisMax(
        List.of(new Query.Boost(inField("title", words, kind), 2), inField("body", words, kind)),
        0);
  }

  private Query inField(String field, List<String> words, int kind) {
    words.forEach(
        word -> frequencies.put(new Query.Term(field, word), DOCUMENTS / Long.parseLong(word)));
    List<Query> terms = words.stream().<Query>map(word -> new Query.Term(field, word)).toList();
    List<Integer> positions = IntStream.range(0, words.size()).boxed().toList();
    return switch (kind) {
      case 0 -> new Query.Wildcard(field, words.getFirst() + "0*");
      case 1, 2, 3 ->
          words.size() == 1
              ? terms.getFirst()
              : new Query.Phrase(field, words, positions, kind == 1 ? 3 : 0);
      case 4, 5 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
      default -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
    };
  }

  /** A word is its own rank in a Zipf distribution. */
  private String word() {
    return Integer.toString((int) Math.pow(VOCABULARY, random.nextDouble()));
  }

  private <T> List<T> some(int most, Supplier<T> item) {
    return Stream.generate(item).limit(1 + random.nextInt(most)).toList();
  }
}
