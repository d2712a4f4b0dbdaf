package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.match.ScoredDoc;

/**
 * What a coordinator would know of an archive that is too large to index here: its statistics, and
 * the floor that a pilot finds. Both come from evenly spaced samples of its documents.
 *
 * @param folder keeps both between runs with the same queries
 */
record ArchiveSample(Corpus corpus, long documents, Path folder) {
  /** The n-th best of a sample of n in 105 documents is on average the archive's 105th. */
  private static final int FLOOR_RANK = 105;

  private static final int COUNTED_ONE_IN = 499;
  private static final int BUFFERED_DOCUMENTS = 8192;
  private static final List<String> FIELDS = List.of("title", "body");
  private static final CollectionSpec ONE_SHARD = new CollectionSpec("sample", 1, Mapping.DEFAULT);

  /** The statistics of each query. */
  List<Statistics> statistics(List<TextQuery> queries) throws IOException {
    var statistics = new ArrayList<Statistics>();
    var fields = new HashMap<String, Statistics.Field>();
    var frequencies = new HashMap<Query.Term, Long>();
    List<Clause.Word> words = queries.stream().flatMap(query -> words(query).stream()).toList();
    for (String field : FIELDS) {
      List<Long> counts = kept(field, () -> count(field, words), Long::valueOf);
      for (int i = 0; i < words.size(); i++) {
        frequencies.put(new Query.Term(field, words.get(i).text()), counts.get(i));
      }
      fields.put(field, new Statistics.Field(documents, counts.getLast()));
    }
    for (TextQuery query : queries) {
      var own = new HashMap<Query.Term, Long>();
      for (Clause.Word word : words(query)) {
        for (String field : FIELDS) {
          own.computeIfAbsent(new Query.Term(field, word.text()), frequencies::get);
        }
      }
      statistics.add(new Statistics(fields, own));
    }
    return statistics;
  }

  /** Each task's floor, which is its best score of this rank in the sample. */
  List<ScoreFloor> floors(List<Task.Rank> tasks, int rank) throws IOException {
    Supplier<List<Float>> scores =
        () -> pilot(tasks, rank).stream().map(ScoreFloor::score).toList();
    return kept("floors-" + rank, scores, Float::valueOf).stream().map(ScoreFloor::of).toList();
  }

  /** The same, but as a coordinator sends them: with an id, where the last two hits tie. */
  List<ScoreFloor> floorsWithIds(List<Task.Rank> tasks, int rank) throws IOException {
    Supplier<List<String>> lines =
        () ->
            pilot(tasks, rank).stream()
                .map(floor -> floor.score() + " " + requireNonNullElse(floor.lastId(), ""))
                .toList();
    return kept("places-" + rank, lines, line -> line).stream()
        .map(line -> line.split(" ", 2))
        .map(at -> new ScoreFloor(Float.parseFloat(at[0]), at[1].isEmpty() ? null : at[1]))
        .toList();
  }

  private <T> List<T> kept(String name, Supplier<List<T>> work, Function<String, T> parser)
      throws IOException {
    Path file = Files.createDirectories(folder).resolve(name);
    if (!Files.exists(file)) {
      Files.write(file, work.get().stream().map(String::valueOf).toList());
    }
    return Files.readAllLines(file).stream().map(parser).toList();
  }

  private List<ScoreFloor> pilot(List<Task.Rank> tasks, int rank) {
    List<List<ScoreFloor>> best = new ArrayList<>();
    tasks.forEach(_ -> best.add(new ArrayList<>(Collections.nCopies(rank, ScoreFloor.NONE))));
    long sampled = documents * rank / FLOOR_RANK;
    LongStream.range(0, sampled / BUFFERED_DOCUMENTS)
        .parallel()
        .forEach(part -> search(index(part, documents / sampled), tasks, best));
    return best.stream().map(ArchiveSample::floorAtEnd).toList();
  }

  private static ScoreFloor floorAtEnd(List<ScoreFloor> places) {
    ScoreFloor last = places.getLast();
    boolean ties = places.size() > 1 && places.get(places.size() - 2).score() == last.score();
    return ties ? last : ScoreFloor.of(last.score());
  }

  /** How many documents hold each word in the field, and then how many words it has in all. */
  private List<Long> count(String field, List<Clause.Word> words) {
    var holders = new IntObjectHashMap<LongAdder>();
    words.forEach(word -> holders.put(word.term(), new LongAdder()));
    long terms =
        IntStream.range(0, (int) (documents / COUNTED_ONE_IN))
            .parallel()
            .mapToLong(
                i -> {
                  Document document = corpus.document((long) i * COUNTED_ONE_IN, 0);
                  int[] text = (field.equals("title") ? document.title() : document.body()).clone();
                  Arrays.sort(text);
                  for (int at = 0; at < text.length; at++) {
                    if ((at == 0 || text[at] != text[at - 1]) && holders.containsKey(text[at])) {
                      holders.get(text[at]).add(COUNTED_ONE_IN);
                    }
                  }
                  return text.length;
                })
            .sum();
    // A word that the sample lacks is taken to be a tenth as common as one that it has once.
    Stream<Long> held =
        words.stream().map(word -> Math.max(COUNTED_ONE_IN / 10, holders.get(word.term()).sum()));
    return Stream.concat(held, Stream.of(terms * COUNTED_ONE_IN)).toList();
  }

  private EngineIndex index(long part, long spacing) {
    var analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
    var buffer = new WriteBuffer(Mapping.DEFAULT, null);
    for (int i = 0; i < BUFFERED_DOCUMENTS; i++) {
      long number = (part * BUFFERED_DOCUMENTS + i) * spacing;
      var _ = buffer.add(new Key(0, Corpus.id(number)), analyzer.analyze(corpus.source(number, 0)));
    }
    return new EngineIndex(ONE_SHARD, List.of(new SegmentView(buffer.snapshot(), Deletions.NONE)));
  }

  private static void search(
      EngineIndex index, List<Task.Rank> tasks, List<List<ScoreFloor>> best) {
    for (int i = 0; i < tasks.size(); i++) {
      List<ScoreFloor> places = best.get(i);
      ScoreFloor floor;
      synchronized (places) {
        floor = places.getLast();
      }
      var task = new Task.Rank(tasks.get(i).search(), tasks.get(i).statistics(), floor);
      for (ScoredDoc hit : index.hits(task, ShardSet.of(0))) {
        synchronized (places) {
          places.add(new ScoreFloor(hit.score(), new String(hit.id(), UTF_8)));
          places.sort((a, b) -> Boolean.compare(b.isAbove(a), a.isAbove(b)));
          places.removeLast();
        }
      }
    }
  }

  private static List<Clause.Word> words(TextQuery query) {
    return query.clauses().stream().flatMap(clause -> clause.words().stream()).toList();
  }
}
