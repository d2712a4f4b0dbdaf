package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import quillstone.bench.workload.Filter;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.search.match.ScoredDoc;

/** An index and searches of it, in a file that {@link BuildComparison} has each build open. */
public record SavedSearches(IndexFiles index, List<Saved> searches) {
  /** A search, and the rows of the report in which it counts. */
  record Saved(List<String> rows, Task.Rank task, ShardSet shards) {}

  private static final int FEW = 5;
  private static final Codec<SavedSearches> FORMAT = Codec.of(SavedSearches.class);

  static void write(IndexFiles index, List<Comparison.Job> jobs, Path file) throws IOException {
    var searches = new ArrayList<Saved>();
    for (Comparison.Job job : jobs) {
      String filter =
          switch (job.query().filter()) {
            case null -> "~unfiltered";
            case Filter.Kind _, Filter.Source _ -> "~filtered";
            case Filter.Published _, Filter.Both _ -> "~range";
          };
      String width =
          job.shards().size() <= FEW ? "~few shards" : "~" + job.shards().size() + " shards";
      List<String> rows = List.of(job.query().queryClass().label(), filter, width, "~~all");
      searches.add(new Saved(rows, job.task(), job.shards()));
    }
    Files.write(file, FORMAT.encode(new SavedSearches(index, searches)));
  }

  /**
   * Each search's rows, and a way to prepare it, in types that all class loaders share. Preparing
   * decodes the task, as a node has just done, and gives the search that is to be timed. That gives
   * a way to describe its query and hits.
   */
  public static List<Map.Entry<List<String>, Supplier<Supplier<Supplier<String>>>>> open(Path file)
      throws IOException {
    SavedSearches saved = FORMAT.decode(Files.readAllBytes(file));
    EngineIndex index = saved.index.open();
    return saved.searches.stream().map(each -> Map.entry(each.rows, prepare(index, each))).toList();
  }

  private static Supplier<Supplier<Supplier<String>>> prepare(EngineIndex index, Saved saved) {
    Codec<Task.Rank> codec = Codec.of(Task.Rank.class);
    byte[] message = codec.encode(saved.task);
    return () -> {
      Task.Rank task = codec.decode(message);
      return () -> {
        List<ScoredDoc> hits = index.hits(task, saved.shards);
        return () -> describe(task, hits);
      };
    };
  }

  private static String describe(Task.Rank task, List<ScoredDoc> hits) {
    return task.search().query()
        + "\n"
        + hits.stream().map(hit -> hit.score() + " " + new String(hit.id(), UTF_8)).toList();
  }
}
