package quillstone.microbench;

import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.TextQuery;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;

/** Runs fresh queries on both engines. Their statistics are gathered beforehand, untimed. */
record Comparison(
    PlainShards plain, DerivedShards derived, QueryMix mix, int threads, Executor pool) {

  /** Fails unless both give the same scores to the last bit. Only valid before any write. */
  void checkAgreement(int queries, int shards) {
    List<Task.Rank> tasks = tasks(draw(queries));
    IntConsumer check =
        i -> {
          Task.Rank task = tasks.get(i);
          List<Match> matches = derived.rank(task, ShardSet.range(0, shards));
          if (!matches.stream().map(Match::score).toList().equals(plain.topScores(task, shards))) {
            throw new IllegalStateException("the engines disagree on " + task.search().query());
          }
        };
    var _ = Timings.measure(queries, threads, pool, check, _ -> {});
  }

  /**
   * Times both engines on the first so many shards. Lucene, being slow, gets only the first
   * queries, and each ratio is over just those.
   *
   * @param write is called before each of the derived index's searches, with its number
   */
  Result run(int queries, int luceneQueries, int shards, IntConsumer write) {
    List<TextQuery> drawn = draw(queries);
    List<Task.Rank> tasks = tasks(drawn);
    ShardSet wanted = ShardSet.range(0, shards);
    return new Result(
        drawn,
        shards,
        Timings.measure(queries, threads, pool, i -> derived.rank(tasks.get(i), wanted), write),
        Timings.measure(
            luceneQueries, threads, pool, i -> plain.topScores(tasks.get(i), shards), _ -> {}));
  }

  private List<TextQuery> draw(int queries) {
    return Stream.generate(mix::next).limit(queries).toList();
  }

  private List<Task.Rank> tasks(List<TextQuery> queries) {
    return queries.parallelStream().map(plain::task).toList();
  }

  record Result(List<TextQuery> queries, int shards, Timings derived, Timings lucene) {
    void print(PrintStream out) {
      out.printf("%nMicroseconds of CPU for one search of %d shards%n", shards);
      out.printf(
          "%-14s %8s %9s %9s %9s %10s %10s %8s%n",
          "class", "queries", "mean", "median", "p99", "per shard", "Lucene/sh.", "ratio");
      for (QueryClass kind : QueryClass.values()) {
        print(out, kind.label(), i -> queries.get(i).queryClass() == kind);
      }
      print(out, "filtered", i -> queries.get(i).filter() != null);
      print(out, "all", _ -> true);
    }

    private void print(PrintStream out, String label, IntPredicate wanted) {
      Timings ours = derived.only(wanted);
      double theirs = lucene.only(wanted).mean();
      if (ours.micros().length > 0) {
        out.printf(
            "%-14s %8d %9.1f %9.1f %9.1f %10.2f %10.1f %8.1f%n",
            label,
            ours.micros().length,
            ours.mean(),
            ours.quantile(0.5),
            ours.quantile(0.99),
            ours.mean() / shards,
            theirs / shards,
            theirs / derived.only(wanted.and(i -> i < lucene.micros().length)).mean());
      }
    }
  }
}
