package quillstone.microbench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import com.carrotsearch.hppc.IntObjectHashMap;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery;
import quillstone.engine.analysis.DocumentAnalyzer;
import quillstone.engine.buffer.WriteBuffer;
import quillstone.engine.segment.Deletions;
import quillstone.engine.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/**
 * What a coordinator would know of an archive that is too large to index here: its statistics, and
 * the floor that a pilot finds. Both come from evenly spaced samples of its documents.
 */
record ArchiveSample(Corpus corpus, long documents) {
  /** The n-th best of a sample of n in 105 documents is on average the archive's 105th. */
  private static final int FLOOR_RANK = 105;

  private static final int COUNTED_ONE_IN = 499;
  private static final int BUFFERED_DOCUMENTS = 8192;
  private static final List<String> FIELDS = List.of("title", "body");
  private static final Archive ONE_SHARD = new Archive("sample", 1, Mapping.DEFAULT);

  /** The statistics of each query. */
  List<Statistics> statistics(List<TextQuery> queries) {
    var statistics = new ArrayList<Statistics>();
    var fields = new HashMap<String, Statistics.Field>();
    var frequencies = new HashMap<Query.Term, Long>();
    FIELDS.forEach(field -> fields.put(field, count(field, queries, frequencies)));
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

  /**
   * Each task's floor, which is its best score of this rank in the sample.
   *
   * @param file keeps them between runs
   */
  List<ScoreFloor> floors(List<Task.Rank> tasks, int rank, Path file) throws IOException {
    if (!Files.exists(file)) {
      List<List<Float>> best = new ArrayList<>();
      tasks.forEach(_ -> best.add(new ArrayList<>(Collections.nCopies(rank, 0f))));
      long sampled = documents * rank / FLOOR_RANK;
      LongStream.range(0, sampled / BUFFERED_DOCUMENTS)
          .parallel()
          .forEach(part -> search(index(part, documents / sampled), tasks, best));
      Files.write(file, best.stream().map(scores -> scores.getLast().toString()).toList());
    }
    return Files.readAllLines(file).stream().map(Float::valueOf).map(ScoreFloor::of).toList();
  }

  private Statistics.Field count(
      String field, List<TextQuery> queries, Map<Query.Term, Long> frequencies) {
    var holders = new IntObjectHashMap<LongAdder>();
    List<Clause.Word> words = queries.stream().flatMap(query -> words(query).stream()).toList();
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
    for (Clause.Word word : words) {
      // A word that the sample lacks is taken to be a tenth as common as one that it has once.
      long held = Math.max(COUNTED_ONE_IN / 10, holders.get(word.term()).sum());
      frequencies.put(new Query.Term(field, word.text()), held);
    }
    return new Statistics.Field(documents, terms * COUNTED_ONE_IN);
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

  private static void search(EngineIndex index, List<Task.Rank> tasks, List<List<Float>> best) {
    for (int i = 0; i < tasks.size(); i++) {
      List<Float> scores = best.get(i);
      ScoreFloor floor;
      synchronized (scores) {
        floor = ScoreFloor.of(Math.nextUp(scores.getLast()));
      }
      var task = new Task.Rank(tasks.get(i).search(), tasks.get(i).statistics(), floor);
      for (float score : index.search(task, ShardSet.of(0)).scores()) {
        synchronized (scores) {
          scores.add(score);
          scores.sort(Collections.reverseOrder());
          scores.removeLast();
        }
      }
    }
  }

  private static List<Clause.Word> words(TextQuery query) {
    return query.clauses().stream().flatMap(clause -> clause.words().stream()).toList();
  }
}
